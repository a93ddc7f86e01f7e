# A peer that guards its port by the TTL never got the call

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** No session came up.

**Cause.** The mirror dialled with the system's default TTL.

**Fix.** On Linux it sends with 255.

**Test.** `TestASessionIsDialledWithTheHighestTTL` in `internal/mirror/bgpls`, and `lab/cases/routers/no-ttl-security`.
