# Quiet crowds

This supersedes the rules for quiet in [late-reports](late-reports.md) and [back-offs](back-offs.md).
**Overloads no longer collapse in the simulator, and its backlogs drain two or three times as fast. The national drain on real machines did not improve, and misses its 3 s by far.**

## The problem

A national drill cut down to 40,000 switches, on 14 busy cores, had every message counted. Its load sent 2.0 million messages for 110,000 reports, and an outage of 6 s sent 1.5 million for about 85,000. Most were probes.

- Credit kept the controllers' queues short, so they asked for no quiet, and switches that waited for credit retried at the full rate.
- A stale controller asked for none either, and forgot a held report after 1 s.
- In an outage every switch tried all seven controllers, TLS and full datagrams. Each was also asked for a way by its neighbours, and signed a heartbeat for that.

## What was built

| Change | Why |
|---|---|
| Quiet is 1 ms for each switch that waits, also when stale or out of credit | At 250 µs the load still drew ten echoes a switch. |
| A quiet controller does unasked what a retry would have it do, and gives a standby's receipts once it is calm | The word need not be taken back, and standbys can be sent every report. |
| Across long distances the first retry comes after 340 ms, and standbys act at 250 unasked | A change of leader passes first: 3.0 sends a report with two crashes, from 3.5. |
| No quick report resets the measure of the queue | See below. |
| One copy for 32 reports goes ahead of the horizon | It takes up what a lane lets lapse. |
| A switch leaves a controller alone for twice its last slow echo | The word of quiet is itself in the queue. |
| Switches of a national network poll one home at a time, and a receipt stands for a probe | [It has a price](bugs/large-network-searches-late.md). Its gain was not timed apart. |
| A switch that is asked for a way probes before it signs a heartbeat | In the first seconds of that outage 10,000 reports a second were signed, and then under 5,000. |
| A stream that was given up makes the next wait longer | 61 handshakes in two minutes with controllers that never answer, from 202. |

**The main cause of the collapse was a wrong measure.** A controller judges by its own reports how long others may take. The one that read its messages last found its reports already copied and all but saved, so it seemed the quickest, and copied everyone's.
I had tuned the horizon twice before I printed the measure at each copy, and saw 0 to 50 ms in a queue of a second.

## Each step by itself

`TestLateReportsDoNotFeedAnOverload`, 8 to 12 seeds. Each row adds to those above. Receipts at the certificate came in with the fifth.

| | p99, ms | With two crashes | Runs that do not recover |
|---|---|---|---|
| Before (4 seeds) | 940–1,270 | 1,450–2,020 | 1 of 8 |
| Standbys get every report; no word is taken back | 960–1,470 | 1,310–2,360 | 6 of 16 |
| The first retry at 340 ms | 700–1,060 | 1,120–1,390 | 0 of 16 |
| Standbys act at 250; the timer is 240 while changes wait | 770–1,280 | 1,200–1,630 | 1 of 16 |
| Paid copies, and longer quiet | 680–1,280 | 1,200–1,850 | 2 of 20 |
| A report that another lane showed lowers the measure slowly | 680–1,040 | 1,130–1,760 | 0 of 20 |
| Any report does; slow echoes | 600–690 | 920–1,460 | 3 of 20 |
| Certificates of the log's own blocks are only sampled | 600–970 | 880–1,130 | 0 of 24 |
| The floor: the third row with no copies at all | 510–620 | 690–1,020 | 0 of 16 |

At twice the highest rate, 3,000 simulated switches on such cores had 321 updates a second certified, and did not recover in 20 s. With the first six rows it was 858, and no recovery either. They now recover 5 s after the load ends.
The first five seconds still certify only about 1,000 a second of 1,500. Over 10 s, 2,000 switches get 2,300 to 2,400, as waiting changes share reports.

An outage of 6 s with 12,000 simulated switches, a message at 20 µs and an entry at 40, one seed:

| | Drained, s | Messages in the drain | Submissions |
|---|---|---|---|
| All crash, national round trips | 2.1 → 1.1 | 286,000 → 167,000 | 52,000 → 21,000 |
| A site is cut off, reference round trips | 3.8 → 1.15 | 211,000 → 87,000 | 40,000 → 22,000 |

## On real processes

| One run each, all seven crashing | Before | After |
|---|---|---|
| The hurricane on separate machines: drained, s | 9.8 | **10.9** |
| The national network with no services on 32 cores with AVX2: loaded, s | about 245 | about 100 |
| Its drain, s | not read | **about 16** |

The second pair proves little: the host withheld 3,300 s of CPU from the first run and 310 from the second. The separate machines' pair differs by other changes too.

**What stands in the way.** On separate machines the drain certifies 20,000 to 30,000 reports a second while 17,000 more arrive. The switches' hosts are 0.8 s late, controllers turn stale again and again, and reports are still sent 100,000 to 150,000 times a second.
On one machine both sides are out of CPU. A late host reads its answers after its timers, so it never learns of the quiet in time; that is a guess. Relayed polls still cost a controller 0.8 s in a drain. A retry also repeats a switch's whole window.

**The load** on one machine is bound by CPU and not by windows. Sockets, key exchanges and TLS took 28% of a controller's time and 30% of a switch's. A switch that lacks its number is not thrifty, so a late answer still sends it to streams and to other controllers.

## What failed

- **340 ms for every first wait** broke the promise under liars, at up to 558 ms, since waits add up. It holds only where nothing else waits. A withheld receipt costs 401 ms, where it cost 301.
- **More room for tables** while all reports are quick (03949cc7) gained nothing in the simulator: 0.86 s against 0.89 for 3 million flows, which went in small reports. It was not timed in a drill.
- **Thrift in every network of over 1,024 switches** made about ten fault tests miss their limits, and the reference network drains as fast without it.
- **The collapse of 360 switches on TCP** did not come back on two or three starved cores, before or after. So the longer waits of streams answer a likely cause, and no more.
