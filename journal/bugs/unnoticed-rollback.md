# unnoticed-rollback

**Found by** the simulator's campaigns: 24 of 601 rollbacks went unseen ([simulator](../simulator.md)).

**How it showed.** A controller that was started on an old copy of its disk voted as the same incarnation, and so counted as one of the faults.

**Cause.** A disk cannot show that it is current, so a start asks the peers for its own newest vote. It stopped asking at the first four answers.
A lost vote that only the other two held was missed, although they were in reach and about to answer.

**Fixed in part.** It now waits for every peer, or for 100 ms after the fourth (two pulses, so 500 ms at most under any promise).
`TestARollbackIsNoticedThoughItsOnlyWitnessAnswersLast` fails without that.

**Cost.** A restart while a peer is down votes 100 ms later. If the quorum needs it, commits wait too: 133 ms for 78 in the transcript `restart.txt`.

**What it did not gain.** I expected the campaign's count to fall. In 1,000 schedules it was 3 unseen with 226 rollbacks before, and 4 with 193 after.
I did not trace those four. The same seeds play other faults once the timing moves, so the two counts say only that there is no large gain.

**Open, and no full fix is possible.** If no honest peer in reach still holds a lost vote, the start is message for message the same as one after a plain crash.
A controller that refused to vote then would also refuse after a power cut of all seven with two machines away, which the cluster must survive.
`TestARollbackIsNoticedThoughItsOnlyWitnessIsCutOff` shows it. A zeroed tail of the log is the same case. Only a counter outside the disk, as in a TPM, could tell the two apart.

**Weighed and not built.**

- Rejoining at every start needs five others that vote, so a restart of three would stop the cluster for good. Doing so only while the others commit
  would narrow the gap further, but that needs a timeout, and liars or a cut can force the other branch.
- Tying the folder to its inode or birth time catches `cp` and misses a restored volume, and moving all seven to new disks would cost a recovery.

**Found on the way.** The new timing failed `TestAHomeThatDropsReportsIsCalledSilent`. With other seeds it failed 14 times in 20 on the old code too.
A controller took a report for dropped if no *peer's* lane had carried it, even when its own had. Its own now counts, and all 20 seeds pass.
