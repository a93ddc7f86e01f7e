# firewall-filters-nothing

**Found by** a reviewer (a model), on real bridges.

**How it showed.** A firewall's bridge dropped everything, in tables 0 and 1. All 20 packets of a service under its policy were delivered, and `audit` exited with 0.

**Cause.** The waypoint's rule only swapped the label, above all of the operator's flows.

**Fix.** The waypoint [hands each packet to a filter](../filter-step.md). `trace`, `audit` and the lab's checker count a firewall as passed only by that step, or by flows that are not Cairn's.

**Test.** `TestTheOperatorsTableFiltersAPolicysTraffic`, `TestAnApplianceFiltersAPolicysTraffic`, `TestAFilterThatSendsAPacketElsewhereLosesIt` and `TestAServicesEndCanBeItsWaypoint` in lab/ovs.
`TestAnInheritedPathUnderAPolicyIsStoppedAtOnceAndLaidAgain` in internal/controller/forwarding.
