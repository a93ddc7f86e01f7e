# A second reading of two tests that closed bugs

Each test replaced one that was marked as a bug, while the product stayed as it was. A second reader (a model), who wrote neither, read them with their commits.

## `TestFiveRemovedKeysVoidTheirOrderOnlyUntilTheNextRoster`, c50c0e2d

**Verdict: the old test was wrong, and the behaviour breaks no promise.** The new test is not "as strict". It asserts the opposite of the old one, on the same bytes.

- The old one demanded that a quorum's certificate of a version which the order neither keeps nor gives up be ignored. The released manual promises the reverse: such a proof makes the order void, and its controllers halt.
- That certificate is exactly what five controllers that were only cut off would sign. To ignore it would lose a saved version in silence. I searched the table of [rules](bugs/removed-keys-halt-recovery.md) for a way to tell the two apart, and found none.
- It takes five keys, where the promises allow for two. The result is a halt with stale reads, and no wrong answer. The threat model states it.
- The new test adds a bound: after the next change of members the same proof only raises an alert. Like the old one, it runs no controller.

## lab/sim/earlyreceipt_test.go, cea25c92

**Verdict: stricter about what is promised, and nothing saved is lost.** `TestOneControllersRecordCertifiesNoChange` demanded a means, that a switch wait for a second controller. It played no liar and no crash.

| Promise | With a liar's early receipt |
|---|---|
| Five have signed the version, and every later one has the write | Holds. Three honest voters have synced the block and its lock. |
| A fresh answer has every saved write | Holds in the first test, where the switch is cut off and the liars never return. |
| A controller gives a receipt only once five have the certificate on disk | That is what an honest one does. No rule at a switch can make a liar do so. |
| After a crash of all, one of any three that return has the version, and one more for each liar | They have its block, and a recovery keeps it. But with no quorum they cannot *show* it until the switch brings the certificate. Their answers are tagged stale, and are right for their version. |

The last row is the only place where "has" means less than it does for an honest receipt. The manual says so. I do not count it as a loss or a wrong answer.

| What I ran | Result |
|---|---|
| Both tests on 100 fresh seeds | They pass. |
| The lock is not stored | The first test fails. |
| Freshness ignores the locks | **Both pass.** So they do not guard that rule by themselves. It has a seed of its own in lab/sim/planted. |
