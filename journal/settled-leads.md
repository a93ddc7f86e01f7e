# What came of the leads on the core

A model went through the suspected losses and wrong answers in [leads-core](leads-core.md), [leads-recovery](leads-recovery.md), [leads-orders](leads-orders.md) and [leads-disks](leads-disks.md).

## The record check's two stuck runs

| Run | At fault | How that is known |
|---|---|---|
| 7705, `move+replace` | The checker | It killed the controller to be replaced, and then waited in the move until all vote. It now replaces first. Two such episodes among seven then ended, with no rule broken. |
| 7714, 900 large updates a second | Most likely the machine's load | With the same seed, switches and rate on three cores it stuck again, waiting for a fresh watcher. 40,325 flows were still saved in 73 s, and no other rule broke. At 100 a second the run ended, with no breach. I took no profile, so `overload-may-feed-itself` is not ruled out. |

## The leads

| Lead | Outcome |
|---|---|
| A backdated block, or an old lock, commits a change after its two minutes | Reproduced in the simulator. [Fixed](bugs/backdated-block-commits-late-change.md), but for the lock, which no rule can mend. |
| A folder is deleted under a running controller | A tester showed the loss. [Fixed](bugs/controller-votes-into-deleted-log.md). |
| Which removed reader stays; a switch's key shown as a reader's; what `unseal` and a late `apply` say | [The answers are fixed](bugs/order-misreports-keys-and-seals.md). |
| A linearizable `Hold` stays behind | Not reproduced. [Each try now releases](bugs/unheld-read-fails-midway.md). |
| A stale copy's floor; a removed reader at a new disk; ducts in differences | Fixed earlier. |
| An early receipt | [No loss](second-reading-of-receipts.md). |
| A mistyped drain takes switch 0's objections | By reading, harmless: the draft fails first, and that file is neither written nor removed. |
| `errFull` matches a reader over its rate | By reading, harmless: the read waits, and tries again. |
| Blocks that a full disk leaves out are not counted as dropped | True, by reading, and left. Peers keep them too, and an archive that lacks them raises `CairnArchiveGap`, which is a ticket and no page. |
| An operator whom only a superseded rival removed stays | True, by reading, and left. An order may not change the operators, and it lists them to its signers. |
| Block time stays behind after slow clocks, while a drain holds | Not run. By reading, the drain ends late, which is the safe side. |
| A folder that has not voted since an upgrade moves under one incarnation | Not run, and not settled. |
| An archive's base, and a new empty volume | Passed to the model that works on the mirror. |
