# Blocks that follow the load

## The problem

A controller took a whole core at 800 reports a second, since it made 200 blocks a second whatever was in them. The targets were 0.4 core there, and 0.8 in the reference storm with a median of 32 ms. **All three are missed.**

## What each lever gives

Drills of 5 s on the `tenth` preset with no bursts, round trips of 10, 20 and 25 ms, and 2,000 route questions a second. Two ran at once on a 32-core AMD EPYC machine, which disturbs the latencies.
The settings came from the environment, by the patch that 1dcfc3af keeps. It was timed on 63ae449d. Cells are three runs: the controllers' mean cores, and the median in ms.

| 5,000 a second | Cores | Median |
|---|---|---|
| As it was: cuts 4.9 ms apart, batches 2.1 | 1.33, 1.33, 1.34 | 39, 46, 44 |
| The stored certificate waits up to 4 ms for a vote's sync and packet | 1.17, 1.26, 1.25 | 44, 46, 46 |
| Batches 4.5 | 1.21, 1.22, 1.30 | 44, 46, 44 |
| Cuts 9 | 1.11, 1.14, 1.18 | 41, 47, 46 |
| Cuts 9, batches 4.5 | 1.01, 1.13, 1.12 | 47, 44, 46 |
| The same, and a report wakes the loop after 3 ms, not 0.5 | 1.02, 1.09, 1.13 | 46, 45, 46 |
| Cuts 14, batches 7 | 0.85, 0.91, 0.86 | 50, 51, 52 |

| 800 a second | Cores | Median |
|---|---|---|
| As it was | 1.06, 0.97, 0.96 | 34, 36, 35 |
| Cuts 14, batches 7 | 0.70, 0.74, 0.72 | 44, 45, 45 |
| Cuts 25, batches 12 | 0.60, 0.63, 0.59 | 52, 53, 51 |

- **Riding on the next vote lost.** It saves a third of the syncs and packets, and no signature. A longer interval saves all three, for about the same delay. Once blocks are further apart the ride would also wait longer.
- **0.4 core is out of this lever's reach.** At 40 blocks a second 0.6 is left. `perf` at cuts of 9 ms showed a flat rest: the loop 26%, the scheduler and its monitor 20%, checking and applying 12%, datagrams 8%, reads 7%, reading peers 7%.

## What the first design broke

It waited for 48 reports, up to 20 ms, and for a sixth of R at long distances. In the full reference storm that gave 1.02 cores against 1.40, and a median of 43.2 ms against 36.7: one undisturbed pair of three, as the host stole time in the others.
I had expected half the added wait at the median, and it was all of it, as [block-cost.md](block-cost.md) had found. So the next waited for 32.

I had also thought that the wait could hide inside the leader's deadline. The simulator's fault tests showed that it cannot.

| Variant | Blocks a second at 800; 5,000 | What failed |
|---|---|---|
| Acks wait longer too; a due batch waits an interval | 64; 162 | Batches fall due later, so two stalling leaders cost 468 ms, not 438, and a censored report took 509. |
| Acks as before; a due batch waits an interval | 89; 165 | Batches ripen while the leader waits, so a leader that paused for 60 ms was deposed. It had survived 63. |
| The leader cuts as soon as a batch is due | 160; 202 | Nothing, and it gains almost nothing. |
| The leader's time starts no sooner than a cadence after its last cut | about 67; 138 | The same pause, and a dead leader across 60 ms was replaced after 134 ms, not 127. |
| **The leader's time for a short batch is longer by the cadence less the interval** | about 67; 138 | |

So the wait has to be paid for in the time to notice a failed leader: 10 ms on a quiet day, and 2 in the storm. Across long distances the promise has no such time to spare, so there the cadence stays the interval.
That gives up what it would save in the national storm, which was 147 blocks a second against 205 in the simulator.

## What it gains

Drills of 4 s as above, but alone on 14 Xeon cores, with 9068f78d and c443ecc0 in turn. The latter waited for 32 reports.

| | Cores before | After | Median before, ms | After |
|---|---|---|---|---|
| 800 a second | 0.72, 0.66, 0.68 | 0.54, 0.54, 0.53 | 37.8, 35.7, 37.0 | 39.5, 36.9, 38.7 |
| 5,000 a second | 0.89, 0.90, 0.94 | 0.87, 0.89, 0.88 | 38.8, 40.3, 39.0 | 39.6, 41.5, 41.3 |

In the storm, a thirtieth of a core is not worth 1.5 ms. So a block waits for 24 reports, which leaves the storm as it was, and 800 a second as measured here.

## As built

These are the details and figures of the design as it stood at 47547c68.

### The cadence

A block's votes and syncs cost more than a few reports do. So under about 5,000 reports a second, the leader leaves the time that 24 take to come, up to 15 ms. Homes then space their batches by up to two ticks.
Each voter works the cadence out from its own [count of the load](../docs/reference/protocol.md#the-leaders-deadline), and adds what it exceeds the interval by to the time for a short batch.
Nothing waits for it after an empty cut, in a burst, or where R is over its default.
