# Where the time goes at the national size

## The question for separate machines

On 32 cores the national drill with its services fills the machine, so its tail is a wait for a core and hides what the design costs. With 8 cores for each controller,
and the switches on six other machines: how much of each machine's time is computing, sending, disk and waiting, which step holds the slowest reports, and what breaks first when the rate rises?
That takes 13 machines, since a host of 8 cores carries about 20,000 switches.

## Set-up

Seven controllers placed 3+2+2, and two hosts of 20,000 switches in each site, each an 8-core AMD EPYC virtual machine. Their network added round trips of 25, 45 and 60 ms, at an MTU of 60,000, through tunnels that use the machines' own cores.
Every run had the 200,000 services and CPU profiles on. A crash is the lab's, and no machine lost power. Each drill ran **once**, each commit with another seed, so small differences mean nothing.

```sh
./figures --self HOST --controller-hosts ... --switch-hosts ... --load 0 --profile --gen "--seed N" ./cairn-lab hurricane+crashes+processes-of-20000
./stages OUT/1/all/history
```

The machines' time is from `/proc/stat`, sampled twice a second. The work to be sped up had been chosen from [earlier profiles](first-figures-of-source-routes.md), and these runs redirected it as they came.

Two things spoiled the first runs:

- **Steal.** In the first, three controllers lost 2.4 to 4.3 of their 8 cores, and the p99 was 3,651 ms. Yet a steady load on the same machines lost nothing, so the host seems slow to wake an idle core.
  From then on a loop of the lowest priority kept seven cores of each machine awake, and the usual steal fell to 0.2 to 0.9. Its time is counted as idle below, and it hides waits for the disk. In the run "before" it had all eight.
- **Clocks** drifted 65 ms apart in twenty minutes, so the steps of the run "before" are rough. Its checker named nine reads of one version as given before that was final. The skew would explain that, but the history was deleted before anybody looked.
  With chrony the skew was 0.6 to 3.4 ms, and no later run had a violation.

## The table

`hurricane+crashes`: before is 3de508a9 with seed 31002, and after is 749a70ef with seed 31005.

| Phase | Limit | Before: 50%; 90%; last | After: 50%; 90%; last |
|---|--:|---|---|
| The switches are certified, s | 3 | 43.3; 52.0; 60.2 | 29.0; 32.7; 36.5 |
| A burst that meets two crashes has its receipts, ms: the first | 200 | 592; 676; 839 | 347; 395; 402 |
| The second | | 401; 452; 515 | 328; 350; 382 |
| The third | | 831; 997; 1,091 | 431; 522; 533 |
| Six restarted controllers have voted, s | 1 | 4.4; 5.6; 5.6 | 2.1; 3.9; 3.9 |

| Single requests, ms | Limit | Before: median; p99 | After: median; p99 |
|---|--:|---|---|
| From a change to its receipt | 65 to 105; 200 | 412; 1,104 | 157; 472 |
| From a failure with no backup to a working path | 720 | 699; 8,515 | 315; 878 |

How the limits are counted:

- **The load** is 344 MiB of signed reports. Each controller must receive them, which takes 2.9 s at 1 Gbit/s. [Applying and hashing](rarer-chores.md) take 12 s of CPU and signatures about 4, which is 2 s on 8 cores.
- **A receipt** takes six message delays. With two controllers of the largest site down, that is 65, 85 or 105 ms on the wire, by the switch's site. The p99 is the simulator's, with free CPU: it adds the wait to notice a dead leader, and the change of term.
- The limits of a restart and of a repair are estimates from before this work, and were not counted again.

So the p99 is 2.4 times its limit, the repairs 1.2 times, a restart 2 to 4 times, and the load 12 times.

| Mean share of a controller's machine | Load: before | After | Storm: before | After |
|---|--:|--:|--:|--:|
| Computing | 42% | 39% | 32% | 23% |
| In the kernel: sending, the tunnel, writing files | 20% | 20% | 19% | 19% |
| Stolen by the host | 7% | 5% | 7% | 5% |
| Idle | 31% | 36% | 42% | 52% |
| Meanwhile, its disk was busy for | 55% | 54% | 46% | 45% |

The machines mostly wait, and these are the steps that a report waits for, as a mean in ms from its signing:

| | Batched | Cut | Prepared | Locked | Final | Receipt | All |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before: median | 13 | 43 | 40 | 40 | 33 | 65 | 234 |
| Slowest 1% | 202 | 79 | 508 | 58 | 47 | 96 | 991 |
| After: median | 10 | 32 | 28 | 28 | 24 | 9 | 133 |
| Slowest 1% | 30 | 109 | 122 | 80 | 45 | 16 | 401 |

Those are of all reports up to the drill's end. The latencies above also count the switches' lag before signing, which was 102 ms at p99.

## Why the last were last

- **Reports, before:** they waited for a fifth prepare. I blamed a serial step of applying, and checkpoints that hold up the log. Both guesses were wrong. Restarted voters [fell behind again and again](head-start.md), and [only two blocks could be in the making](keeping-up-with-blocks.md).
- **Reports, after:** a fault. Nearly all of the slowest 1% are in the three bursts. A new leader's first cut comes after 146 to 190 ms, and the three rounds that follow each wait for the slowest of exactly five.
- **The load:** it has no long tail, as the last switch is 4 s behind the ninth tenth. Before, it waited for credit, whose window was [too small for the round trip](rarer-chores.md). What it waits for now was not traced.
- **Restarts:** more work. The slowest had the longest log to replay.
- **Repairs, before:** [derivers that had just restarted](repairs-at-national-size.md). After: the reports of the cuts themselves, and those of core switches.

## The table at the end

This is `hurricane+crashes` on 56751163 with seed 61009, in the same set-up but without profiles. It was the first of [that commit's runs](separate-machines.md#the-final-code), and the limits are counted as above.

| Phase | Limit | 50%; 90%; last |
|---|--:|---|
| The switches are certified, s | 3 | 22.2; 27.8; 29.9 |
| A burst that meets two crashes has its receipts, ms: the first | 200 | 286; 339; 346 |
| The second, with the hurricane | | 411; 450; 787 |
| The third | | 332; 390; 419 |
| Six restarted controllers have voted, s | 1 | 2.0; 3.4; 3.4 |

| Single requests, ms | Limit | Median; p99 |
|---|--:|---|
| From a change to its receipt | 65 to 105; 200 | 154; 469 |
| From a failure with no backup to a working path | 720 | 274; 1,036 |

| Mean share of a machine | Controllers: load | Storm | Switches' hosts: load | Storm |
|---|--:|--:|--:|--:|
| Computing | 43% | 24% | 34% | 10% |
| In the kernel: sending, the tunnel, writing files | 22% | 20% | 21% | 15% |
| Stolen by the host | 6% | 4% | 4% | 3% |
| Idle | 29% | 52% | 40% | 72% |
| Meanwhile, its disk was busy for | 61% | 45% | 1% | 0% |
| It sent, in Mbit/s | 380 | 121 | 177 | 49 |

| A report's wait from its signing, ms | Batched | Cut | Prepared | Locked | Final | Receipt | All |
|---|--:|--:|--:|--:|--:|--:|--:|
| Median | 9 | 31 | 28 | 30 | 28 | 8 | 133 |
| Slowest 1% | 33 | 91 | 124 | 69 | 45 | 26 | 389 |

So the storm is where it was: 2.3 times its limit, with machines that mostly wait for each other. The load is a fifth quicker, and still 10 times its limit.

The last were last because of a fault. Every second with a p99 over 400 ms was that of a burst or the one before it. The one over 500 was the hurricane's, where the slowest updates were the reports of dead switches' neighbours.
The new leader's first cut came at 154 ms, as in the other bursts, but the last of those reports were not batched until 418 ms. Why was not traced. The load has no long tail.

## Pushing further

| Drill | Commit | Median; p99; worst 5 s | Repairs' p99 | What broke first |
|---|---|---|--:|---|
| `hurricane+crashes` | 1c998acf | 205; 746; 996 | 1,320 | One controller lost 2 to 4 cores to its host, and was always among the five. |
| The same, with `gen --bandwidth` | e1877c0e | 162; 385; 407 | 4,398 | Promise 4 held, and no link ended overbooked. But settling took 71 s, 1,192 services were out at the end, and 1,114 working paths were broken. Nine of the first ten look like services that were stopped for lack of room after the storm, some of which then count as slow repairs. That was not confirmed. |
| `hurricane+slow`: two stalling leaders | 31858ffb | 143; 327; 418 | 862 | Nothing. |
| `grid-failure` | 8412776a | 149; 527; 632 | 2,109 | Simulated switches that boot 5,000 at a time lag by 244 ms at p99. |
| `hurricane+writes-5k` | 31858ffb | 180; 454; 487 | 1,415 | Only 2,635 writes a second, which then waited 29 s. The client took any write over 200 ms for late, and narrowed its window. |
| The same, with that mended | 2056a0e2 | 261; 583; 693 | 3,331 | 4,121 writes a second, which carried after 12 s at p99. **The reports now paid for them**, and changes of rules broke 47 working paths. |
| `grid-with-dc3` | 2056a0e2 | 172; 1,244; 1,852 | 2,457 | Not traced. After 27 s down, the two controllers took 7.5 and 9.7 s to vote. Three paths broke, and the load took 66 s. |
| `hurricane+all-crash` | 8412776a | 178; 7,972; 8,898 | 5,229 | The backlog took 9.8 s. Changes of rules broke 10 working paths, as the reports of cuts were seconds late. |
| The same, with quieter switches | 749a70ef | 190; 9,067; 10,596 | 6,401 | 10.9 s, and 17 paths. Commits stayed under about 35,000 reports a second. |

The machines were held for 112 minutes, which cost 194 core-hours.

The drills with all seven down also failed 4,627 and 6,104 reads, while no controller had opened its folder.
A run of 3de508a9 with 5,000 writes a second was stopped after nine minutes of checking: the checker went through every switch for every write.

On one 32-core machine, which was also busy with other work, 3de508a9 had a p99 of 4,337 ms. Its slowest 1% waited 2.9 s to be batched.

## The reference storm

The release 5be4ffd7 and e1877c0e ran in turn, on a 32-core machine that ran nothing else, with the seeds 41001 to 41003. Every run kept promise 4, and none failed a read.

| | `storm`: 5be4ffd7 | e1877c0e | `storm+crashes`: 5be4ffd7 | e1877c0e |
|---|---|---|---|---|
| Median, ms | 40, 38, 41 | 35, 36, 35 | 49, 48, 52 | 41, 45, 43 |
| p99 | 115, 95, 119 | 99, 98, 85 | 166, 167, 167 | 139, 149, 147 |
| From a cut to a verified route, p99 | 136, 108, 133 | 123, 127, 110 | 192, 204, 183 | 186, 211, 183 |
| Cores | 1.71, 1.54, 1.85 | 1.33, 1.41, 1.32 | 1.73, 1.74, 1.83 | 1.54, 1.72, 1.55 |
| Peak MiB | 521, 563, 537 | 714, 786, 749 | 530, 570, 524 | 530, 786, 692 |
| Load, s | 10.6, 9.5, 11.7 | 11.1, 11.4, 13.9 | 9.1, 6.4, 9.8 | 8.5, 13.0, 11.7 |

The median, the cores and the p99 with crashes are better. The healthy p99 and the time to a route show no gain. **Memory is two fifths worse, and the load is slower in five pairs of six.** Neither was traced; [rarer collections](rarer-chores.md) may explain the memory.

## What stands in the way

1. **Noticing a dead leader** takes three quarters of the simulator's whole p99, before any work is done. Shorter deadlines [depose honest leaders](quicker-failover.md).
2. **With two down there is no slack.** Each of three rounds waits for the slowest of five, so any pause of the collector or the disk on any of them is in the tail.
3. **The highest rate** bounds every backlog and the load. A report costs a controller 175 µs, against a floor of 17. Yet half of the cores are idle in a backlog, and [what bounds it](highest-rate.md) is not established.
