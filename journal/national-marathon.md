# A national storm of 30 minutes

## With services, on separate machines

**The storm finished. Memory and disk stayed level, no read failed, and no rule that was checked broke. Promise 4 was not kept.**

It was 0dd39ee7 and seed 61001, with the 200,000 services, on [13 machines](where-the-time-goes.md#set-up). It was played once.
It had 31.7 million events, 29.2 million reports with receipts, 4.3 million route questions, 320,000 versions and 12 pardons. The controllers started 109 times.

```sh
./figures --self HOST ... --schedules journal/runs --gen "--seed 61001" ./cairn-lab national+national-marathon-faults.csv+seconds-1800+processes-of-20000
```

[The schedule](runs/national-marathon-faults.csv) is new, and **lighter than `marathon`**, whose pardons put more than two controllers out at this size. Each minute has six rounds of 10 s, each with a burst.
In the first four the leader and its successor crash, pause, are cut off, and tell two lies with a stolen key. The fifth is left to the pardons. The sixth kills the leader, or wipes one disk.

### What stayed bounded

These are the median and the most, of samples of all controllers every 5 s. Sizes are in MiB.

| Minutes | Memory | Go's heap goal | The view's nodes in use | Disk | Goroutines | Switches in contact | Pending entries |
|---|---|---|---|---|---|---|---|
| 0 to 3 | 2,780; 3,178 | 1,669; 1,988 | 688; 1,032 | 1,598; 1,964 | 147; 299 | 95,707; 101,659 | 486; 9,531 |
| 3 to 6 | 2,566; 3,034 | 1,607; 2,086 | 641; 808 | 1,543; 1,869 | 139; 253 | 60,498; 98,539 | 384; 5,244 |
| 9 to 12 | 2,535; 3,154 | 1,601; 2,081 | 651; 817 | 1,467; 1,761 | 140; 246 | 60,700; 75,594 | 366; 5,183 |
| 15 to 18 | 2,580; 3,214 | 1,617; 2,189 | 661; 844 | 1,523; 1,633 | 138; 214 | 59,865; 62,739 | 358; 2,041 |
| 21 to 24 | 2,577; 3,287 | 1,631; 2,289 | 664; 871 | 1,438; 1,650 | 139; 234 | 59,913; 88,067 | 406; 3,419 |
| 27 to 30 | 2,578; 3,279 | 1,624; 2,162 | 670; 863 | 1,447; 1,640 | 141; 616 | 60,832; 86,168 | 389; 4,673 |

The medians are level. The most memory rose by 8% from the second row to the last, and was 3,422 MiB in the final export.
**The restarts would hide a slow leak:** no process lived for much over 15 minutes. The oldest went from 2,840 to 3,082 MiB in its first 8 minutes, and had 3,092 after 13.
Open files were about 70, and once 1,651. The lab's own processes of switches grew from 5.4 to 8.9 GiB each, and had not levelled.

### What the faults cost

The times run **from a report's signing to its receipt**, which is less than the lab's usual figure. The median was 177 ms, the p99 1,046 and the slowest 8,204. Each minute's p99 was 399 to 3,303, with no trend.
[Each round](runs/national-marathon-services.csv) has a row.

| Round | Rounds | Their p99, ms: median; worst | Over 500 ms | With stale answers |
|---|--:|---|--:|--:|
| Two crash | 30 | 551; 1,770 | 19 | 10 |
| Two pause, 7 s after those were restarted | 30 | 803; 3,504 | 25 | 18 |
| Two are cut off | 30 | 436; 1,755 | 12 | 5 |
| Two lie | 30 | 572; 3,467 | 19 | 1 |
| Pardons, or nothing | 30 | 298; 1,790 | 7 | 4 |
| The leader is killed | 15 | 363; 536 | 1 | 0 |
| A disk is wiped | 15 | 352; 1,293 | 2 | 1 |

I read the logs of one bad round of pauses, at 430 s. The two that had crashed voted 3.5 and 6.5 s after their restart, but then fell behind again, three times each. Their first checkpoints took 11 and 12 s, where one is usual.
When two others paused, the quorum needed both, and answers were stale on and off for 3 s. So **a controller is weak for some 10 s after its first vote**, and two faults in that time act like three or four.
[An open bug](bugs/slow-controllers-head-stands-still.md) may be part of the cause.

The storm never lets the services settle: 46,000 of them were protected in its first minutes, and 92,000 in its last, against 164,000 after a short storm has ended. About 3,000 were down at any time, as were 3,100 links.

### What was checked

The record is 24 GiB, and the checker needs 18 GiB of memory for a storm of 30 s. So **the lab's checker and its judge of services did not see this run.**
A fourteenth machine copied the records as they grew, and `lab/bench/follow` held them to [its rules](#the-set-up). It found no violation in 30.0 million entries, 29.1 million receipts and 4.3 million answers.
Every host said that its switches had settled. When they stopped, 323 reports had no receipt. That is about the number of reports of rules under way at that rate, but I did not look at them.
The seven final exports of links, flows, routes and paths were the same, byte for byte. They were not compared with the workload.

Generating the storm took 15 GiB and 3 minutes, and preparing it 20 GiB and as long again. `figures` then filled its disk with the gathered records, and was stopped.

## The first try, on one machine

### The question

Do memory, disk and each minute's p99 stay flat through 30 minutes of the national storm, with a fault or a pair of liars at every burst? And does the record pass the checker?

The longest national runs on the shared 32-core machine lasted 80 s. It cannot spare 18 cores for half an hour, so this takes one virtual machine of 32 cores.

### The answer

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

### The set-up

It was 5602b9c6 and seed 31, on an AMD EPYC virtual machine with 64 GiB, which also ran the switches. Until the collapse, 19.6 cores were busy and 0.4 stolen. **There were no services,** for want of memory.
The schedule was that of `national+marathon+no-services`, with every second round of kills made one of crashes.

Half an hour makes 32 million events. The generator needed 16 GB for them, and the history would be about 36 GB, on a disk of 32. So **the lab's checker did not see this run.**
`lab/bench/follow -discard` read the history as it grew. It checks agreement, the chain of roots, that each logged report was recorded as signed, each switch's order, receipts' roots and positions, and answers' roots and freshness.
It checks no signature, vote, route or export, and does not match updates to reports.

It found no violation in 13.0 million receipts and 1.9 million answers. One rule failed: 22 of 13.3 million entries had no record of their signing. The first was 505 versions from the end, of 164,031.
I take those for records that the killed process had not written, but could not show it, since the history was gone.

### What broke

1. **The schedule has more than two controllers out at this size.** Two convicted liars are pardoned about 6 and 4 s before the next two faults. A pardon is a restart, and the first [misses an epoch](bugs/missed-epoch-costs-a-view.md), so it votes after 7 to 9 s.
   The quorum was lost for 1 to 4 s in the three cases that I traced. The lab counts a controller as back once it has started, so it judges those as times with a quorum.
2. **Such an outage sets thousands of switches relaying.** The controllers logged 21,033 warnings of relayed switches in the first five minutes, and a backlog outlasted its outage by up to 10 s.
3. **The second series of pardons filled the machine for good.** All 32 cores stayed busy, the switches played their events up to 27 s late, and their three processes grew from 10 to 13 GiB each, past their limit of 10.5.
4. **Reads timed out after 5 s,** where they should have been stale. Three of four such times, counting the replay's, followed two pardons and met a wiped disk. With 48 switches, three schedules of pardons and outages failed no read.

### The same faults again, with the whole checker

I played the faults from 680 s on in a storm of 240 s, on 266dd17e. Its switches hold far fewer events, so they have more room under the same limit.

**It recovered each time, and the checker found no violation.** Of 4,898,808 updates, none was lost. But promise 4 was broken: the p99 was 3,346 ms, that of the worst 5 s was 7,166, and 2,219 reads failed.
The robbed switch's p99 was 44 s, which I did not trace.

The live heap of one process of switches rose from 1.0 to 5.3 GB in the minutes of those outages, and stayed there. With half an hour's events on top, the collector would have had little room. That is the likely cause of the collapse,
but the long run had no trace of its collector, so an overload that feeds itself is not ruled out.

A third run, of 140 s with profiles, also lost nothing and had no violation. Its p99 was 3,139 ms, and 860 reads failed, again in the round of the wiped disk.
In its switches' heaps, 1.5 of 9.3 GB was the lineage, of which each simulated switch keeps its own copy. So each pardon makes the harness larger for good.
Another 1.9 GB was messages joined from several datagrams. What keeps those alive was not traced.

### What is left

- Play the whole half hour on a machine with 128 GiB and 100 GB of disk, with services and the whole checker.
- Have the schedule wait until a pardoned controller votes, so that it tests the promise as it is stated. I left it as it was.
- Trace the reads that time out. `national+marathon+no-services+skip-68+seconds-140` has those faults, and both replays failed reads between 110 and 120 s.
