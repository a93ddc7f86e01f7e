# backup-of-removed-controller

**Found by** a tester (a model), on the real programs. **Area:** ops.

**How it showed.** The nightly backup ran on a controller that was then replaced. Each night it printed "memory whole" and exited with 0, and `inspect` agreed. A later change of the plan was in no backup.

**Class:** loss, on the day that the backup is needed.

**Cause.** `backup` read the folder, and looked only for a lost memory. A folder that had stopped moving passed, whatever the reason: removed, halted, cut off, stopped, or left behind by a move.

**Fix** (another model). A backup is good only on the word of its running controller that a version is fresh, and only if it holds that version. It asks at the API address, with the controller's own key, which gets nothing else there.
Any other backup is still written, since in a disaster it may be the best there is, and the command then fails. A halted controller's does not replace one from before the fork. `inspect` fails for a removed or halted controller.

| Way to know | Verdict |
|---|---|
| List the bad states that a folder shows | Kept for the message. It cannot see a controller that is cut off or stopped. |
| The age of the newest block | Compares two machines' clocks, and any limit passes a backup that lacks a change. |
| `/readyz` | The address is optional, and it names no version. The job on a machine that the controller has left would pass. |
| Ask f+1 peers | Would also pass a controller that was stopped a moment ago, but lets every controller's key into every API. Not built. |
| **Ask the folder's own controller** | Chosen. |

I first took an idle cluster to make no blocks. It makes about ten a second, so the folder of a stopped controller is behind at once.

**Left.** A quorum that a recovery has removed, and that has not heard of it, is fresh to itself. A controller of the seventh release does not answer, so its backup by this release's `cairnctl` is written and fails.

**Tests.** `lab/cases/ops/backup-of-removed-controller` and `backup-of-stale-view`; `TestABackupIsCurrentOnlyOnTheWordOfItsFreshController`, `TestAFolderThatCannotBeCurrentSaysWhy`.
