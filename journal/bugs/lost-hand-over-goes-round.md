# A lost hand-over sent a service round its firewall

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** After a restart of `ovs-vswitchd` only the default route was put back, and 20 of 20 packets took it.

**Cause.** Nothing in the operator's bridge stood for a service with no first port.

**Fix.** The agent drops the prefix there while it is routed and no flow can hand it over: [holding-a-lost-hand-over](../holding-a-lost-hand-over.md).

**Test.** `lab/cases/leaks/lost-hand-over-goes-round`, and `TestAServiceWhoseHandOverIsLostIsHeldUntilThatIsBack`.

**Cost.** Traffic for such a service stops between its creation and the flow that hands it over. Its status is [down](held-service-carries.md).
