# drain-misses-crowded-switch

**Found by** the model that wrote [foretelling-stops](../foretelling-stops.md).

**How it shows.** A drain leaves a service only a way through a switch with too many of Cairn's flows to be given more. The guard does not object, and the service stops.

**Cause.** The desk has each switch's count of all its flows, and the controllers count only those under Cairn's cookies.

**Fix.** `Client.Fences` also counts Cairn's flows, and the desk takes a crowded switch for one that gets no rules. The limit is in one place, `view.Crowded`. By the whole count, every router with a large table would seem crowded, so that only picks the switches whose flows are read.

**Cost.** `Fences` reads one more record for each switch, and Cairn's flows of each that has enough in all.

**Tests.** `TestOnlyCairnsOwnFlowsCrowdASwitch` in client, and `TestTheGuardOfADrainKnowsThatACrowdedSwitchGetsNoRules`, whose stand-in for the client now names the switch.

**Second reader.** The lead (a model) read the changed test after it had landed. It now tells the guard which switch is crowded, so it covers less by itself; client/fences_test.go checks that the client finds that. Its demand is stricter.
