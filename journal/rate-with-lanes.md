# The highest rate, with lanes

## The problem

With lanes, 4-core machines certified 28,000 reports a second whether they were offered 30,000 or 45,000. The target is 60,000. The profile was
flat, and no stage was over a fifth of it. Between the storm and 30,000 a second, each further report cost only about 23 µs. So about a core was going to things
that do not grow with the reports: 200 blocks and 1,700 batches a second, their packets, and 2,000 reads.

All runs are `figures` drills on separate machines, one run each, and the checker found no violation in any. Runs of one setting differ by about a tenth in rate and
a half in p99, so only large differences mean anything. There were two kinds of machine:

- **Small**, with 4 cores. The tunnel that carries their packets took 0.9 of a core, and the host stole 0.4 to 1.0. The controller got 2.0.
- **Large**, with 8 cores, and the controller pinned to four of them. That is closer to the reference set-up.

A build that was never committed logged, several times a second, how long each stage took, how many reports and copies came, and the gate's room.
That found every cause below. The profiles found none.

## What changed

| Change | Small machines | Reports certified a second | p50 / p99, ms | µs a report |
|---|---|---|---|---|
| None | 30,000 offered for 10 s | 27,900 | 215 / 697 | 69 |
| None | 45,000 for 10 s | 28,100 | 634 / 1,590 | 75 |
| 1. Fewer batches and blocks in a surge | 40,000 for 10 s | 36,400 | 188 / 896 | 57 |
| 2. The surge is told from verified reports; 3. less garbage | 40,000 for 8 s | 36,700 | 167 / 615 | 52 |
| The same | 80,000 for 8 s | 29,700 | 867 / 2,381 | 73 |
| 4. The queue stays at the gate | 80,000 for 10 s | 37,800 | 636 / 1,730 | 58 |
| The same | 40,000 for 30 s | 38,900 | 129 / 533 | 51 |

At 80,000 every update was still certified, about two to a report. No run had a failed read or a change of leader.

**1. Surges.** Far past the promised rate, the tick and the interval are tripled, and the leader's deadline is doubled. That leaves 65 blocks a second. It also makes
the 64 blocks that a slow controller may fall behind, before it stops voting and catches up, a second in place of a third of one. A longer interval at all
times would add about 15 ms to the storm's median, which is already over its target. An interval that follows the depth of the pipeline needs no detector, but a burst would
set it off, and so could liars.

**2. Seeing a surge.** My first detector counted committed reports, as the gateway did for its word "crowded". But a cluster in the wrong gear commits hardly more than the
bucket leaks, so it took 1.1 s to notice 40,000 a second. Meanwhile switches copied late reports to more homes, and controllers parsed nearly twice what was offered.
Verified reports show it in 0.2 to 0.5 s. The old count also had a fault: two liars with a stolen key could fill it, and so stretch every switch's wait for its favourite
to 400 ms. Now a report counts once, and a switch at most 100 times a second.

A controller that was catching up verified nothing, and so announced the surge's end. Its switches went back to copying after 120 ms, and sent it 15,000 copies a second, which
kept it behind. Its bucket now stands still meanwhile.

**3. Garbage.** Each final block was encoded three times, for peers, for mirrors and for the disk, and each entry of a peer's batch was copied out of its frame.
Mending both took a report from about 2,500 bytes to 1,600, together with the fewer messages of a surge. The gain in CPU was too small to see by itself.

**4. The gate.** At 80,000 the gate held nothing, and its room stayed at the most. It closes when even the quickest report of an interval is slow, and there was always a copy that
committed through another home in a few milliseconds. Also, no single home used half of its room, though together they had half a second of work in the lanes. So the queue stood where
link-downs cannot overtake and every controller must hold it. Now copies are not timed, and in a surge a home shrinks from what it uses. Link-downs' p99 went from 2,133 to 1,446 ms.

I also had a link-down in a large report take its switch's held reports along. The gap was real, but a history showed later that under one report in a thousand is large, so it gained nothing here.

**5. One check for each report.** Copies were verified once for each lane. That is a small part of a copy's cost with AVX-512, so I had passed it over. Without AVX-512 it is most of it.
With three such controllers and two mute ones, the storm's p99 was 304 ms against 318, one run each, so that drill showed no gain. A test shows that the work is saved.

**6. Catching up for ever.** On the large machines, three runs at 60,000 gave a p99 of 415 (8 s), 884 and 1,551 ms. In the last, one controller fell 64 blocks behind and then spent 19 s
catching up, with a core to spare. Each run of blocks took it over 150 ms, which counted as being stuck, and that moved its target to the newest certificate. Now its target stays
for a second while it is within reach.

**7. The limit while somebody is behind.** For those 19 s the other six certified about 35,000 a second, because a controller that says it is behind holds each lane to the promised rate.
That rule keeps two lying lanes from outrunning slow honest voters, so it could not just go. Now the limit is a third of the counted load, if that is more. Up to 15,000 a second
nothing changes, and above it liars can add a smaller share than they can in a storm. Changes 6 and 7 were measured only together.

## Where it stands

| Machines | Drill | Reports certified a second | p50 / p99, ms | Link-downs' p99 | µs a report | Cores |
|---|---|---|---|---|---|---|
| Large | `rate-60k+cores-4`, twice | 58,600; 58,300 | 99 / 487; 98 / 495 | 457; 468 | 49; 47 | 2.9; 2.8 |
| Large | `overload-120k+cores-4` | 63,900, and 44,900 in the worst second | 366 / 2,282 | 1,998 | 50 | 3.2 |
| Small | `rate-40k` | 38,800 | 126 / 549 | 514 | 51 | 2.0 |
| Small | `overload-80k` | 33,800 | 749 / 2,082 | 1,785 | 63 | 2.1 |

The large machines ran changes 6 and 7 just before they were committed, and the small ones 1de60ad. CPU is the busiest controller's. The first row has 1.02 and 1.03 updates a report. None of
these runs lost an update, failed a read or changed its leader. The second is only a rough figure: the checker found no violation, but `figures` refused the run because the
clocks were 16 ms apart, and the simulated switches were themselves 172 ms late at p99.

| Stage | µs a report | Floor | Target |
|---|---|---|---|
| Switches' signatures | 5.2 | 1.5 | 4 |
| Applying and Merkle hashing, 9.7, and releasing old nodes, 1.8 | 11.5 | 3-4 | 5 |
| Switches' sockets, TLS and receipts | 5.3 | 3.7 | 6 |
| Parsing, 1.5, and the loop: home, lanes, blocks, consensus | 5.6 | 0.8 | 2.7 |
| Peers' sockets, and controllers' signatures | 3.6 | 0.6 | 2 |
| Log and checkpoints | 1.9 | 0.5 | 1 |
| Collecting garbage | 2.4 | 0 | 1 |
| Scheduler and the rest | 1.6 | 0.5 | 2 |
| **The write path** | **37.1** | **about 12** | **25** |
| 2,000 reads a second, 4.2, and upkeep of routes, 1.5 | 5.7 | | |
| The lab's recorder | 0.8 | | |
| **All** | **43.7** | | |

That is the mean of the seven controllers' profiles in `figures --profile --load 0 cairn-lab rate-40k`, on the small machines at 78e5202, with each sample put under the first stage that
its stack shows. The kernel counted 51 µs for the busiest controller, whose profile has 48.5. A report allocated about 1,600 bytes, reads included.

So 60,000 a second holds on four real cores, with no margin: the first four seconds have a p99 of up to 1.7 s, and the rest 130 to 400 ms. These targets are missed:

- **25 µs a report.** Applying waits for memory, and is twice its target. The rest is spread thin.
- **500 bytes a report.** The frame that brings a report, its parsed form and its kept block come to over 700 already. Less would take pools whose entries outlive several stages.
- **Link-downs within 500 ms in overload.** Nearly half of the reports then hold a link-down, and each takes its switch's earlier reports along, so there is little to overtake. Such a report took
  600 to 800 ms at p99, and a switch's next link-down waits for it.
- **90% of the highest rate in overload,** on the small machines: two runs gave 97% and 87%. Merged reports cost more each. Every update was certified.

With all 8 cores and 80,000 a second for 8 s, before changes 6 and 7, the cluster certified 67,700 a second with a p99 of 1,229 ms, and 195 reads failed. An earlier run at 120,000
failed 9. The switches' machines, where the readers run too, were overloaded in both. I did not find out whether that was the cause.

## What did not help, or was not built

| Option | Result |
|---|---|
| Twice the room between collections (`GOGC=100`) | 40,500 a second against 41,900, at 50,000 offered. Two earlier runs had made it look like a gain. |
| Two verifying workers in place of four | p99 766 ms in 4 s at 40,000; nothing beyond the noise |
| A target of 200 ms at the gate in place of 125 | 36,800 against 36,400, before the gate worked at all |
| A target of 175 ms, once it did | p99 822 and 813 ms against 885, in 6 s at 45,000; nothing beyond the noise. Both counted a change of leader. In the one whose logs I read, it came as the drill shut down. |
| Not doubling the deadline in a surge | One run at 80,000 kept its leader all the same, since the deadline also follows the measured round trips. So the doubling is a margin, not a proven need. |
| Leaving a copy out of the lane if another lane has it | Not built. A liar's lane may carry it out of turn, so the worst delay would grow by a whole commit. |
| Sending a copy to the nearest home now and then in a surge | Not built. Switches that change their favourite in the first second stay there, so one home had 14,500 reports a second and another 5,700. It would even that out. |

## Wrong guesses

- That the lanes' window or top rate was the limit. A lane carried 14,500 a second with room to spare.
- That a serial stage was. At 60,000, making blocks took a quarter to a half of the wall time.
- That the tail was the steady state's. After its first two seconds a run at 45,000 on the small machines kept up. The whole tail came from the step from idle to full load:
  routes were cold and cost twice as much, copies added half to the signatures, and the heap grew. A cluster with a twentieth to spare takes seconds to work that off.

## As built

These are the details and figures of the design as it stood at 47547c68.

### Surges

Every batch, ack and block has a fixed cost in packets, signatures and syncs. At the promised rate that buys a short wait. Far above it, the same
cores are better spent on reports. So each controller counts the reports that it verifies, against the promised rate or 5,000 a second, whichever is more. A long
report counts for as many typical ones as its work would pay for, so the boot of a network counts too. A controller is in a
*surge* once they have come at over twice that rate, and the excess adds up to 1.5 s of it. A storm's burst of 4,000 reports is about half of that, so it is no surge, and faults that are aimed at one meet the usual deadline. The surge ends within 2 s of
the count's return to the promised rate, and so only after its backlog has been verified. The controller logs both changes.

In a surge the tick and the interval are three times as long, which by its formula makes T 93 ms. No latency is promised then, and [the worst delay](../docs/reference/protocol.md#the-worst-delay) does not hold. Liars cannot bring a surge
about: a report counts once however many lanes carry it, and a switch counts at most 100 times a second, whatever a stolen key signs.

The same count sets the [limit](../docs/reference/limits.md#consensus) on each lane while a controller is behind, so that one slow controller does not hold the others to the promised rate. It then stays
behind, and standbys carry its switches' reports. Up to three times the promised rate this changes nothing, and above it two lying lanes can add at most two thirds to the load.
