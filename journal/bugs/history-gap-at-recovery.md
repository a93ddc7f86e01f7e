# history-gap-at-recovery

**Found by** the tester of the fixes to recoveries (a model), on real controllers. The fix of [known-archive-leaps-after-recovery](known-archive-leaps-after-recovery.md) had named this case as left over.

**How it showed.** After a recovery with a loss, and after two recoveries in a row, `history` listed one or two versions as not searched, for good. In the test below, a recovery with an accepted loss kept a drain from a block that was only locked. The drain was in force, but the mirror's history of the plan did not show it, or who had signed it.
The answer did name the recovery's version as not searched. The test has a real mirror, and stand-ins for the controllers.

**Cause.** Such a recovery keeps what the highest lock holds, but numbers on from the last version that is known to be final. So the work of the locked blocks is folded into the recovery's one version, and their
own numbers are used again. The archive finds and proves each event by its version's block, and this version has none.
The case of two recoveries in a row was not traced, and has no test: the stand-ins cannot make a second recovery.

**Open. No fix was tried.** The archive would have to keep those blocks under the recovery's version, and a client would have to accept the order's `recovered_from` as their proof, though their numbers count as given up.

**Test.** `TestHistoryShowsAChangeThatARecoveryKeptUnderAnEarlierNumber` in internal/mirror is marked as expected to fail. It fails outright if the gap is not named.
