# Losses and stops that the manual admits

The manual and the journal admitted these, with no test. A model went through them again, to fix each or to show why nothing can.

## An old disk that votes

After a reboot a controller has its disk, its key and its peers, and nothing else. Take two runs of c1, with c2 and c3 silent in both.

1. c1 reboots on its own disk. c2 and c3 are down, and the other four are honest.
2. c1 certified a block with c2, c3 and the liars c4 and c5, while c6 and c7 were slow. It reboots on a copy from before that. c2 and c3 are slow, and the liars deny the block.

c1 reads the same disk and gets the same four answers. If it votes in the first run it votes in the second, and the log forks. If it waits in the second it waits in the first, which is [clean-reboot-stops-writes](bugs/clean-reboot-stops-writes.md).
Cairn waits for a fifth answer. `vouch` is the operator's word that this is the first run, and nothing can check it, for the same reason. A machine that is restored with its memory is, to every program on it, a machine that was paused.
Only a counter that no restore sets back, outside the machine or in its hardware, tells these apart. That is a new part, and not a fix.

What is left after five answers is a lost vote for something that was never saved. It can do harm only with two liars beside it, which is three faults.

## An old copy over a running folder

Until it stops, the controller votes from its memory, which is whole, so its votes are right. What the copy takes away is one of a version's five disks.
Whatever it checks before it gives its word, the copy can come just after. So no check closes that time, and the disk counts as one of the two faults.
At its next start the folder is an old disk: the watermark finds it, or else the section above applies. The other half of this entry, a request to rejoin that disowns the true folder, is [fixed](bugs/waiting-rejoin-disowns-true-folder.md).

## A recovery with too few survivors

A saved change is on five disks. If those are gone, and no backup, archive or receipt in reach has it, then the survivors hold the same bytes as in a run where it was never made. No order can keep it, or end the keys that it ended.
`recover draft` refuses until the operators accept the loss, and [ends the keys](bugs/recovery-revives-removed-key.md) of the changes that it has receipts for.
That the plan's last reader stays even then is a choice and not a necessity. I did not take it up.

## A removed quorum behind a cut

[It cannot tell](bugs/cut-off-removed-quorum-saves.md) that from a power cut.

## Going back while the upgrade is finalized

That now [stops writes for about two seconds](bugs/rollback-during-finalize.md). Some stop is left in any design: a controller can go back just after it has said that it knows the new rules.

## Not taken up

A switch's 4,153 link numbers and 32,496 adoptions still run out with no warning.
