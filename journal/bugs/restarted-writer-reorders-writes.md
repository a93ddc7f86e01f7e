# restarted-writer-reorders-writes

**Found by** a tester (a model), on the real programs, at 77c65aec, from a record of an application that was killed and restarted under load. **Area:** clients.

**How it showed.** An application was killed and started again at once. The new process began 30 puts of one service, the last of 10.2.29.0/24. All 30 returned nil, and the service was left with 10.2.3.0/24.
The dead process's last write was number 62, and the 30 were saved as 90, 92, 93, 94, 63, 64 and so on to 88. So no other holder's write came between them. No controller failed.
The case showed it in 4 of 4 runs, by the eighth restart. In 2 of 2 controls, which wait a second before each start, the last put always stood.
It slows each sync by 20 ms, since a commit must outlast a start. With syncs in memory it showed in 2 of 11 runs of earlier forms. Under controllers' faults, 11 of 45 restarts reordered some writes.

**Promise.** P143: writes from `Begin` "apply in the order in which they began, unless another holder of the key comes between". The only other holder was dead before the first began, and all its writes came before all of these.
One may read the dead process as such a holder. Then the promise fails an application at each restart, and no error tells it. **Class:** wrong; an older put overwrites a newer one, and both are confirmed.

**Cause.** A new `Application` takes `NextNumber` from the grant, while the dead process's last writes are still on their way to a commit. `numbering.admit` (client/writes.go) signs a whole window from that number.
The first few lose their numbers and the rest keep theirs. `land` then signs the losers again, behind those that began after them. [given-up-write-reorders-later-ones](given-up-write-reorders-later-ones.md) had the same effect within one process.
To send the first write alone would narrow it, but not close it: the record also had a dead process's writes saved after its successor's first. A write could instead name the one that it must follow.

| Option (another model) | Result |
|---|---|
| A write names the one that it must follow | Not built. It changes what a block does, and it was too late to prove that. |
| Among its first 1,024 numbers, a write waits for any of the same service | Built and dropped. `Begin` then blocks for a commit, 100 writes took 100 calls, and two tests failed. |
| **Sign no lost write again behind a later one of its service** | Chosen. |

**Fix.** A write from `Begin` that has lost its number waits until all that share a service with it have landed. If they all lost theirs, they are signed again in order. If a later one kept its number, or may have, it fails with "nothing was saved".
The first build waited only for later ones. Receipts come in any order, so it signed those again first, and failed writes for no need.

**Cost.** Such a write now fails, where it was confirmed and undid a newer one. That takes another holder of the key or a restart: a lone writer signs operations under each number only once, so none loses its number. `Write` never fails so.

That left writes of different services changing places, and let a dead process's write apply after its successor's. The case was eased to let puts fail.

**Second fix** (another model). Under rules version 4 a write names the one that it must follow: see [runs-of-writes](../runs-of-writes.md). No write fails for this, and the case demands that again, with two services.

**Tests.** `TestARestartedWritersWritesKeepTheirOrder`, `TestADeadWritersLastWriteDoesNotApplyAfterItsSuccessors` and `TestHoldersOfOneKeyEachKeepTheirOrder` in client, `TestAWriteAppliesOnlyInItsRunsOrder` in view, and the case.
`TestAWriteThatLosesItsNumberUndoesNoLaterOne` has the first fix, under rules 3.
