# waiting-service-takes-repaired-ones-room

**Found by** a model, as a tester who wrote none of the code, on real programs: `lab/cases/placement/waiting-service-takes-repaired-ones-room`.

**How it showed.** A link failed for seconds. A waiting service took it as it returned, and the repaired service was stopped 30 s later.

**Cause.** Waiting services were woken in every round, and those that overbooked were seen to once in 21 ticks, after them.

**Fix.** Each round that admits anybody first moves the services that overbook.

**Tests.** `TestALinkThatReturnsGoesToTheServiceThatOverbooks`.

**Cost.** Up to 256 more visits in such a round.
