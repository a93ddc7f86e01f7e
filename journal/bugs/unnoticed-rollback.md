# unnoticed-rollback

Superseded by [old-disks-fork](old-disks-fork.md). "No full fix is possible" below was too strong, and its test is now an ordinary one.

**Found by** the simulator's campaigns: 24 of 601 rollbacks went unseen ([simulator](../simulator.md)).

**How it showed.** A controller that was started on an old copy of its disk voted as the same incarnation, and so counted as one of the faults.

**Cause.** A disk cannot show that it is current, so a start asks the peers for its own newest vote. It stopped asking at the first four answers.
A lost vote that only the other two held was missed, although they were in reach and about to answer.

**Fixed in part.** It now waits for every peer, or for 100 ms after the fourth (two pulses, so 500 ms at most under any promise).
`TestARollbackIsNoticedThoughItsOnlyWitnessAnswersLast` fails without that.

**Cost.** A restart while a peer is down votes 100 ms later. If the quorum needs it, commits wait too: 133 ms for 78 in the transcript `restart.txt`.

That did not lower the campaign's count, as I had expected it to.

**The unseen ones, traced.** In a trial build the oracle went on holding such a controller to its lost promises, where it normally excuses it. There were 23 in 4,390
schedules. None contradicted a lost vote, handed over too low a lock, or voted in a term that it had left. They did lose real votes, up to 170, so that is
luck and few liars, and no proof. In every one, no honest peer's process that had heard a lost vote was still running. A witness kept the vote in memory only, so a restart of all wiped out every witness.

**Second part: witnesses remember.** A controller now stores each peer's newest vote with its own memory, once a heartbeat, and with no sync of its own. In the same 2,748
schedules, with 578 rollbacks, the unseen fell from 15 to 2. Each of those two had lost one handover, which goes only to a leader. It costs about 20 KB a second of log with seven
controllers, by the votes' size. `TestARollbackIsNoticedAfterAPowerCutOfAll` fails without it.

**Third part: it catches up before it answers.** Noticed or not, a start never voted below its peers' certificates. But it answered reads from the old disk at once, tagged stale.
It now shows nothing until it is fresh, or has got no nearer for a second. `TestAnOldDiskCatchesUpBeforeItAnswers` fails without that.

**Built and dropped: abstaining.** After its probe, a start cast no vote until the others had certified 128 blocks past their highest lock, or a later term, which is past any block
that it could have voted for in theirs. It voted sooner only if no certificate came for two heartbeats. In an idle simulated cluster a plain restart then voted after 6.5 s, not 47 ms. With two
peers that withheld their votes it voted after 147 ms. That is the flaw, and it holds for any rule of the kind "wait while the others can go on", a rejoin at every start included:

- A forgotten vote does harm only if liars and forgetful controllers are three or more together. Fewer are within the two faults.
- The others are then four at most, so they cannot go on alone. The liars need only stop voting.
- The start must then vote, because it sees just what it would after a plain crash with two peers dead, and five honest controllers have to commit.

So the wait is served exactly when it is not needed.

**Open, and no full fix is possible.** If no honest peer in reach holds a lost vote, the start is message for message the same as one after a plain crash.
`TestARollbackIsNoticedThoughItsOnlyWitnessIsCutOff` shows it. A zeroed tail of the log is the same case. Only a counter outside the disk, as in a TPM, could tell the two apart.
For the same reason, an old disk with no quorum in reach answers from its old version, tagged stale.

**Weighed and not built.** Tying the folder to its inode or birth time catches `cp` and misses a restored volume, and moving all seven to new disks would cost a recovery.

**Found on the way.** The new timing failed `TestAHomeThatDropsReportsIsCalledSilent`. With other seeds it failed 14 times in 20 on the old code too.
A controller took a report for dropped if no *peer's* lane had carried it, even when its own had. Its own now counts, and all 20 seeds pass.
