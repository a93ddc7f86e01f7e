# During the upgrade, a service with a lost ingress filter counts as carrying

**Found by** a model, as a tester who wrote none of the code. It came with the fix of [one-lost-filter-condemns-the-other](one-lost-filter-condemns-the-other.md).

**How it showed.** The controllers were upgraded from 17bc9f12, and the agents not yet. A switch's ingress filter was emptied, as a restart of `ovs-vswitchd` does. No packet of its service arrived, and
`cairnctl switch` and `trace` showed the fault. But `service status` said `protected` and counted it as carrying. `CairnServicesDown` goes by that count. Either release alone says `down`.
A service that was down for this reason before the upgrade turns to carrying. The other mixture, old controllers with a new agent, gives the same wrong answer.

**Cause.** The old agent reports either filter's loss as `FilterLost` with no port. `Fabric.Assess` now takes that for the waypoint's alone, and blames an ingress only for the condition with its port.
Nothing in the view says which release's agent reported it. In the other mixture, the old `Fabric.follow` looks only for the condition with no port.

**Fix.** Under rules 4 the condition with no port stops the services that start at the switch too, as it did in 17bc9f12. The upgrade replaces the agents before it is finalized.

**Cost.** Until then, a lost waypoint filter again has the services that start at that switch called down.

**Left.** The other mixture, and an old agent that is kept after finalizing.

**Test.** `TestAnOldAgentsLostFilterStopsTheServicesThatStartThere` in internal/query/census. The case `answers/upgrade-hides-lost-ingress-filter`, and with `BACK=1` the other mixture.
