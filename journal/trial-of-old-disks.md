# A trial of the promises, after the rules for old disks changed

A tester (a model) that wrote none of those rules read them, and ran the real programs. The machine was shared and had a load of 70 to 180 on 32 cores, of which the trial had six.
So the latencies here are upper bounds on small networks, and say nothing of the reference rate.

## A record, and a checker from outside

Seven controllers ran behind a proxy, each on an ext4 image whose power could be cut, with 126 to 150 switches, readers, a local copy, an archiving mirror and an operator. The checker is
an earlier tester's, and shares no code with the lab's. It gained reboots, snapshots with a reboot, restarts beside two silent peers, and reboots in turn beside one.

| Seed | Episodes | Updates | Result |
|--:|--:|--:|---|
| 9101 | 21 | 59,132 | Agreement held. The harness itself stalled for 1.8 s. Links were then read as down that the record had up, and latency and reads failed. |
| 9102 | 21 | 61,148 | Every rule of safety held. With the harness 1.4 s late, the p99 was 1.9 s and two linearizable reads of a copy timed out. |
| 9103 | 27 | 52,476 | All 22 rules held, with a p99 of 311 ms, on the code with the fixes below. |

In the first run, the switch that I traced had signed a report of its own just before its link was read as down, which fits missed keep-alives. I did not decode that report. With keep-alives of 2.5 s it did not recur.
That run also failed two rules because of my own set-up: the checker still had the old digest of a vote, and I had marked the new episodes as outages with homes in reach.

## Drills with the fault `crash`

Each had 120 switches, 300 updates a second for 52 s, round trips of 10, 20 and 25 ms, a mirror and copies. None had a violation.

| Faults | p99 with a quorum |
|---|--:|
| the leader and its successor crash every 10 s | 168 ms |
| six crash in turn while the seventh forges and does not vote | 143 ms |
| all seven crash, six times | 1,162 ms, a miss |
| evictions, a pardon, a rollback beside a wipe, and a crash of all | 1,695 ms, a miss |

Both misses come with a crash of all. Writes resumed 0.3 to 1.5 s after the restart, the later in the drill the longer. I did not trace that; the longer log to replay is my guess.

## What held

- A restart of a process beside two silent peers never waited for anybody's word, and nor did a reboot beside one.
- `status` names `cairnctl vouch` with the right path, and the command ends the wait. A runtime folder that others can write, or a garbled watermark, costs only that wait.
- With all seven rebooted on snapshots, the switches' and the desk's certificates stopped every one.
- After a false word from the operators the log forked, and all seven halted once the true branch was back in reach.
- 1,650 new seeds of the simulator broke no promise. One failed because the simulated operators dated an order by block time.
- I found no way for one key to halt a controller: each halt needs a verified quorum.

## What did not

| Bug | Found by |
|---|---|
| [rejoiners-void-every-order](bugs/rejoiners-void-every-order.md) | carrying the case of three old disks on to its recovery |
| [recovery-keeps-wrong-branch](bugs/recovery-keeps-wrong-branch.md) | the same, for a real fork |
| [endless-rejoin-names-no-remedy](bugs/endless-rejoin-names-no-remedy.md) | the same |
| [given-up-vote-stops-recovery](bugs/given-up-vote-stops-recovery.md) | asking why the watermark knew of recoveries, and the probe did not |
| [testimonies-cost-nothing](bugs/testimonies-cost-nothing.md) | looking for work that no budget pays for |
| [watermark-outlives-boot](bugs/watermark-outlives-boot.md) | asking what checks that the folder is in memory |
| [unbacked-read-fresh](bugs/unbacked-read-fresh.md), still open | its builder |

**A wrong guess.** I thought that a handover signed late in a flush could put the watermark ahead of the disk, so that a kill would cost a sound controller its memory. The oracle now checks that at every sync, and it has never happened.

## Tests that others had changed

- `TestAReplayUnderAnInventedRootIsAnOffence` had failed because a replay under a true root now convicts whatever version the batch names, and a conviction ends the fine. The product was right. The test had been made to take either outcome in both cases, and now demands the right one in each.
- The ceilings of three known issues gave the same figure in eight runs each. The drills of crashes, of a stolen key and of a lost supervisor passed five times each on two busy cores.
- `starved` leaves a stale answer's age unjudged after any stall of 100 ms, a sync's included, where the old test excused it from 250 ms. It then skips and does not pass, but a busy machine judges that rule less often. I left it.

## Not tried

The reference size and rate; separate machines; a real reboot or systemd's runtime folder; a full runtime folder; liars under the outside checker; keeping a fork's other branch by hand.
A fork whose witnesses have all restarted from later checkpoints is still missed, as [old-disks.md](old-disks.md) says.
