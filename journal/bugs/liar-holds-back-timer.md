# liar-holds-back-timer

**Found by** the tester of the transport (a model), by listing each place where an unproved word of a controller moves the switch's timer or its carrier. All five were shown on the fake clock, with one liar. The lab has no lie for the first four.

| The liar | Before | Cause | Fix |
|---|---|---|---|
| Drops a table's bulk, and grants 4,097 bytes every 50 ms | A link-down waited 96 s, until the stream was given up as stuck | Each grant of the lender stopped the timer. Bulk has no standby, and reports commit in order. | A grant stops the timer only if no receipt is owed. |
| Lets one bulk report commit every 200 ms | A link-down waited 3.0 s | Each receipt began a whole new wait for all that followed. | A link-down, or a small report with no bulk before it, is timed from when it was sent. |
| Drops bulk, and is first with the receipt of each retry, as `censor` is | 512 flows every 1.75 s | Whoever gave the receipt was taken to have carried the report, and to hold the rest. | That is believed every second time only. Otherwise the table stays with the new carrier, which also becomes its lender. |
| Says that the carrier has dropped a report, and then withholds receipts | 69 of 300 reports waited out the timer | The word counted whenever the last commit had taken over 60 ms, and a failure was not remembered. | It is ignored for 30 s from a controller that has let the timer run out. |
| Shows reports in a lane that never commits, while commits take 175 ms | A change waited 552 ms | [worst-delay-over-promise](worst-delay-over-promise.md) again: a change waited out one report's timer, and then its own. | After one retry whose receipt comes from the first carrier, what is signed at that moment has two carriers. |

The first, second and last are now within 500 ms. The table of 50,000 flows is saved within 5 s, and at most 5 of the 300 reports wait.

**Tests.** Those of internal/switches/reporter/cunning_test.go. `TestASlowClusterGetsFewCopies` bounds the cost.

**What is left.** A lender that grants little, and serves each report just before the timer runs out, still slows a table. A liar that shows small reports, lets them lapse and is first with the
receipts keeps its place, so most of them wait 240 ms. Nothing that a switch sees tells that from a slow cluster. To move on in both cases would send switches to far carriers at each slow spell, so I did not.

## Two such homes

A drill then had c1 and c4 tell `creep` and `rival`, with 1% of the datagrams lost. The p99 of those 5 s was 637 ms, although neither led. A switch with both as its nearest homes waited out the timer twice, since its honest home saw each report in a lane.

A standby now takes up a report that comes to it a second time, and what follows within half the promise. That comes out of its small room for reports that no lane shows. To have all homes carry each retry would have been simpler, but would
triple a whole slow burst. In four seeds of the simulator, at the national round trips, the longest wait fell from 600 to 452 ms, and a report was submitted 1.49 times where it had been 1.41.
The tests are `TestAStandbyTakesUpARetryButNotAWholeSlowBurstOfThem` in internal/controller/delivery, and a trial of `TestDelivery` in lab/sim.
In one drill each on cores of their own, with c1 leading and no loss, the p99 was 710 ms without this, 354 with it, and 265 with the sessions of 8e4a8c52. The longest waits were 1,216, 612 and 369 ms.
The copies took a simulated cluster with very slow disks down to 732 reports a second, under its test's 750. So a standby whose own reports are slow takes up no retry, which gave 771. The drill was played before that rule.
