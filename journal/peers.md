# Measuring against CometBFT and etcd

## The problem

The target is twice tuned CometBFT's highest rate, and half its p99. It was set from a trial in which CometBFT held 18,000
reports a second, with a p99 of 130 ms over slow links and 728 ms with two nodes stopped. That trial had no view, and its own
client. A ratio is worth something only if the other side is built as someone who wanted it to win would build it.

## How the load reaches each system

1. **Cairn's drill for Cairn, and a client for each peer.** Two clocks and two workloads. Rejected.
2. **A few shared connections for the peers, and one for each switch for Cairn.** This is how CometBFT is usually measured. It
   would hide in the ratio the cost of 36,000 sockets, which the job asks of any system.
3. **Every system speaks Cairn's switch protocol to one generator.** Chosen. The peers get a thin front with no limits.
   Option 2 stays as `cometbft-shared`. It lifts CometBFT from 35,000 a second to 44,000-50,000.

The generator is not the real agent, whose reports depend on when receipts come, and so would differ between systems. It plays
one signed tape, and copies the agent's rule for choosing a home. That rule changed while this was built, and the generator followed.

## Tuning CometBFT

The changes in `journal/runs/peers.md` were made together, from reading its source, so none has a figure of its own. The main ones take
the work for each report out of its consensus goroutine: no mempool, one transaction a block, signatures verified ahead, and
the view applied behind. These settings were then tried, at 5,000 a second, mostly with one run of 4 or 5 s each:

| Proposal timeout, ms | Other change | p99 healthy | p99 with two stopped |
|---|---|---|---|
| 100 | | 102 | 273 |
| 80 | gossip sleeps 0.3 ms | 97 | 250 |
| 60 | gossip sleeps 3 ms | 104 | 233 |
| 60 | a random 2 ms before each block part | 109 | 245 |
| 40 | | 98, 119 | 206, 211 |
| 30 | | 99 | 205 |
| 20 | | 146 | 358 |

We kept 40 ms. The random pause is meant to save duplicate parts, but that run held 20,000 a second against 30,000. etcd's p99 with two stopped
was 138, 273 and 243 ms at timeouts of 40, 60 and 100. Its elections are random, and at 40 ms it later gave 93 to 449.

## What came out

| | Highest rate | p99, ms | Two stopped, ms |
|---|---|---|---|
| Cairn, first run | 15,000 | 56 | 218 |
| Cairn, commit 5bff180 | 22,500 | 53 | 179 |
| CometBFT | 35,000 | 108 | 223 |
| etcd | 48,000 | 56 | 109 |

Cairn halves CometBFT's healthy latency, is a fifth better with two nodes stopped, and **holds only two thirds of its rate**.

**Rate.** With one block in flight, CometBFT's blocks grow with the load, so its cost for each report falls, and it gets 2.6 of 3
cores to work. It also has no deadline to meet, with its timeout at 500 ms. Cairn cuts many small blocks, bounds what is in flight so
that it can tell a slow leader from a busy one, and fell behind at 2.2 cores. A profile of its leader at 16,000 a second showed about
29 µs a signature, where a large batch takes 13. Three builds, one run each, with reports sent to all three homes:

| Cairn | Highest rate | Median / p99 at 5,000/s, ms | Cores at 5,000/s |
|---|---|---|---|
| as it was (the host was busiest in this run) | 17,500 | 39 / 59 | 1.44 |
| three times the least window | 20,000 | 32 / 45 | 1.22 |
| that, a block every 14 ms, and 6 ms to gather signatures | 30,000 | 44 / 62 | 0.87 |

Most trials above 15,000 a second also changed leader. Cairn has since been made to gather more as the load rises, and to give a busy
leader longer. In the final runs, only two of the six trials that lost their rate changed leader. What limits the other four has not been found.

Twice CometBFT's rate is 70,000 a second. With 1.3 signatures a report at 13 µs, and about 15 µs to apply one, that is 2.2 of the 3
cores before a single socket is read. It needs fewer checks on each node, not only better batching.

**Two stopped.** Cairn loses its leader and the next, so it waits out two deadlines once, and then runs at a median of 54 ms. CometBFT pays
a short timeout at every dead proposer for ever, so its median stays at 106 ms. An 8 s trial is harsh on Cairn, since the stall is 3% of it. In a
run of two minutes the stall would fall outside the 99th percentile. That run was not made. Nor were liars tried on CometBFT.

## Wrong guesses

- The first design rejected CometBFT because it missed the promise with two nodes stopped. With a timeout fitted to the round trips it keeps
  it easily at 5,000 a second. What stands is the healthy latency. It was also let off using one timeout for both faults and load.
- The target assumed that CometBFT's limit was about 18,000 a second. With the work for each report taken out of its hands, and three cores in
  place of two, it is twice that.

## With lanes

The targets are now twice CometBFT's rate, 0.45 of its healthy p99 and 0.4 of its p99 with two faults. Three runs at 5c92d5f, on a
Zen 3 without AVX-512, so the vector verifier was not in use on either side. The wait is how long the virtual cores waited for the host's, in
about 3,500 s of work.

| Run | Wait, s | Highest rate: Cairn, CometBFT, etcd | Healthy p99, ms | Two stopped, ms |
|---|---|---|---|---|
| 1 | 87 | 37,500; 28,125; 60,000 | 46.1; 109.0; 43.5 | 96.0; 214.0; 305.6 |
| 2 | 79 | 48,750; 37,500; 60,000 | 46.9; 116.8; 39.1 | 98.3; 211.9; 112.2 |
| 3 | 6 | 48,750; 45,000; 60,000 | 45.1; 91.2; 120.8 | 103.7; 202.2; 124.1 |
| e893127, before lanes: medians, on another day | | 50,000; 50,000; 72,000 | 46; 89; 38 | 98; 195; 269 |

The ratios of the medians went from 1.0, 0.52 and 0.50 to 1.30, 0.42 and 0.46. That should not be read as a gain of that size. Cairn's two
latencies are what they were. What moved is CometBFT's figures, and most in the runs with a busy host; the quiet run gives 1.08, 0.49 and
0.51. etcd, whose code did not change, held a sixth less than before, so this machine is probably slower, and Cairn's equal rate may hide a
gain. The two commits were not timed on one machine, so that is a guess. A Cairn node used 1.3 to 1.5 cores at 5,000 a second, where it had used 0.9.

Where both hold a rate, Cairn's wait is about half: at 45,000 a second in the third run, its median and p99 were 99 and 172 ms against 222 and 398.
Past its limit it falls off faster: at 52,500 the p99 was 999 ms against 634. This workload has no bursts, no readers and no liars.

## With the AVX2 verifier

Three runs at 0efbb73, on a Zen 3. `journal/runs/peers.csv` has the trials. The virtual cores waited for the host's for 204 s in 7,560 s of work, and I have that only for the three together.

| Run | Highest rate: Cairn, CometBFT | Healthy p99, ms | Two stopped, ms |
|---|---|---|---|
| 1 | 45,871; 35,793 | 47.8; 97.2 | 94.2; 208.1 |
| 2 | 59,403; 46,352 | 43.2; 93.4 | 94.1; 204.2 |
| 3 | 35,837; 22,197 | 43.7; 122.7 | 93.3; 220.7 |
| The profiled run | both held 36,000 | 44.1; 97.0 | 89.9; 204.8 |
| One run of 5 s trials, on a quiet host, shortly before that commit | 59,950; lost 55,000 | 43.5; 91.4 | 108.5; 199.6 |

The ratio of the healthy medians is 0.449, which is under the target. I call it missed, since only the run in which the host slowed CometBFT most is under it.
Cairn's best rate went from 48,750 to 59,403 and CometBFT's from 45,000 to 46,352, on other days and hosts. A Cairn node uses 1.1 cores at 5,000 a second, where it had used 1.3 to 1.5.

### Keeping it fair

The profiles show the AVX2 kernels in both: the one that adds table entries took 34.3 s in Cairn's nodes and 35.2 s in CometBFT's, for the same reports. Reading the two paths side by side
showed two things that Cairn had gained and CometBFT had not: fetching a crowd's proofs into the cache together, and spare threads. It has both now. The threads were timed in turn, with 5 s trials:

| CometBFT's p99, ms | Healthy | Two stopped | At 55,000 a second | At 42,469 |
|---|---|---|---|---|
| No spare threads | 105.5, 92.6, 92.9 | 216, 202, 205 | 817, 726, 652 | 628, 529, 345 |
| Four (kept) | 94.0, 90.7, 91.4 | 202, 201, 200 | 677, 684, 545 | 590, 462, 515 |

It still lacks Cairn's pooled parsing, which is worth 0.4 µs a report by the profile, and it has eight times the room between collections to make up for the garbage.

**A flaw that I found only in the data.** CometBFT's held trials had thousands of resent reports, with a p99 far below the time at which a report is resent, but only after a lost trial. A home
remembered every switch that had ever sent it a report, and answered all of that switch's later ones. An overload sends most switches to all three homes, so the rest of that search paid for up to three
receipts a report. Every earlier search that began too high had the same handicap, so CometBFT's earlier highest rates in this entry are low too. A home now forgets a switch once it has answered it.

At 27,350 a second after three lost trials, the resends fell from 14,024 to 72 and the harness from 5.7 to 4.6 cores. That check gave no usable rates, because the host was starved for most of it:

| With the correction, 4 steps | Wait / work, s | Held; lost | Healthy p99, ms | Two stopped, ms |
|---|---|---|---|---|
| CometBFT | 9 / 886 | 27,350; 38,608 | 108 | 208 |
| Cairn | 496 / 725 | 38,608; 42,239 | 102 | 111 |
| CometBFT | 387 / 673 | 27,350; 38,608 | 178 | 235 |

The three runs should be repeated on a quiet host. No verdict can change, as the flaw favoured Cairn in a target that it misses.

### The designs tried for the three misses

| Target | Design | Result | Entry |
|---|---|---|---|
| Rate | Each signature checked on three controllers | About an eighth more, with a ceiling of a fifth. Removed, since three liars could commit a forgery. | [highest-rate.md](highest-rate.md) |
| Rate | Voters verify beside the leader | No gain: a burst is bound by each machine's total CPU. | the same |
| Rate | The AVX2 verifier, and a cheaper view | Kept. They help CometBFT as much. | [signatures-without-avx512.md](signatures-without-avx512.md), [report-cost.md](report-cost.md) |
| Healthy p99 | Fewer packets between controllers | Kept. A storm's median fell from 45 to 39 ms, and its p99 stayed. | [healthy-latency.md](healthy-latency.md) |
| Healthy p99 | A turn for each report at once; no syncs, as a bound | No gain; about 4 ms, but unsafe. | the same |
| Two faults | Acks made on entering a term, and homes that decline needless copies | Kept. With other changes, the p99 of `pause-bursts` fell from 331 to 238 ms. Here, with no bursts, it went from 98 to 94. | [changing-leader.md](changing-leader.md) |
| Two faults | An opening without handovers; applying during the gap | Not built. Each might save 20 ms of the stall, and this target needs 11. | the same |

The profile says that the rate's target cannot be met by ordering at all. The work that both share is 38 of Cairn's 50 µs, and CometBFT takes 66, so free ordering would give a ratio of 1.7. With AVX-512 the
signatures cost about a quarter of that, and the ratio should be higher. That has not been measured.
