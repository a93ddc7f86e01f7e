# The national hurricane on one machine

Seven controllers, 120,000 simulated switches and the readers share 32 cores. The leader and its successor crash at each of three bursts in 30 s. Times are in ms. No run here lost an update, failed a read or had a violation.

## Threads for each controller

Each controller took all 32 cores for its own. So a collection, a start or a rebuilt index ran on 32 threads or more, and I suspected that of holding up the other six. The lab now gives each twice its part, which is nine.

These runs have no services, and were played in this order on an EPYC virtual machine, with seed 7. The wait is how long its CPUs waited for the host's.

| Threads | Wait, s | p50 | p99 | Worst 5 s | Load, s | Slowest first vote, s | Cores | Harness lag, p99 | Reference storm with crashes, p99 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 32 (2c484cfa) | **257** | 181 | 1,638 | 2,052 | 48 | 5.1 | 2.8 | 410 | 212 |
| 9 (daf56070) | **279** | 187 | 669 | 737 | 48 | 4.8 | 2.6 | 205 | 183 |
| 32 | **248** | 1,273 | 7,853 | 9,038 | 52 | 7.6 | 2.6 | 2,317 | 184 |
| 9 | 10 | 149 | 419 | 526 | 41 | 3.0 | 2.7 | 145 | 187 |
| 32 | 5 | 153 | 448 | 475 | 44 | 3.6 | 2.8 | 122 | 185 |
| 9 | 4 | 145 | 402 | 433 | 42 | 3.1 | 2.8 | 122 | 172 |

On a quiet host the difference is within the noise. On a starved one nine did far better, but that is one run against two. They were kept, and are also nearer to the eight cores that a controller is meant to have.

## With 200,000 services

These ran on a Xeon virtual machine, with seed 6 and profiles on. Other work ran beside them, at a far lower priority.

| | 65184d8a | A later build, with [larger rare rounds](bugs/repairs-lag-in-disaster.md), nine threads and the heap's quick start |
|---|--:|--:|
| p50; p99; worst 5 s | 207; 507; 741 | 203; 700; 923 |
| p99 of each of the first four seconds, before any fault | 140–193 | 132–146 |
| p99 for switches that boot | 1,017 | 999 |
| Loaded; then all paths; and their bypasses, s | 41; 36; 49 | 50; 39; 50 |
| First vote, s | 4.8–6.8 | 3.5–6.5 |
| A controller's cores; MiB | 3.6; 3,375 | 3.2; 3,309 |
| Restored, p99; settled after, s | 47; 67 | 46; 68 |

## Where the time goes now

In a burst that meets a crash, half of the reports are cut by 150 to 200 ms, and have receipts by 335 to 535. The simulator, whose CPU is free, gives a p99 of about 235. The rest is CPU, on a machine that has one to four cores idle:

- **The simulated switches play a burst up to 145 ms late,** which counts. That is about all of the miss in the quiet runs above.
- **With services, the worst window is not a burst's.** It is when rebooted switches get their rules while two controllers are still starting. Their links' reports waited for the credit that those rules had used.
  7afe26b2 lets links go without credit, and was not played at this size. A boot also takes 160 to 350 ms to its first signature then, and may choose a controller that has just refused it.

## Other rows, with another seed

99dd2047 was then played with seed 9 on another EPYC machine, in turn with the release, which played only the reference storm. Each cell is the p99 and that of the worst 5 s, and then the harness's lag at p99.
Our three rounds waited 141, 231 and 74 s for the host's CPUs, in 560 s each. The release's waited 105, 19 and 2, in about 105.

| Drill | First | Second | Third |
|---|---|---|---|
| `storm`, the release | 134, 139; 15 | 99, 101; 15 | 89, 94; 13 |
| `storm` | 126, 129; 26 | 123, 133; 36 | 100, 113; 26 |
| `storm+crashes`, the release | 221, 245; 26 | 250, 252; 18 | 213, 230; 13 |
| `storm+crashes` | 179, 189; 26 | 207, 215; 30 | 182, 189; 30 |
| The hurricane with no services, and no faults | 781, 916; 172 | 537, 660; 122 | 352, 442; 145 |
| Two forge, replay and hide blocks | **5,251, 6,971**; 1,378 | **6,194, 7,743**; 1,948 | **6,670, 8,090**; 1,948 |
| Nine controllers; a site dies at each burst | 3,700, 4,232; 950 | 522, 635; 145 | 2,601, 3,311; 784 |

**So the 400 ms above is not robust.** With no faults at all, two of these runs are slower than those with crashes. I did not find out whether the seed, the host or the few commits between made that difference.

**Two liars still cost seconds.** Both were convicted, and nothing was lost. The simulated switches took 10.5 cores in place of 6.6, and ran up to 2 s late. The same drill had a p99 of 477 ms on separate machines, on an earlier commit.
My guess is that the fixed retry of 240 ms feeds itself once the machine is full, since a switch that has booted does not back off. It was not traced, and a regression since that commit is not ruled out.
