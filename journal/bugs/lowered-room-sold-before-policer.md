# lowered-room-sold-before-policer

**Found by** a model, as a tester who wrote none of the code, on real programs: `lab/cases/placement/lowered-room-sold-before-policer`.

**How it showed.** A service was lowered from 80M to 10M while its ingress had no agent. The room was sold at once, and 160M could cross a link of 100M.

**Cause.** A service reserved the lesser of its bandwidth and its policer.

**Fix.** What a policer lets in beyond the bandwidth is not for sale, and `links` counts it (`fabric.Excess`). That holds for each direction of a line. It cannot overbook a link, so a captured ingress that reports a huge rate stops nobody. The first leg of a removed service is likewise kept while its ingress forwards with no agent.

**Tests.** `TestRoomIsSoldAgainOnlyOnceItsPolicerIsLowered` and `TestARemovedServiceKeepsItsRoomWhileItsIngressForwardsWithNoAgent`.

**Cost.** A service that is written together with the lowering can be `no_capacity` for a moment. A captured ingress can hold up admissions on the links that it names. `links` does not show a removed service's leg.
