# A quicker failover

Its lingering is superseded by [where-a-burst-waits](where-a-burst-waits.md).

## The problem

With the leader and its successor crashing in a national burst, half of the burst was cut after 193 to 264 ms ([on separate machines](national-on-separate-machines.md)), and the aim for the whole wait is 350.

Figures marked (sim) are from `TestTwoControllersFailAtThePeak`: real agents, free CPU, one seed, and the p99 of the 5 s around a burst. They are at a fortieth of the national storm, or at a fifth where it says so.
**The small scale flatters a change of leader**, since the leader can enclose a small backlog and need not wait for its acks. I saw the second gain below only at a fifth.

## The hops

One way, the sites are 12.5, 22.5 and 30 ms apart. With c1 and c2 dead, a report paid for:

| Step | Before, ms | Now |
|---|--:|--:|
| The leader's last word reaches the far site | 22 | 22 |
| Silence | 75 | 38 |
| Complaints, and handovers | 43 | 43 |
| The ids of the batches that are put back, and their acks, beyond that | 40 | 0 |
| The cut, prepare votes, commit votes, and word of the disks | 112 | 112 |

The opening and the backlog's cuts already left together, and voters already verified during the gap.

## What each change gained

| p99, ms (sim) | c1 c2 | c1 c6 | c3 c4 | dc1 of nine | Reference, c1 c2 | Reference, c3 c4 |
|---|--:|--:|--:|--:|--:|--:|
| Before | 275 | 286 | 308 | 330 | 166 | 175 |
| Half the silence, and any row of leaders skipped | 233 | 279 | 263 | 275 | 127 | 149 |
| The same, at a fifth | 284 | 284 | 283 | 301 | 128 | 175 |
| And resuming from the lock (dropped) | 240 | 271 | 253 | 273 | 129 | 133 |
| Or lingering (kept) | 243 | 265 | 256 | 259 | 130 | 133 |

**Silence.** A lone leader that stalls for 65 ms is meant to keep its term, so its 75 ms stay. Two hosts seldom stall at one moment while five run on, so they get half. That needs every controller to be heard
every 15 ms, which under load it is anyway. An idle one fills in with its `Stored` message. Standbys go by the same rule, which took two dead followers from 103 ms to 66 on the reference.
The odd result is that one dead leader is noticed later than two.

**The guess was never made.** Voters renumber the old batches themselves only if nothing has become final for a round trip. At these distances the last certificates arrive just as the term ends, so the test always failed.

| Design | Verdict |
|---|---|
| Owners and voters start from the lock, which all have by then | Built ("Resume the lanes from the lock"). If the opening leaves that lock out, the lane's later batches are named before the locked ones. No report is lost, but the checker's rule `lane` forbids it, and the simulator found a case. |
| The lanes start from a position that hashes the opening's lock | No wrong guess could win. It changes the stored cut, and costs a hop whenever the leader's lock is the higher. Not built. |
| **Stay in the old term until the lock is final, and send the certificate with the term's end** | Kept. It costs a few ms. It applies only to a leader that fell with another, so a liar can add at most about what that rule took off. |

I first lingered until every admitted cut was final. On real processes a crash also loses what is on its way, so the leader's neighbour held cuts that nobody else would admit, and sat out its whole round trip.

The simulator's crash `vanish` now loses those too, and showed two more fetches on the way of the whole backlog. One was for a dead owner's batch that three voters had resumed (163 ms against 142, on the reference).
The other was for a locked block that had come just after its term ended, and been dropped (286 against 250).

**A restart cost 25 ms in a burst** (132 against 108, dc3 of nine). Peers heard the new process and still believed its old life's "voting". Its first probe now clears that.

## Not built

| Idea | Gain | Why not |
|---|--:|---|
| A handover with the complaint | 20 ms | It cannot be taken back, and false complaints are common in a boot. Revocable ones came out as terms within terms. |
| Far voters count the silence from when the leader spoke | up to 20 | With two liars complaining, three far voters would depose a leader after 25 ms. |
| The leader names a batch at three acks | 30 in every round with two down | With two of the three from liars, voters must fetch it first, and an honest leader misses its deadline. |

With two down, a quiet report pays six hops: batch, acks, cut, prepare, commit, disks. Each must reach all five, and the last is a promise. I found no wait between them.
The slowest reports are now the dead homes' own. With c1 and c6 dead, a standby in dc2 misses c6 after 68 ms, and its receipt has 30 more to go.

## Giving way

A far leader used to resign after two seconds. Its successor was in the same site, so that took two changes, at any moment, and beside a liar it never happened.
Now a far controller says so in its pongs, and is skipped when a term ends anyway. With c5 and c6 crashed that gave 268 ms in place of 328, and 163 in place of 230 while they were away (sim; the first includes the shorter silence).

Voters could judge distance from the claims themselves. But liars could then split them, and three honest complaints about a term let liars end it whenever they like.
For the same reason a controller that misses more peers than may fail complains of no later term. What is lost: a far controller that does lead, such as the first of the roster, stays.

## Honest leaders in a boot

With 12,000 switches booting on 14 cores, two leaders fell, both to the ordinary deadline. So did two in a national boot on separate machines, before any of this. The logs showed three causes:

- Complaints of different hiccups added up over their life of a second. It is now four heartbeats.
- A leader joined three complainers, and the rest then saw a resignation. It now joins only as the fifth.
- T followed a quorum's answers over half a second, which hides the slowest two hosts. Now that all speak every 15 ms, a stall can be measured. T is at least three times the longest that f+1 peers have each had in three seconds.
  The last half second does not count, or a burst would slow the failover in it.

These three were not timed apart. Together they left two complaints of over thirty, and no change of leader, in one boot each.
My first version let that allowance reach the promise. Faults then passed for stalls, and 3 of 300 random schedules broke the promise. It now ends at 200 ms, and a longer silence does not count.

## Real processes

Each figure is one run of 28 s with three bursts, with the controllers and the switches on 14 cores of a machine whose other cores were busy. The runs of a row are mostly of successive builds.
"National" has its round trips, with 15,000 switches and 4,000 updates a second. No run broke a rule.

| Drill | p99, ms | Worst 5 s |
|---|---|---|
| Reference, the leader and the next crash | 230, 166, 417, 178, 175 | 239, 176, 509, 248, 180 |
| National, the same | 293, 301, 269, 267 | 303, 306, 275, 279 |
| National, two of different sites cut off, paused, crashed | 298 | 312 |
| National, c1 and c2 `slow`, then also `forge`, `replay`, `dark` and `mute` | 228 | 235 |
| National, nine controllers, each site crashes | 1,701, 334, 276, 280 | 1,708, 365, 282, 293 |

**The reference misses its 140 ms.** Its bursts are cut at 90 to 105 ms, and the simulated switches ran 30 to 43 ms late. In the run of 417 one round of votes took 130 ms, which I did not trace.
One of the four reference boots after the change above still lost a leader, which was about 200 ms late.

The 1,701 was [a bug](bugs/dead-site-holds-named-batch.md). In the next run the new term's first block took 157 ms to prepare. A round trip of 60 ms counts as a lag of one heartbeat, and nobody fetched from such a peer
for two more. They now ask at once (296 ms against 257 in the simulator, on one seed of three).

In the simulator, every pair under the first leader and five under later ones, crashed, paused or cut off, gave at most 273 ms. Crashed on the reference, they gave at most 148.

## As built

These are the details and figures of the design as it stood at 47547c68.

### Replacing the leader

Each voter times the leader with one clock. It starts when a batch falls due, or two heartbeats after the last confirmed cut, and
stops when a confirmed cut names that batch. The deadline is

    T = 2R + 2·tick + interval + 16 ms

R is the plan's `--round-trip`, and must cover the round trip between any two controllers. By default it is a twentieth of the promise, or
25 ms. No amount of work excuses the leader, and a voter only leaves out the time for which it was itself not running.
T allows for four hops, and some leaders need fewer. Every controller says something to all at least every 15 ms, and distance leaves no gaps in that.

A slow network or starved hosts can break R. So each voter pings its peers at every heartbeat, and T is at least twice the
longest that a quorum took to answer one of the last ten, up to the promise. The shorter times grow with it. Liars cannot lengthen that, because the honest controllers are a quorum without them.
A voter drops this allowance when the leader and one more peer are silent and three others complain, since its complaint is then needed.
Hosts that are short of CPU stall by turns. So the default's T grows to three times the longest stall that four peers have each had in the last 3 s, up to 200 ms.
A leader has none of that until its term is as old, so a report waits it out only once.
`cairnctl status` warns when the round trips are usually too long for R, which should then be raised.

It logs the reason, and goes on voting. One that is rejoining complains only of its own term. A complaint lapses after four heartbeats unless it is repeated. Five complaints end the term,
which PBFT calls a view change. If the leader fell with another, a voter first waits for its last locked block to become final, until R after its own complaint.

Leaders take turns in the roster's order. A controller also complains at once about each next term whose leader is silent, lying, not voting or [far](changing-leader.md#a-leader-near-a-quorum). So any row of dead
leaders, such as a whole site, costs one deadline. These reasons to skip a leader lapse after n terms without a certificate.

Each controller then sends the new leader its highest lock, in a signed *handover*. The lanes start empty in the new term, and each home puts back
the batches that are not final. Only their ids travel, since the others still hold and have verified them. So a change of leader loses nothing.
Once all can have the old term's last certificate, the others work out the ids themselves. The new leader then has the acks
as soon as it has the handovers, and the batches that a dead home had already spread to a live quorum commit too.
Locked blocks keep their place, and each lane and each switch keeps its order. Batches of different lanes that were not yet in a locked
block may be interleaved differently.

T doubles after f+1 short terms in a row, in case it is too short for an honest leader. Faults can move from one leader to the next, so it doubles further only if
none of those terms made a certificate. A term in which fewer than a quorum voted does not count. The plain T applies again as soon as a leader has kept it for 500 ms; while
a leader uses the longer one, that halves every ten seconds.

When the first two leaders stop together, the wire lets each step end this many ms later, at the last controller:

| Step | Round trips of 10, 20, 25 | Of 25, 45, 60 |
|---|--:|--:|
| The five complain, and standbys take up the reports of the two. | 48 | 60 |
| The complaints and the last commit votes arrive. The new term begins. | 60 | 90 |
| The handovers and acks arrive. The leader signs its opening, and the cuts of all that waits. | 65 | 103 |
| The cuts, the prepare votes and the commit votes arrive. | 100 | 185 |
| Word arrives that the certificates are on disk. | 113 | 215 |
