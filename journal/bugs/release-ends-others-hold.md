# One caller's `Release` ended another's hold

**Found by.** The tester of the fixes to reads and plan changes (a model), looking for other cases of [hold-silently-lost](hold-silently-lost.md).

**How it showed.** Two jobs that shared a `Client` each called `Hold`, and got the same version, as reads that begin together do. The short one released it.
Eight seconds later the long one's read of that version failed, in both of two runs. Without the release it worked.

**Cause.** The client kept one hold for each version, and `Release` ended it however many calls had asked for it. A `Hold` that was under way joined that same hold,
so a release in the meantime left it with a success and nothing held.

**Fix.** The client counts the calls for each version, from when they begin. A failure or a `Release` takes one off, and the controllers are told at the last.

**Test.** `TestAVersionGoesWithTheLastOfAClientsHolds` and `TestAReleaseDoesNotEndAHoldThatIsUnderWay` in client.

**Cost.** A program that holds one version twice must release it twice, or wait a minute for the room. The lab's export did so, and was changed.

**Weighed.** A number of its own for each call would need no count. But a controller takes 256 holds of one version from a key, and a program that never releases would reach that while the cluster is stale.
