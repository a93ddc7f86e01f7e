# The highest rate, with lanes

## The problem

With lanes, 4-core machines certified 28,000 reports a second whether they were offered 30,000 or 45,000. The target is 60,000. The profile was
flat, and no stage was over a fifth of it. Between the storm and 30,000 a second, each further report cost only about 23 µs. So about a core was going to things
that do not grow with the reports: 200 blocks and 1,700 batches a second, their packets, and 2,000 reads.

All runs are `figures` drills on separate machines, one run each, and the checker passed on each. Runs of one setting differ by about a tenth in rate and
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
GARBAGE

**4. The gate.** At 80,000 the gate held nothing, and its room stayed at the most. It closes when even the quickest report of an interval is slow, and there was always a copy that
committed through another home in a few milliseconds. Also, no single home used half of its room, though together they had half a second of work in the lanes. So the queue stood where
link-downs cannot overtake and every controller must hold it. Now copies are not timed, and in a surge a home shrinks from what it uses. Link-downs' p99 went from 2,133 to 1,446 ms.

I also had a link-down in a large report take its switch's held reports along. The gap was real, but a history showed later that under one report in a thousand is large, so it gained nothing here.

**5. One check for each report.** Copies were verified once for each lane. That is a small part of a copy's cost with AVX-512, so I had passed it over. Without AVX-512 it is most of it.
MEMO

## Where it stands

STANDS

## What did not help, or was not built

| Option | Result |
|---|---|
| Twice the room between collections (`GOGC=100`) | 40,500 a second against 41,900, at 50,000 offered. Two earlier runs had made it look like a gain. |
| Two verifying workers in place of four | p99 766 ms in 4 s at 40,000; nothing beyond the noise |
| A target of 200 ms at the gate in place of 125 | 36,800 against 36,400, before the gate worked at all |
OPTIONS
| Leaving a copy out of the lane if another lane has it | Not built. A liar's lane may carry it out of turn, so the worst delay would grow by a whole commit. |
| Sending a copy to the nearest home now and then in a surge | Not built. Switches that change their favourite in the first second stay there, so one home had 14,500 reports a second and another 5,700. It would even that out. |

## Wrong guesses

- That the lanes' window or top rate was the limit. A lane carried 14,500 a second with room to spare.
- That a serial stage was. At 60,000, making blocks took a quarter to a half of the wall time.
- That the tail was the steady state's. After its first two seconds a run at 45,000 on the small machines kept up. The whole tail came from the step from idle to full load:
  routes were cold and cost twice as much, copies added half to the signatures, and the heap grew. A cluster with a twentieth to spare takes seconds to work that off.
