# cut-without-quorum

**Open. Found by** a tester of the released programs (a model), on real bridges.

**How it showed.** In a ring with three controllers killed, a link of a service's path lost its carrier. The traffic was lost until the controllers returned, though a sound path stood idle.
With a quorum it is lost for 13 to 98 ms with one service and no delay between the sites, 313 ms with delays and liars, and 0.8 to 3.1 s with 5,000 services.

**Cause.** A switch holds one rule for each label, and nothing to fall back on. Every repair waits for two commits and two rounds, for each service.

**What would fix it.** A certified bypass for each link, laid in advance, which the switch takes by itself. The labels' argument against loops and bypassed firewalls would have to cover it.

**Test.** `TestACutWithNoQuorumLosesNoTraffic` in internal/controller/forwarding.
