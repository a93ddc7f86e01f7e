# A service loses its old path when its new last switch needs a bar

**Found by** a tester (a model) of the fix of [new-policy-misses-transit](new-policy-misses-transit.md), at adb7d935.

**How it showed.** An application's service with no ports goes from m to x and needs no bar. It is given the last switch e, for which it needs some, while e's table is full.
5 s later none of 20 packets arrives, and "its first switch drops it", in 2 of 2 runs. With room at e the first rule also became a drop before the new path came, in one run.

**Control.** With no policy into e's region the old path carries 20 of 20, in one run. So it does at 77c65aec with the policy, in one run, so the bug is new.

**The promise that it breaks.** "The old path stays until the new one is ready", if among other things it "needs no bar that the new one lacks" (`paths.md`). This one needs none.

**Class.** Lost packets. The case belongs in `ovs`.

**Cause.** By the code, `heirOf` gives up on `w.unbarred.has(heir)`. That holds for the first rounds of any heir that needs a new bar, even where the old path undercuts no policy.

**Fix.** The old path goes only if it needs those bars too. Otherwise it stays, and the heir is not laid until the bars are reported.

**Test.** `TestAnOldPathStaysWhileItsHeirAwaitsABar`. It fails without the first half of the fix. It passes without the second, which is kept since a full table 252 need not refuse the turn.
