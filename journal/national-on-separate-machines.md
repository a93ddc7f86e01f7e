# The national hurricane on separate machines

## The question

With 8 cores of its own for each controller, and the switches elsewhere, does the datagram transport keep p99 within 500 ms in every 5 s of
`hurricane+no-services+crashes`? And how long does a start take to its first vote?

One 32-core machine cannot say. Its p99 was 4.6 s with 29 cores busy, of which the switches took 10: see [national-failover.md](national-failover.md).

## The answer

**No. The worst 5 s had a p99 of 615 to 937 ms**, in three runs of three. With no faults it was 285 and 337. A start took 1.5 to 4.2 s to its first vote, and 2.3 at the median of 18.
No run lost an update, failed a read or broke a rule of safety. The seconds of delay on one machine are gone. What remains is the change of leader, the longer rounds with two down, and switches that boot.

These are all the runs that reached their schedule, in order. Each is 30 s of seed 4, with 619,000 updates among 120,000 switches. Times are in ms unless marked.

| | No faults | Crashes 1 | Crashes 2, profiled | Crashes 3 | No faults |
|---|--:|--:|--:|--:|--:|
| Commit | 5c454dd4 | 5a060829 | 5a060829 | 5a060829 | 5a060829 |
| p50 | 105 | 158 | 194 | 220 | 106 |
| p99 | 242 | **545** | **623** | **738** | 257 |
| p99 of the worst 5 s | 337 | **615** | **742** | **937** | 285 |
| Slowest update | 830 | 1,302 | 1,714 | 1,948 | 762 |
| Windows over 500 ms, of 51 | 0 | 20 | 34 | 41 | 0 |
| Longest gap between commits | 31 | 205 | 232 | 242 | 36 |
| Changes of leader | 0 | 4 | 5 | 6 | 0 |
| From a start to its first vote, s | | 1.7–2.8 | 2.1–4.2 | 1.5–2.8 | |
| Of that, opening the folder, s | | 0.6–1.3 | 0.7–1.9 | 0.6–1.3 | |
| Loading the network, s | 35 | 29 | 31 | 39 | 34 |
| The busiest controller's cores | 2.4 | 2.6 | 2.6 | 2.7 | 2.4 |
| Most memory, MiB | 1,833 | 1,822 | 1,809 | 1,846 | 1,840 |
| The harness's lag at p99, which is counted | 61 | 61 | 102 | 51 | 61 |
| Cores stolen from the seven controllers' machines | 5.2 | 5.3 | 8.2 | 9.2 | 7.2 |
| Clocks' skew | 1.5 | 1.4 | 1.7 | 1.4 | 2.5 |

The first run predates the round trip as a setting, and the wider windows. No crashes were played at that commit, so these runs do not say what those changes gain.

## The set-up

Thirteen 8-core AMD EPYC virtual machines, for 40 core-hours: seven controllers placed 3+2+2, and two hosts of 20,000 switches in each site. Their network added the round trips of 25, 45 and 60 ms,
and took 2 ms within a site. Its MTU was 60,000, which makes TCP cheaper than at 1,500. `net.core.rmem_max` was 4 MiB, twenty times Linux's default.

```sh
./figures --self HOST --controller-hosts ... --switch-hosts ... --load 0 --gen "--seed 4" ./cairn-lab hurricane+no-services+crashes+processes-of-20000
```

**The deaths were the lab's `crash`, and no machine lost power.** At 10 ms into each of three bursts, the sockets of the leader and its successor went silent, with no close and no reset. What they had not synced was undone,
and the processes were stopped. Three seconds later they were killed and started again. The kernel stayed up, so a start had a warm page cache and no boot to wait for.

That command alone does not repeat the runs:

- **On separate machines the lab founds a plan with the default round trip.** It states one only where `--rtt` has it add the delays itself. For the runs of 5a060829 I ran `prepare` from a build that states 60 ms and adds none. The lab needs a flag for that.
- **The first try never loaded, and I stopped it.** Without `processes-of-20000`, three hosts got 40,000 switches each and three got none. The hosts had 16,384 local ports, which the connections for keys used up, and spent 85% of their CPU in the kernel.
  From then on the switch hosts also had `tcp_tw_reuse=1` and `tcp_max_tw_buckets=8000`.
- `merge` came from a build that also lists each update's time, and `stages` from one with more rows. That one leaves out reports whose switch died before the receipt. The committed `stages` times those to a receipt after the reboot, and so shows waits of 9 s in a hurricane.

The plan promised 17,084 updates a second and got 20,633, because the lab takes the rate from the count of events, of which some make several updates. Whether the right rate would help was not tried.

## Where the time went

The mean wait of a report for each step, from its signing, in ms:

| | Batched | Cut | Prepared | Locked | Final | Receipt | All |
|---|--:|--:|--:|--:|--:|--:|--:|
| No faults (the last run), median | 4 | 23 | 18 | 18 | 17 | 21 | 101 |
| Crashes 1, two down and no burst (7 to 7.5 s) | 11 | 25 | 37 | 35 | 26 | 46 | 180 |
| Crashes 1, slowest 1% | 34 | 123 | 114 | 49 | 49 | 113 | 482 |
| Crashes 2, slowest 1% | 48 | 169 | 103 | 60 | 38 | 72 | 490 |
| Crashes 3, slowest 1% | 36 | 159 | 150 | 74 | 49 | 141 | 608 |

- **A burst that meets a crash uses nearly all of the promise.** In the nine bursts, half of the reports were cut by 193 to 264 ms, against 49 to 74 with no faults. Half had receipts by 373 to 595 ms, and 95% by 410 to 743.
  So the way from the cut to the receipt is as long as the wait for a leader.
- **With two down, every round waits for the slowest of the five**, which nearly doubles a quiet report's time. That lasts 4.5 to 7 s of every 10.
- **Switches that boot are 5% of the updates, and 36, 55 and 28% of those over 500 ms.** Each run's worst window holds the third burst, where they meet a crash, and not the hurricane's start.
  Mending them would not be enough: without their updates the worst windows are 572, 577 and 738 ms.
- **A far leader gave way to one as far.** In runs 2 and 3, c6 resigned for "one that is nearer to a quorum", and the term went to c7, in the same site. In run 3, c7 and then c1 were deposed for lateness within 1.2 s.

## Where the CPU went, and what the machines added

A controller's machine had 2.9 to 4.0 of its 8 cores busy, of which the network's tunnel took 0.4 to 0.8. In no half second did one have less than 0.7 of a core idle. The switches and readers took 10 to 11.5 cores in all.
In the profile of c6, which never crashed in run 2, the gateway and datagrams took 27%, Go's scheduler 14%, reading from peers 11%, route questions 7%, applying blocks 6% and the collector 4%.
The simulated switches spent 23% in the scheduler and 20% sending datagrams.

**The tunnels were not saturated, but the machines were not quiet.** No UDP buffer overflowed. Small probes between all machines took 0 to 7 ms more than the set round trip at the median, and 12 to 33 more at p99, by machine and run.
The hypervisor stole up to 3.5 of a controller's 8 cores, and checkpoints took up to 12 s. With all seven up a quorum leaves the two slowest out, and with two down it cannot. The three runs worsen in the order of their stolen time.
So quiet machines may do better than 615 ms, but that was not measured. Nor were services, another seed, or a real loss of power.

# The second question: services, liars, and each round of changes

The whole national drill needs about 3 cores for each of seven controllers and 10 for the switches even without services, and twice that in a burst. On 32 cores its tail is a wait for a core, which hides what the design costs.
So these can be asked only on the same thirteen machines, now with an MTU of 1,500:

1. Does the drill run with its 200,000 services, and where do its time and CPU go?
2. What do two liars cost?
3. How much does TCP's slow start between the sites add to a burst? The lab's own delays lie above TCP, and cannot show it.
4. After each round of changes, what is the next bottleneck?

## What they showed

These are all the runs that ended, once each, of seed 5, with profiles on. One more, with no faults, I stopped by mistake before its result. Times are in ms.

| Commit | Drill | p50 | p99 | Worst 5 s | Load, s | First vote, s | Cores | MiB |
|---|---|--:|--:|--:|--:|---|--:|--:|
| e741fdf0 | no services, crashes | 214 | 774 | 1,218 | 41 | 2.1–4.5 | 3.3 | 1,814 |
| e741fdf0 | no services; two forge, replay and hide blocks | 156 | 477 | 562 | 50 | | 3.4 | 1,901 |
| e741fdf0 | **services**, crashes | 433 | 4,824 | 5,722 | 132 | 3.0–5.9 | 4.9 | 3,748 |
| 28471455 | no services, crashes | 27,983 | 134,199 | 144,642 | **never** | | 3.3 | 2,006 |
| 53c20d97, with BBR | the same | 216 | 1,096 | 1,624 | 42 | 2.0–3.0 | 2.9 | 2,010 |
| b2d6f942 | the same | 202 | 679 | 1,159 | 41 | 2.2–4.9 | 2.8 | 1,950 |
| b2d6f942 | **services**, crashes | 501 | 6,569 | 9,058 | 71 | 3.1–11.4 | 4.4 | 3,714 |

The first run's clocks were 4.8 ms apart, over the lab's limit. With services, a failure with no bypass took 76 and then 48 s to mend at p99.

**These machines found bugs, but did not answer the question of latency.** In the last run the hosts stole 3 to 4.7 of one controller's 8 cores, and 1.4 to 3.5 of another's, and with two down every round waits for those.
I looked at that only after the last run, and should have after the first. At an MTU of 1,500 each machine's tunnel also fills one core in a boot, and then drops packets.

| Finding | What followed |
|---|---|
| With two down, the p99 was over 500 in most seconds, and not only in the burst. Switches that boot set it. | A boot takes one commit, and its keys one datagram each way. Boots left the tail. |
| The next cause showed only in single switches' timelines. Most of the slowest updates waited unsigned, with nothing under way, for credit. And about a third of the reports outlasted the first retry. | The switches' side of delivery changed again. |
| With services the collector took 31% of a controller, and a restarted one needed over 11 s to decide rules again. | [Flat tables](flat-tables.md), and [a quicker index](national-services.md). The collector then took 17%. |
| [Choosing Reno](tcp-between-sites.md) had won a trial with no loss. With 3% lost its window was 11 to 66 packets, and the cluster went through 356 terms and never loaded. Honest controllers also blamed each other for padding. | Both were undone. Slow start by itself was not timed here. |

Three more runs were of 680a9127 and seed 8, with no services, no profiles, and an MTU of 60,000. In the first, the hosts again stole up to 4.7 of one controller's cores, and at times over 1 from five more. So I ended the series.

| Drill | p50 | p99 | Worst 5 s | Load, s | First vote, s | Clocks' skew |
|---|--:|--:|--:|--:|---|--:|
| Crashes | 227 | 906 | 1,113 | 36 | 1.8–4.3 | 1.2 |
| No faults | 110 | 227 | 248 | 30 | | **12.8** |
| Nine controllers on the seven machines; a site dies at each burst | 178 | 663 | 699 | 35 | 2.3–5.2 | **29.6** |

The lab refuses the last two for their skew. [One quiet machine](national-on-one-machine.md) now does better than these thirteen.
