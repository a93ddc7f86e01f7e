# A move to a cheaper path takes the room of a service that overbooks

**Found by:** a model, as a tester who wrote none of the code.

**How it showed.** A link was down for four seconds, and the repair of the operators' service overbooked another. When the link returned, two of an
application's services moved onto it, from a dearer link that had room for them. The operators' service no longer fitted. It was stopped 30 s after the
failure, and stayed down in a whole network that had room for all.

**Cause.** `work.admit` in `internal/controller/paths` calls `work.reclaim` in one round in 16, or when a service asks for room. `work.review` runs in one
round in four. In the rounds between, nothing has counted the overbooking service's claim, so the link looks free.

**Fix.** The services that overbook move first, in every round that reviews. The last release had this bug too.

**Test:** `lab/cases/placement/cheaper-path-takes-repaired-ones-room`, and `TestALinkThatReturnsGoesToNoServiceThatOnlyGainsByIt`.
