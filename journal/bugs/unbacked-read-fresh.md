# unbacked-read-fresh

It is what was left of [copy-ahead-of-disks](copy-ahead-of-disks.md).

**How it showed.** A stale controller shows all that its own disk has. A `Client` without a local copy reads at the third highest version that is claimed, and calls that fresh if three others vouch for an older one.
So with three that are stale or lie, a fresh answer can be of a version that fewer than five have on disk. That version is certified, and is never lost. But if all then crash and only three return, those may not show it until five are back.

**Fix** (a tester, a model). There were four ways to such a version. Three are closed, with no request added while all are fresh.

| Way | Now | Test, in client |
|---|---|---|
| The poll | A fresh version is the third highest of the fresh replies. Five fresh honest ones always decide it. | `TestAFreshPollNamesOnlyAVersionThatIsBacked`, `TestJudgeTrustsNoLiar` |
| The lead of a route question | Signed answers say whether their server is stale. Its word counts for no version past the poll's. | `TestTheNearestCannotPassOffAnUnbackedVersionAsFresh` |
| The client's floor | What a stale read gave first stays stale until a poll has reached it. | `TestWhatAStaleReadGaveIsFreshOnlyOnceItIsBacked` |

**Cost.** A read that used to rest on a stale controller's word now waits for another reply, or is tagged stale. That is as if that controller were behind. Nothing was timed.

**The fourth way**. A controller that has let the polled version go may prove a fact at a later one, and a certificate does not say whether its version is backed. So one liar could give the newest that it had.
A stale controller's stand-in for routes was not checked either. A rule of time would not do, since a large burst ends a version's stay within the promise.

Such an answer now counts only once a fresh poll has reached its version. Otherwise the next controller is asked. The tester had shrunk from that, since it adds a round trip to honest reads in an overload.
But only a read that has already outwaited its version pays it, and that has taken a second. The cost was not timed.

A version that the caller names was still taken on the caller's word: see [named-version-fresh-too-soon](named-version-fresh-too-soon.md).

**Test.** `TestALiarCannotPassOffAnUnbackedVersionAsAStandIn`. `TestAReadSurvivesALongOverload` shows that honest stand-ins still count.
