# A burst that is sent again

The rules for copies and for backing off are superseded by [late-reports](late-reports.md).

## The problem

A national failover takes 230 to 400 ms, and a switch's timer 240. So most of a burst was sent again just as the new leader began, and the next carrier put it in a second lane, for all seven to check.

## A longer timer lost

The first wait grew by twice the farthest home's distance beyond 25 ms (ea2853ef). These are from `TestDelivery` at the national round trips, one seed.

| First wait, ms | Two crashes: sends, submissions for each report | Receipts withheld: p99, longest, ms |
|---|---|---|
| **240** | 4.31, 1.73 | 301, 301 |
| 280 | 3.59, 1.15 | 341, 341 |
| 300 | 3.00, 1.14 | 361, 483 |

280 ms looked right. But with a lying leader and a lying home together, a change then waited 545 ms, against 458. The promise has no room for it, so the timer stays.

## What was kept

**The new carrier owes the receipt, and holds the copy back**, if a lane has shown the report, one of those before it is still able, and over 100 of the controller's own reports are waiting too.
It submits the copy once that crowd has gone, or a report that came later has been saved, or a controller fails. With no crowd a copy costs nothing, so a liar that lets a report lapse gains no time then.
In `TestABurstThatIsRetriedInAChangeOfLeaderIsCopiedOnlyWhereItIsLeftBehind`, 500 copies become one. It has no figure of its own from a drill. The switches still send the datagrams.

At first copies were also held in a standing queue. `TestOverloadOfVerySlowDisksKeepsTheRate` then saved 730 reports a second, under its limit of 750. Three seeds of each variant:

| | Reports a second |
|---|---|
| No copy is held | 775, 780, 756 |
| Held in a standing queue too | 730, 804, 755 |
| The same, and dropped after 500 ms | 686, 896, 832 |
| **Not held in a standing queue** | 779, 788, 736 |

So the seeds differ more than the variants, and that test's limit lies within its noise. The last was kept because such a queue already has a rule for copies.

## Credit closed with two controllers down

On separate machines, 27 of 30 of the slowest updates had waited 300 to 1,100 ms unsigned, while the controllers used 2.8 of their 8 cores. Two down make a commit last 185 ms or more. The window's target went by the round trip
to the nearest quorum, and could be 137, so it took distance for a queue and closed to 450 reports. A switch that got no credit with a standby's receipt then asked its dead carrier, and lost 240 ms more.

The target is now at least five of the plan's round trips, the floor is half of the promised rate, and the switch also asks whoever withheld the credit (fb30081f). The crowd above was 900 until then, which such a second did not reach.
With 24,000 switches, 15,000 updates a second and two crashes, one pair of runs on 14 cores gave a p99 of 409 ms before and 360 after, and a longest wait of 719 and 508.
Letting any idle switch send one report was not built: 120,000 of those are three times a home's room.

A national load on a lossy network once never ended, and the switches did not back off meanwhile. One that cannot boot now sends an eighth as often after a minute. That load was not played again, and a booted switch still does not back off.

## Carriers that are stale or silent

- **A carrier that is cut off from its peers cost more than a dead one**: a p99 of 266 ms against 185, in the simulator's national burst. Its refusal took the switch's credit, so a second change waited for the first one's receipt.
  That credit now counts only after a retry, which gave 179.
- **In an outage a carrier stayed for eight retries even if it never answered.** Nobody then held the report as its carrier when the quorum came back. A switch now waits with one that answers.
  It showed no gain: the reference drained in 1.36 s before and 1.78 s after, in one run each on 14 disturbed cores, with dc1 cut off for 10 s. The second had one more change of leader. **The aim of 1 s is missed.**
- After a restart of all seven the timer still costs up to 0.8 s, or 2 s at the national size. A word to the saved contacts was not built.
