# history-gap-at-recovery

**Found by** the tester of the fixes to recoveries (a model), on real controllers. The fix of [known-archive-leaps-after-recovery](known-archive-leaps-after-recovery.md) had named this case as left over.

**How it showed.** After a recovery with a loss, and after two recoveries in a row, `history` listed one or two versions as not searched, for good. A drain that such a recovery
had kept from a block that was only locked was in force, but the history of the plan did not show it, or who had signed it.

Repeated on real controllers before the fix: a recovery from a backup whose lock was one block ahead of its head left version 66 unsearched, and two recoveries with no start between them
left 62 and 63. Four recoveries from two survivors, with an accepted loss, left no gap, presumably because no survivor held a lock above the last final block.

**Cause.** The archive recorded only blocks, and a recovery's version has none. A search was told to pass over one such version if it changed nothing but the roster. That failed in two ways.

- A recovery with a loss keeps what the highest lock holds, but numbers on from the last version that is known to be final. So the work of the locked blocks is folded into the recovery's version,
  and their numbers are used again.
- Two recoveries in a row make two such versions side by side, and the exception covered only one.

**Fix.** A recovery is now a step that the archive records like any other (`Archive.AppendRecovery`), and the exception is gone. It writes a `.recovery` file of one frame, with the folded blocks if there are any,
and then the view. The folded blocks are found by hash, from the one that the order names, so a certified block of the same number is never taken for one. If the mirror had followed such a rival,
or had gone on past an order that names no block, it steps back to the last kept version, where it used to leap.

A client checks an event with `Lineage.VerifyWork`. A block counts under the recovery's version only if it is the one that the order names or an ancestor of it, and no later recovery has taken that version back.
Reads of facts still use `VerifyVersion`, so a folded block's own view is never believed. `why` explains a route's change at that version from the same blocks.

**Tests.** In internal/mirror, `TestHistoryShowsAChangeThatARecoveryKeptUnderAnEarlierNumber`, `TestTwoRecoveriesInARowLeaveNoGap`, `TestARoutesHistoryExplainsWhatARecoveryKept`,
`TestAnArchiveTakesTheLockedBlocksInPlaceOfThoseThatItSawCertified` and `TestAnArchiveStepsBackForAnOrderThatNamesNoBlock`. In client, `TestAMirrorCannotPassOffAbandonedWorkAsKept` tries seven lies.
All fail without the fix. On real controllers, three runs of each of the three recoveries then had no gap, and every version could be read.

**Cost.** One small file for each recovery, and one more view if no block follows it. A client of an earlier release calls the mirror a liar for an event in a folded block.

**What went wrong on the way.** With two recoveries the mirror served the second's version for the first's, and the client caught it as a lie. A snapshot that is loaded moves on to the newest epoch in its lineage
if it can. The archive now saves each view with the lineage of that view's own epoch.

**What is left.** If the mirror lacks a folded block and no controller has it, as after the loss of every disk, the mirror leaps, and `history` names the gap. A change of the plan in such a block was then not fetched:
see [folded-change-has-no-history](folded-change-has-no-history.md).
