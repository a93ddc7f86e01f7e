# A simulator that finds things

## The problem

The first simulator had twins and crash faults, and passed 1,200 seeds without one failure. That said little. Its only check
of agreement was that two controllers commit different blocks, which takes a long run of bad luck even when a rule is missing.
It never changed the plan or the membership, and no controller in it sent anything that honest code would not.

## What was chosen

**Check for a possible fork, not an actual one.** The other way was to steer schedules until forks play out. That was kept as
the ambush and the forker, but not relied on. The oracle records honest votes, and credits every faulty member with a vote for
everything. A block counts as locked or certified once those make a quorum, and all such blocks must lie on one chain. It also
holds each vote to the voter's earlier ones. A missing opening check then shows within about 100 seeds. The two ways were not
measured against each other.

**A third of the fault kinds in each schedule,** so that a kind is sometimes common enough to strike twice in one place.

**Decide after the fact whether a rollback was excusable.** The first simulator marked every rolled-back node faulty, so the
probe was never tested. Now the oracle notes which running honest peers have heard a lost vote. If more than n - quorum have,
no probe can miss them all, and the node must stay honest. In one run of 2,500 schedules, 24 of 601 rollbacks went unseen,
each excusably. The design says that a rollback is invisible only if its lost votes reached no honest peer. That is too
kind: two holders of seven can be missed, and a holder forgets when it restarts.

## Bugs found

About 16,000 random schedules found three. Reading the code for what a liar could do with each bound led to the rest.

| Bug | Effect | Found by |
|---|---|---|
| Closing blocks were judged by the view after the epoch's last block, which no longer names a removed member. | With f others silent, a removal or replacement stalled for good. | 3 of the first 600 seeds |
| A closing block and a block of the next epoch with the same term and height passed for a double proposal. | An honest leader was blamed and shunned. | 1 seed in 1,500 |
| A twinned leader built on its own dropped tip, fetched again and unchecked. | A panic. | 1 seed in 3,000 |
| Later leaders kept all of a leader's unlocked blocks in place, though votes count only 512 above the base. | **One liar stopped the cluster for good,** with 600 valid empty blocks on each of two branches. | Reading |
| Checked blocks never left a full tree, and a full tree took no block. | The same, with 24 padded blocks. | Reading |
| Of a fetched branch, only the newest block counted as asked for, so its rivals came one a heartbeat. | A misled voter needed 50 ms a block to change branches. | The test for the last two |
| A pending operators' change was not checked again after an on-call change. | If it no longer applied, its honest holder was blamed, and nothing dropped it. | Reading |
| A change of epoch could be padded with unknown fields. | A peer could swell the trust file. | Reading |
| A controller whose clock was 10 s slow prepared nothing, and said only that it was voting. | Its status now says why. | 3 of the first 600 seeds |

The lesson is that short schedules on tiny networks never come near a bound, and bounds were where the worst bug was. Every
limit on memory is also a way to refuse the one message that progress needs.

For the runaway leader, evicting its blocks looked simplest, and is wrong: the liars may hold a lock on them that nobody honest
has seen, and once it is shown the blocks must still exist. Refusing to prepare far above the base fails too, since a term's
first block must be exempt. So the leader keeps at most a window in place, votes count above a checked lock, and a full tree
still takes locked blocks and one small first block a term. The first try fixed only two of four cases. One of the others
was the slow fetch above. In the last, making room dropped locked blocks that had arrived since the last trace.

## Planted bugs

All 26 are caught, most within 100 seeds. The slowest showed where the liars were too clumsy. Leaving a block's signatures
unchecked survived to seed 4,349, because the forging liar's blocks also have a wrong root, and its batches convict it first. A
counterfeit that is right in all but one signature catches it at seed 1. Leaving the root unchecked went from seed 362 to 11.
The bugs were chosen by the simulator's author, so they show that it can see these rules broken, and not that it sees all.

### After watermarks, halts and votes that sign their roster

Those changes gave every seed another schedule, and no bug of the 53 was hidden by them. The first run with the old seeds took 74 minutes of CPU time. With fresh seeds and 68 bugs it took 34, or 3 minutes on 32 busy cores.

Four bugs moved from the schedules' table to the scenarios'. None was dropped or altered.

| Bug | Seeds played until it showed | Now caught by |
|---|---|---|
| An opening that need not follow the lock that it shows | 858 | `TestNoOpeningGoesBackBehindALock`, which is new |
| Handovers left unchecked | Not in 810; the search then ended at [a real bug](bugs/reboot-waited-twice.md) | The same |
| An opening that need not follow the highest lock | 31, and the same scenario covers it | The same |
| An epoch left without its last blocks | 741 | `TestEvictionThatOnlyTheLiarsSeeCertifiedLosesNothing` |

A bug that shows once in 1,000 seeds survives 5,000 after one change in 150, and each search costs minutes. The price of the move is that nothing now checks that the random forker still reaches these three spoiled openings.
The rarest that are left took up to 600 seeds: acks that are never repeated, and batches that are never sent again.

Sixteen bugs are new, in the rules for reboots, forks and orders. Existing scenarios caught 13. None showed that a vote signs its roster, so `TestTheVotesForOneOrderDoNotBeginItsRival` is new.

A catch can be false. One bug was "caught" at seed 2123 by the simulated operators' wrong clock, which had nothing to do with it: the bug had only shifted the schedule towards another fault.
The check that the seed passes without the bug cannot see that. So read the message before copying a seed into the table.

## The tests that were eased

Five tests or schedules had been eased after they failed. Each was tried again in its stricter form.

| Eased | Tried again | Outcome |
|---|---|---|
| No rollback of a controller that is rejoining | A rollback at each 5 ms of a rejoin | **A real bug.** The disk of the replaced incarnation passed the probe, because the peers held only the new one's votes, and voted until it had fetched the rejoin. Treating any other incarnation's vote as proof of loss would let a liar replay an old one at every restart. So a controller first catches up to the certificate that its probe showed. |
| Catch-up against two liars at 100 reports a second, once all vote | 300 a second; and the wipe while all are starting | 300 passes. The early wipe stalls for as long as the two lie: only three honest peers have their memory, and a probe needs four. That is a third fault. |
| Overload at twice the capacity, for 1 s | 500, 1,000 and 2,000 reports a second, for 3 s and the first two for 14 s | 2,000 keeps its leader. The slower disks had 8 and 7 changes in 14 s, and kept 91% of their capacity. Not mended. |
| Clocks over 1 s wrong are set right at the end | Only those over 5 s wrong | 2,000 seeds pass. |
| A creeping leader has 5 s, not 3 | | Left: the promise is the wait, which is held to 250 ms throughout. |

## Wrong guesses

- Five kinds of failure were the simulator's own: controllers destroyed in a disaster came back; a disk's error outlived its
  repair; a vote stored before a crash and first sent after it was not counted; a recovery was tried before anything had
  committed; and a rollback on top of a wipe met the wiped process's rejoin, and rightly lost its memory again.
- The first fuzz corpus came from the same cluster's future, so its messages were forgeries that verified.
- A creeping leader was expected to go within 3 s. It takes 1.5 to 3.7 s, longer at low rates, and no report waited over 121 ms.
- The first overload test set capacity so low that a starting window took 88 ms to sync, and two leaders were deposed in 1.5 s.
  With twice the capacity in work there were none. Machines that cannot take a window in half a deadline do depose leaders.
- About 8% of healed quorums take over a second to save everything. In 11 of the 12 looked at, most or all of that was the
  deliberate wait of up to a second before an epoch's first term, when controllers have just started and one is missing.

## What the long campaigns found

Sixteen thousand seeds had been clean. Three campaigns on hundreds of cores were not.

| Commit | Seeds | Failures |
|---|---|---|
| 27199f6 | over 270,000 | Mostly one bug: a restarted controller numbered its catch-up requests from 1 again, and blamed an honest peer for a late answer to its former process. Three stalls and five refused recoveries. |
| 3dfd85d | over 750,000 | Five stalls, and five refused recoveries. |
| 1f3f96b | 1,897,000 | Two stalls of one member. |

The third ran with 4, 5, 7 and 10 controllers, on 512 cores for 14 minutes, before the ordering by lanes. It reached about 88M commits, 6.4M leader
changes and 40M faults. No seed broke agreement, evidence, durability or freshness. The two that stalled were 113303219 and 114115897.

All but one of the stalls in the first two had one root. A runaway leader leaves two branches of over 500 blocks, a voter
holds the wrong one, and its bounded tree drops the right one as fast as it is fetched. It took two mends. The voter now learns
the lock from the term's opening, and a fetched block inherits "locked" from its child at once. In between I guessed that the
blocks above the lock were pushing each other out, and exempted them. That did not cure the seed; printing the tree did. The
exemption stays, since the same trace shows that it would be the next to bite, but no seed proves that it is needed.

Some refused recoveries were a bug: a survivor stood at an earlier epoch's anchor. In the others every survivor was a newcomer
that held nothing yet, so the refusal was right. It is now reported as a loss, which the simulator accepts as an answer.

The remaining kind is open. A member that sleeps through the replacement of all its peers refuses their successors' keys, so
nobody can tell it of the new roster. Letting a stranger present epoch changes, which prove themselves, would mend it.

## A second reading of four changed tests

| Change | Verdict |
|---|---|
| Twins are split in every schedule that has any; a refused recovery fails unless the members changed | Stricter. |
| The rig reads before it asks for a newcomer's status | As strict: the status must still be as wanted. |
| A mirror's test opens a new client after a restart | As strict for the archive. Two other restarts in that file still keep the old client. |
| The planted "no deadline for overdue entries" removes all reading of clocks, not only the complaint | **Weaker.** The original survived 492 schedules, where the new one falls at seed 150. Three scenarios catch it. It is back, in a table of bugs that a scenario must catch. |

That table at once showed that a new test of throttling passed without the rule that it was written for.

The seeds that once found bugs are kept as a test, but any change in timing or in the list of faults gives a seed another schedule. They are now just four more seeds.

## The campaigns of 8d4d74e and after

1,000,680 seeds with 4, 5, 7 and 10 controllers, and none broke a promise. They were played on the code of 8d4d74e, but for the mend of
[four seeds that did not replay](baseline.md#four-seeds-that-did-not-replay). They reached 65 million commits, 3.4 million changes of leader and 21 million faults. Once the faults ended, every report was saved within 4 s, and within 0.5 s in 95% of the seeds.

Since then 15,000 seeds of all sizes have been played, with step 7 in each that could spare a controller. None broke a promise of safety. [The stalls that were found](trial-of-the-speed-work.md) are mended.
