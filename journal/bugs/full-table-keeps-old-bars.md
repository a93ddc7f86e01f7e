# A full table 252 cannot exchange an application's bars

**Found by** a tester (a model) of the fix of [new-policy-misses-transit](new-policy-misses-transit.md), at 30f01806.

**How it showed.** An application's service with no first port has three bars, and table 252 is limited to the flows that it has. The application gives the service another prefix, which needs three other bars.
30 s later the bridge still has the old three, and the service is down: "its first switch has no rule for it". That was so in 2 of 2 runs.

**Control.** With no limit it carries, in one run. At 77c65aec it carries with the limit, in one run, so the bug is new.

**The promise that it breaks.** A full table still gets what needs no room. Only an operator who limits table 252 meets this.

**Class.** Lost packets. The case belongs in `ovs`.

**Cause.** By the code, `guardAt` keeps every link's old bar while any step is due, even one that no service needs any more. The new bars wait for the room of the old, and the old for the report of the new.

**Fix.** In one round of each review, the old bars go in the change that adds the new. So a full table waits up to 2.5 s. If a healthy switch's change falls in that round, and a round then sees only its removals, the paths stop for a few rounds.

**Test.** The case of this name.
