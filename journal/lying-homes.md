# What the lies cost, and why

## The problem

`all-lies` had a p99 of 268 ms, where the aim is 200, and nobody had looked at which lies cost that. The guess in [attacking-lanes.md](attacking-lanes.md) was that a
switch waits once for a lying home. I printed the p99 of each second of a run on separate machines, ten seconds to a lie. The bursts and the changes of leader
were not the cause. Over half of the run was plateaus of 220 to 420 ms. They went on while nobody lied, once for over a minute, and most ended with the term.

Two faults made them together.

### A lane did not heal

A branch that lost was kept until the lane had grown past it ([review-of-lanes.md](review-of-lanes.md)), and batches that follow nothing were kept likewise. Most liars' lanes
collect both. Once they fill the owner's room the lane cannot grow, so they stay for the whole term, though the owner is honest and pardoned. Five of seven lies left such a lane in the simulator.

The review had given up tracing lost branches, because a made-up id can lead into the true one. But that twin differs only in its `End`. Nothing leads from a false *link* into a
true one, so tracing by count and link is sound, and the twin's test passes as it was. Strays are dropped after four heartbeats, and only if the voter has not acked them: it may be
the one honest holder of a batch that it has.

### A switch never left a home that dropped its reports

The docs said that a bad home costs the wait once, since the winner of the hedge becomes the favourite. But the winner is whoever gives the first *receipt*, and any home can give
one for a report that another carried. The bad home is the nearest, so it won every time.

| Option | Verdict |
|---|---|
| The switch drops its favourite after any hedge | Each switch still pays once. It reports every 2.5 s on average, so in a lie of 6 s that is still far over 1% of all reports. And a slow burst would move every switch to a far home. |
| Shorten the wait | It copies the reports of honest bursts, when cores are scarcest. |
| Say in the receipt which lane carried the report | Blocks do not record that. |
| **Let the other homes find out, and tell all the switches** | Chosen. They see hedges of reports that no lane has brought them, and the word "silent" already makes a switch send to its other homes at once. It needs no trust. |

I got the evidence wrong twice.

1. The first version took every message marked as a copy for a hedge. But a switch also sends copies at once, to its nearest home for one. Controllers called honest peers silent
   all through a run, which a log line that I added for the run showed and the latencies did not. A hedge now names the home that was waited for.
2. On a cluster with a sick host, honest homes really were that late, and naming them added copies to the strain. Hedges now count only while the load is under 1.25 times the promised rate and
   a quorum answers promptly.

## Results

Each row is one run of `all-lies` on seven 4-core machines, in ms. The runs were on different clusters, and the later builds have other work too, on the change of leader above all. All passed the checker.

| Build | Lies | p50 | p99 | Worst 5 s | |
|---|--:|--:|--:|--:|---|
| 6be6b53 | 30 | 60 | 289 | 415 | |
| c16bee8: both mends | 30 | 52 | 250 | 2,414 | The plateaus are gone. The stall was the budget's, after a pardon: see [one-budget.md](one-budget.md). |
| d8130d5 | 32 | 53 | 191 | 413 | |

The p99 meets the aim, by one run. The worst window misses its 300. These seconds were over that:

| Lie | p99 of that second | Cause |
|---|--:|---|
| `swamp` | 491 | Two windows of forgeries at once take every core. See below. |
| `echo`, in the burst | 436 | Not traced. It was 254 in the run before. Two lanes of repeats share the blocks with the burst, and are not charged, since an honest home's copies look the same. |
| `outrun` | 385 | Not traced. Two leaders fall in that second. It was 169 in the run before. |
| `rival` | 362 | Probably that its replica's batches are acked, so that they count as carried, and then lose to its rivals. Any liar can hide from the other homes in that way, and then costs the 120 ms. |

Two things that I did not do might close the first and the last. The library could judge only the first few refusals in a job, which would make a forgery 3 to 10 µs where it is 50. But that weakens
the guard against a fault that all controllers share ([signature-lanes.md](signature-lanes.md)). And a report could count as carried only once a cut names it, but then a slow leader would make every home look bad.

## Every pair

All pairs take 83 minutes, so they were played three ways.

| Where | What | Result |
|---|---|---|
| The simulator, at 7bc33c9 | All 465 pairs, for 2 s each at 500 reports a second. Its switches send to all homes at once, and computing is nearly free. | All pass. The worst p99 is 204 ms, for `mute` with `outrun`, and the next 156. |
| One busy machine, at 859f35d to d8130d5 | All 496 rounds of `all-pairs`, in 16 slices, with 600 switches and 800 updates a second | No violation. One slice failed, as told below. The slices' p99 was 149 to 795 ms, with up to four runnable threads for each core, so this says nothing of speed. |
| Separate machines, at 7bc33c9 | The first 28 rounds, as `all-pairs+seconds-280` | p50 55 ms, p99 237, and 370 in the worst 5 s. The checker passed it. |

So pairs miss both aims, and 468 of them have not been timed. In that run 15 of the 28 bursts had a p99 over 200 ms, and so did 13 of the seconds in which the lies began. Liars that are
shut out or withhold their votes leave a bare quorum, which includes the far site, and I take that for the main cause. I did not trace it.

The slice that failed counted one update as lost. A link of the robbed switch was cut while that switch was waiting to boot again. The neighbour's link-down committed at once, so after its
boot the robbed switch had nothing left to say, but the ledger wants a link-down from each end. The final view was right. The cause turned out to be [another](audit.md#an-update-that-was-not-lost), and the ledger is mended.

The search for delays, with the new moves, found nothing past its bound in 58 seeds. Its longest wait was 301 ms.

Playing them found two faults in the lab, which single lies had hidden. A liar's clock took over three minutes to come back after `postdate`, so that a tour soon had three wrong clocks. And the checker dated a block by the first
controller that stored it, which is the postdating leader itself.
