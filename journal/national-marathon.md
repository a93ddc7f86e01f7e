# A national storm of 30 minutes

## The question

Do memory, disk and each minute's p99 stay flat through 30 minutes of the national storm, with a fault or a pair of liars at every burst? And does the record pass the checker?

The longest national runs on the shared 32-core machine lasted 80 s. It cannot spare 18 cores for half an hour, so this takes one virtual machine of 32 cores.

## The answer

**No. The storm ended after 14.4 of its 30 minutes,** when the kernel killed a process of simulated switches for want of memory. There was no time to play it whole again.
The controllers' memory and disks stayed flat throughout. The p99 was flat for nine minutes in a row, and was seconds in the minutes in which convicted liars were pardoned.

| Minute | Pardons | p50, ms | p99, ms | Failed reads | Most memory, MiB | Most disk, MiB |
|--:|--:|--:|--:|--:|--:|--:|
| 1 | 0 | 89 | 370 | 0 | 1,706 | 1,526 |
| 2 | 6 | 210 | 3,530 | 849 | 2,004 | 1,572 |
| 3 | 2 | 136 | 5,759 | 0 | 2,018 | 1,475 |
| 4 | 0 | 90 | 253 | 0 | 2,224 | 1,493 |
| 5 | 0 | 130 | 287 | 0 | 2,088 | 1,496 |
| 6 | 0 | 101 | 373 | 0 | 2,080 | 1,495 |
| 7 | 0 | 95 | 277 | 0 | 2,079 | 1,498 |
| 8 | 0 | 89 | 366 | 0 | 1,873 | 1,478 |
| 9 | 0 | 90 | 280 | 0 | 1,891 | 1,479 |
| 10 | 0 | 110 | 312 | 0 | 1,896 | 1,480 |
| 11 | 0 | 103 | 263 | 0 | 1,893 | 1,466 |
| 12 | 0 | 89 | 304 | 0 | 1,889 | 1,496 |
| 13 | 2 | 109 | 4,595 | 0 | 1,797 | 1,497 |
| 14 | 6 | 5,984 | 33,009 | 1,171 | 1,960 | 1,501 |
| 15 | 2 | 14,362 | 27,344 | 360 | 1,965 | 1,390 |

**These times run from a report's signing to its receipt.** The lab's usual figure starts at the scheduled event, and is higher: in the replay below they were 2,627 and 3,346 ms.
The last minute is a part of one, and 43,586 reports were still waiting. [Each ten seconds](runs/national-marathon.csv) has a row.

The two controllers that lived longest, for over ten minutes, stayed at about 1,700 to 1,790 and 1,580 to 1,700 MiB, having risen for the first six. Their disks stayed within 30 MiB, and they had about 115 open files.

## The set-up

It was 5602b9c6 and seed 31, on an AMD EPYC virtual machine with 64 GiB, which also ran the switches. Until the collapse, 19.6 cores were busy and 0.4 stolen. **There were no services,** for want of memory.
The schedule was that of `national+marathon+no-services`, with every second round of kills made one of crashes.

Half an hour makes 32 million events. The generator needed 16 GB for them, and the history would be about 36 GB, on a disk of 32. So **the lab's checker did not see this run.**
`lab/bench/follow -discard` read the history as it grew. It checks agreement, the chain of roots, that each logged report was recorded as signed, each switch's order, receipts' roots and positions, and answers' roots and freshness.
It checks no signature, vote, route or export, and does not match updates to reports.

It found no violation in 13.0 million receipts and 1.9 million answers. One rule failed: 22 of 13.3 million entries had no record of their signing. The first was 505 versions from the end, of 164,031.
I take those for records that the killed process had not written, but could not show it, since the history was gone.

## What broke

1. **The schedule has more than two controllers out at this size.** Two convicted liars are pardoned about 6 and 4 s before the next two faults. A pardon is a restart, and the first [misses an epoch](bugs/missed-epoch-costs-a-view.md), so it votes after 7 to 9 s.
   The quorum was lost for 1 to 4 s in the three cases that I traced. The lab counts a controller as back once it has started, so it judges those as times with a quorum.
2. **Such an outage sets thousands of switches relaying.** The controllers logged 21,033 warnings of relayed switches in the first five minutes, and a backlog outlasted its outage by up to 10 s.
3. **The second series of pardons filled the machine for good.** All 32 cores stayed busy, the switches played their events up to 27 s late, and their three processes grew from 10 to 13 GiB each, past their limit of 10.5.
4. **Reads timed out after 5 s,** where they should have been stale. Three of four such times, counting the replay's, followed two pardons and met a wiped disk. With 48 switches, three schedules of pardons and outages failed no read.

## The same faults again, with the whole checker

I played the faults from 680 s on in a storm of 240 s, on 266dd17e. Its switches hold far fewer events, so they have more room under the same limit.

**It recovered each time, and the checker found no violation.** Of 4,898,808 updates, none was lost. But promise 4 was broken: the p99 was 3,346 ms, that of the worst 5 s was 7,166, and 2,219 reads failed.
The robbed switch's p99 was 44 s, which I did not trace.

The live heap of one process of switches rose from 1.0 to 5.3 GB in the minutes of those outages, and stayed there. With half an hour's events on top, the collector would have had little room. That is the likely cause of the collapse,
but the long run had no trace of its collector, so an overload that feeds itself is not ruled out.

A third run, of 140 s with profiles, also lost nothing and had no violation. Its p99 was 3,139 ms, and 860 reads failed, again in the round of the wiped disk.
In its switches' heaps, 1.5 of 9.3 GB was the lineage, of which each simulated switch keeps its own copy. So each pardon makes the harness larger for good.
Another 1.9 GB was messages joined from several datagrams. What keeps those alive was not traced.

## What is left

- Play the whole half hour on a machine with 128 GiB and 100 GB of disk, with services and the whole checker.
- Have the schedule wait until a pardoned controller votes, so that it tests the promise as it is stated. I left it as it was.
- Trace the reads that time out. `national+marathon+no-services+skip-68+seconds-140` has those faults, and both replays failed reads between 110 and 120 s.
