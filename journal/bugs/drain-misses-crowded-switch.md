# drain-misses-crowded-switch

**Found by** the model that wrote [foretelling-stops](../foretelling-stops.md).

**How it shows.** A drain leaves a service only a way through a switch with too many of Cairn's flows to be given more. The guard does not object, and the service stops.

**Cause.** The desk has each switch's count of all its flows, and the controllers count only those under Cairn's cookies.

**Open.** No fix was built. By the whole count, every router with a large table would seem crowded. The desk would have to read the flows of each such switch before a drain.

**Test.** `TestTheGuardOfADrainKnowsThatACrowdedSwitchGetsNoRules`.
