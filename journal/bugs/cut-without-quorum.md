# cut-without-quorum

**Found by** a tester of the released programs (a model), on real bridges.

**How it showed.** In a ring with three controllers killed, a link of a service's path lost its carrier. The traffic was lost until the controllers returned, though a sound path stood idle.
With a quorum it was lost for 13 to 98 ms with one service and no delay between the sites, 313 ms with delays and liars, and 0.8 to 3.1 s with 5,000 services.

**Cause.** A switch held one rule for each label, and nothing to fall back on. Every repair waited for two commits and two rounds, for each service.

**Fix.** A certified bypass for each link, laid in advance, which the switch takes by itself. See [ring-bypasses](../ring-bypasses.md). In one run of the same ring on real bridges, the cut lost 1 of 4,000 packets, or 1 ms.

**Test.** `TestACutWithNoQuorumLosesNoTraffic` in internal/controller/forwarding.
