# Failover with the path in the packet

## The problem

A cut or a dead switch may lose 50 ms, with no controller. The old pipeline met that on Open vSwitch 3.1.0. The bridge study saw it lose 91 to 1,513 ms on 3.5.0.

## No groups

The prototype had two groups for each neighbour. Groups are a second thing to reconcile, no monitor reports them, and deleting one deletes the flows that name it.
The action `bundle_load` picks the first live port of a list, by the same test of carrier and BFD, inside a flow. Parallel links get one such flow for each value of the entropy, each with its own order.

If no link is live and no backup takes the packet, it is sent on the first link anyway. A bridge that stalls loses all its BFD sessions at once, though its links work.

## The cause on 3.5.0

A bridge forwards by its cache, and after a failure one thread goes over every entry. The packets of an entry that it has not reached are lost. So the loss grows with the entries, on both releases.
The old agent hid that on 3.1.0, where it empties the cache for another defect's sake. It did not on 3.5.0. To check that, I forced it to, with `cairn-lab ovs failover`, and four cuts a cell:

| The old pipeline on 3.5.0, ms lost | The carrier goes | A silent cut |
|---|---|---|
| As it is | 55 to 112 | 77 to 103 |
| With the sweep forced | 0 to 7 | 51 to 70, and once 294 |

I did not see the study's 1,513 ms. The pass is repeated every 500 ms, so that may be entries which three passes missed.

## Figures

From `go test ./lab/ovs/trial -run LossAtAFailure -cuts N`: 5,000 services, 5,000 packets a second, six switches in user space on three cores of a busy AMD EPYC machine.
Each is the time from the first lost packet to the last, in ms. No return of a link lost a packet.

| Failure | Entries where it is mended | 3.1.0 | With a purge | 3.5.0 | With a purge |
|---|--:|---|---|---|---|
| A cut in transit | 8 | 3, 9 | 4, 4 | 0 to 4 | 4 to 10 |
| A dead switch in transit | 8 | 2, 6 | 0, 2 | 3 to 8 | 0 to 5 |
| A frozen switch in transit, by BFD | 9 | 35, 39 | 38, 40 | 34 to 42 | 32 to 37 |
| A cut, and a backup with a wrapper | 8, then 5,000 | 3, 106 | 2, 12 | 9 to 112 | 0 to 20 |
| A dead switch just after the ingress | 5,001 | 75, 81 | 8, 23 | 84 to 143 | 5 to 19 |

There were two failures a cell on 3.1.0, and four on 3.5.0. The long backup is slow when the cut comes again while the 5,000 entries of the last one are still there.

**In transit the target is met with no agent.** Where services start, and so also at a waypoint, it takes the agent.

**A purge is not enough on 3.5.0.** There it first waits for the pass to end, and the thread that waits is the one that forwards. Packets were held for 72 to 117 ms, which only the lab's deep queues survive.
`dpctl/del-flows` does not wait. With that at once, and the purge 200 ms later, the last row lost 5 to 21 ms on 3.5.0, and held no packet longer than 21. So that is what an agent should ask for, on every release.
On 3.1.0 the same lost 7 to 24 ms.

## What is missed

**A frozen switch just after an ingress.** BFD's 40 ms and the emptying add up. With `del-flows` that lost 39 to 58 ms on 3.1.0 and 38 to 52 on 3.5.0, so 5 of 16 failures were over the target.
Part of that is the start of `ovs-appctl`, which an agent does not need. With no agent it lost 197 to 283 ms on 3.1.0.

**A BFD session that has just returned is slow.** My first runs of that case lost up to 562 ms. Listing the 5,000 cache entries between failures stalled the bridge, and its sessions fell. They were back within a second or so, but
then took 340 to 460 ms to notice the freeze. The measurement now lists them last. Any false alarm opens the same gap.

**Not measured:** the kernel's datapath, since times under emulation mean nothing, and a waypoint.

## With the real agent

`TestLossAtAFailure` is gone. `cairn-lab ovs failover --cuts 2` has real agents, 5,000 services, 20,000 packets a second and no quorum. These are from one run on each release, at f451cd49, on five cores of an AMD EPYC
machine whose load average was 150 to 260. Each cell has four failures, in ms from the first lost packet to the last. A packet that took over 300 ms counts as lost.

| Failure | In transit, 3.1.0 | 3.5.0 | Just after the ingress, 3.1.0 | 3.5.0 |
|---|---|---|---|---|
| A link goes dark | 2 to 3 | 0 to 5 | 1 to 38 | 30 to 42 |
| A link fails one way | 35 to 50 | 39 to 49 | 37 to 45 | 43 to 49, and **257** |
| A switch goes dark | 1 to 4 | 1 to 4 | 36 to 47 | 0 to 42, and **192** |
| A switch freezes | 29 to 36 | 37 to 39, and **331** | 40 to 46, and **1,211** | 34 to 41 |

So 60 of 64 were within 50 ms. The 331 lost only 38 ms worth of packets, with a few much later. In the 257 and the 1,211 other packets took the whole 300 ms, so a bridge was behind. I traced none of the four.

The ingress's link has the same index at both ends, so Linux may tell of its carrier late. BFD probably found most of those dark failures.

**Packets that arrive can be late.** The slowest often took 50 to 250 ms, which only the lab's deep queues survive. Some of that is the machine. Some may be the 200 ms between `del-flows` and the purge, in which no packet is cached.

A frozen switch lost up to 16 ms at its return, and once 75. One other return in 48 lost packets, for 2 ms.

## The misses after the ingress

On an idle machine, `cairn-lab ovs failover --cuts 2` at 3de508a9 on 3.1.0 gave 27 of 32 within 50 ms. The misses were 50.5, 53.4, 54.7, 59.2 and 391.6, all just after the ingress. So load was not the whole cause.

| Cause | How I knew | Change |
|---|---|---|
| BFD used up the 50 ms. A cut in one direction takes four intervals at the far end, and up to one more until that says so. The ingress then needs 3 to 10 ms to empty its cache. | The source, and eight such cuts at 35 to 52 ms | The interval is 8 ms. Six such cuts then lost 30 to 37. |
| After one sweep of 40 ms or more, the agent no longer emptied the cache at a failover. On busy cores, sweeps took 20 to 90. The packets then waited for the bridge's own pass, or for the gate to shut at about 400 ms. | Reading, and the sweeps' times. I did not trace the 391.6 itself. | It always does, unless the cache was emptied in the last 25 ms. |
| Sweeps fed each other. One stalls the bridge, which raises a false alarm. That was swept for four times: at the fall, for the flow that stands in, at the return, and for that flow's removal. Each makes the ingress translate 5,000 packets anew, at about the rate at which they come. | A log of the flushes. The drill now counts the lost packets that were only late, and in the long outages that was often over half. | Only the loss of a link is swept for. The purge follows the bridge's pass, and serves for any change that is waiting. |

I compared the two once, side by side on seven cores each of a machine with a load of 60, whose idle bridges raised alarms too. Each cell has eight failures. The changes were not timed apart.

| Losses over 50 ms | Before | After |
|---|---|---|
| 3.1.0, in transit | 52, 1,504, 1,509 | none |
| 3.1.0, after the ingress | 146, 370, 1,488, 1,513 | 402, of which 33 ms worth of packets |
| 3.5.0, in transit | 51, 1,429 | 117, 471, 497 |
| 3.5.0, after the ingress | none, and at most 48 | none, and at most 31 |

**The target is still missed.** In the run with 117, 471 and 497, five other failures in transit lost nothing, so the paths had probably moved while the drill was set up. The drill does not wait for BFD on those links.
My guess is the slow session of [above](#what-is-missed): for up to a second after it comes up it still has its slow timers, and no echo stands in for it. The echoes could go on for that second. That is not built.
A shorter interval makes false alarms, and so that second, more common. I did not count them.

Returns still made packets late by over 300 ms in three of 32, once for 17 s. Before, it was four of 32. On three cores of that machine the drill did not get past its set-up in four of five tries, two with each version.

| Not built | Why |
|---|---|
| Recirculate after the header, so that only eight entries name the link | The bridge's pass still takes the 5,000 in any order, and one entry can be deleted only by an id that takes a listing to find. |
| Delete the entries before the purge, which makes that quick | The flows' counters would lose up to half a second at each change. |
