# What the fixes after 13b75d06 cost

The two commits were timed in turn on one 32-core machine that ran nothing else, three runs each, with `figures --gen '--seed 211' ./cairn-lab storm+crashes long-outage`.
4378092b has the first fixes of orders, epochs, "saved", switches and bridges, and not those that followed their trials. No update was lost.

| | 13b75d06 | 4378092b |
|---|---|---|
| `storm+crashes`: p99, ms | 171, 160, 212 | 188, 206, 168 |
| Its worst 5 s | 181, 164, 216 | 192, 216, 175 |
| A controller's cores | 1.76, 1.75, 1.79 | 1.86, 1.77, 1.74 |
| A controller's MiB | 512, 507, 513 | 555, 522, 529 |
| `long-outage`: p99 with the 10 s of outage, ms | 10,288, 10,235, 10,257 | 10,323, 10,273, 10,260 |
| Its backlog, s | not printed | 1.88, 1.90, 1.77 |

The p99s with crashes overlap, and memory is a little higher. `long-outage` now breaks promise 4 by the drill's own verdict, with a p99 of 1,286 to 1,467 ms from the quorum's return.

A second series, of 6bb447e3 with writes, crashes and lies, gave no comparison. I (a model) had allowed each run 220 s, and five of the six were cut off, two of them the release's.

## With the later fixes

b36f5b1a was timed in the same way, one drill at a time, with seed 5209. No run lost an update or failed a read.

| | 13b75d06 | b36f5b1a |
|---|---|---|
| `storm`: p99, ms | 127, 91, 96 | 94, 100, 108 |
| Its worst 5 s | 131, 94, 98 | 95, 103, 110 |
| A controller's cores | 1.70, 1.60, 1.58 | 1.58, 1.64, 1.62 |
| `storm+crashes`: p99, ms | 163, 156, 150 | 177, 198, 169 |
| Its worst 5 s | 164, 158, 155 | 180, 200, 175 |
| A controller's cores | 1.69, 1.71, 1.66 | 1.87, 1.82, 1.72 |
| `storm+lies`: p99, ms | 109, 99, 97 | 97, 112, 102 |
| Its worst 5 s | 160, 146, 142 | 132, 132, 159 |
| A controller's cores | 1.57, 1.57, 1.55 | 1.63, 1.55, 1.61 |

With crashes, every run is worse than every one of the release: by 13% in the median p99, and 8% in CPU. Which fix costs that is not known. The host kept the release's first run of `storm` waiting for 47 s, and the others for 11 s at most.

In all three runs of `storm+lies`, b36f5b1a's drill says that promise 4 is broken. The switch whose key was stolen had a p99 of 4.6, 6.8 and 5.5 s. The release's drill does not fail on that, and its figure was not kept, so the two cannot be compared.

## With the ledger, and the fixes of transit and tables

18abcdf2 was timed in the same way, with seed 7841. No run lost an update, failed a read or had a violation.

| | 13b75d06 | 18abcdf2 |
|---|---|---|
| `storm`: p99, ms | 119, 94, 92 | 92, 96, 104 |
| Its worst 5 s | 124, 100, 95 | 95, 103, 107 |
| A controller's cores | 1.69, 1.56, 1.62 | 1.64, 1.59, 1.57 |
| A controller's MiB | 532, 513, 527 | 518, 593, 594 |
| `storm+crashes`: p99, ms | 176, 184, 168 | 178, 179, 161 |
| Its worst 5 s | 181, 187, 173 | 186, 183, 167 |
| A controller's cores | 1.74, 1.79, 1.66 | 1.75, 1.78, 1.71 |
| A controller's MiB | 533, 526, 505 | 532, 554, 526 |
| `storm+lies`: p99, ms | 128, 156, 129 | 126, 106, 137 |
| Its worst 5 s | 134, 191, 132 | 130, 140, 139 |
| A controller's cores | 1.65, 1.64, 1.58 | 1.67, 1.57, 1.65 |
| A controller's MiB | 515, 518, 511 | 540, 574, 521 |
| The robbed switch's p99, s | not printed | **19.4, 1.6, 6.1** |

The p99s and the cores overlap in every drill. Median memory is higher by 13%, 1% and 5%. All three runs of `storm+lies` again break promise 4 for the robbed switch, which is [traced](bugs/robbed-switch-reports-late.md).

The 13% with crashes did not show again, but that is no proof of a gain: the median stayed at 178 against b36f5b1a's 177, while the release's rose from 156 to 176.
The host kept the release's runs waiting longer: 18 s in its first `storm`, 11 and 25 in its first two with crashes, and 39 and 150 in its first two with lies. 18abcdf2's first with lies waited 30 s, and every other run 5 s at most.

A write's extra round trip, the new records of services, the laying of constrained paths and the bridges' extra flows are still **not timed**.

## At 15d477bd

15d477bd was timed in the same way, again with seed 7841, on 32 cores of an AMD EPYC. These are all the runs. None lost an update, failed a read or had a violation.

| | 13b75d06 | 15d477bd |
|---|---|---|
| `storm`: median, ms | 38.1, 38.0, 37.5 | 37.7, 38.0, 37.7 |
| Its p99 | 110, 99, 97 | 102, 104, 99 |
| Its worst 5 s | 115, 109, 98 | 107, 108, 107 |
| From a cut to a verified route, p99 | 120, 120, 116 | 113, 134, 109 |
| A controller's cores | 1.58, 1.60, 1.55 | 1.58, 1.61, 1.58 |
| A controller's MiB | 527, 537, 519 | 532, 557, 557 |
| The wait for the host, s | 1.4, 1.7, 0.7 | 1.4, 1.5, 1.2 |
| `storm+crashes`: p99, ms | 183, 161, 170 | 180, 211, 165 |
| Its worst 5 s | 188, 171, 173 | 185, 216, 167 |
| From a cut to a verified route, p99 | 199, 181, 193 | 199, 220, 187 |
| A controller's cores | 1.68, 1.65, 1.63 | 1.69, 1.74, 1.75 |
| A controller's MiB | 512, 514, 529 | 592, 528, 532 |
| The wait for the host, s | 1.1, 2.1, 0.8 | 1.4, 2.5, 1.0 |
| `storm+lies`: p99, ms | 358, 238, 230 | 167, 211, 118 |
| Its worst 5 s | 379, 341, 331 | 211, 256, 143 |
| A controller's cores | 1.60, 1.70, 1.62 | 1.66, 1.63, 1.68 |
| A controller's MiB | 531, 508, 526 | 522, 553, 610 |
| The robbed switch's p99, s | not printed | **12.8, 3.7, 5.8** |
| The wait for the host, s | **424, 380, 179** | **247, 217, 116** |

Without faults the median p99 is 3% higher, and with crashes 6%, but the ranges overlap in both. With crashes every run took more cores than every one of the release, by 5% in the median.
Median memory is higher by 6%, 4% and 5%. It was higher in every drill of 18abcdf2 too, so that cost is probably real.

**The latencies with lies cannot be compared.** The host kept all six runs waiting for over 100 s, and the release's longer in each pair, so the lower p99s show no gain. That series was not repeated.
All three of 15d477bd's runs with lies failed by the drill's own verdict, since they break promise 4 for the [robbed switch](bugs/robbed-switch-reports-late.md). The release's drill does not judge that.

What the previous section lists as not timed is still not timed.

## After 5be4ffd7

The fixes of folders, clocks and writes, and rules 4, were timed in turn with 5be4ffd7 on 32 cores, with `figures --gen '--seed N' ./cairn-lab storm+crashes`. These are all the runs. None lost an update, failed a read or had a violation.

| Seed 30417 | 5be4ffd7 | 10b9798e |
|---|---|---|
| p99, ms | 172, 223, 164 | **825**, 168, 195 |
| Worst 5 s | 174, 263, 166 | **858**, 175, 199 |
| The wait for the host, s | 8, 549, 7 | 558, 34, 58 |

| Seed 61283 | 5be4ffd7 | b8f76be3 |
|---|---|---|
| p99, ms | 159, 169, 159, 161 | 169, 162, 169, 168 |
| Worst 5 s | 167, 174, 170, 168 | 177, 170, 172, 171 |
| A controller's cores | 1.83, 1.75, 1.72, 1.81 | 1.84, 1.90, 1.75, 1.87 |
| Its MiB | 520, 563, 549, 570 | 572, 542, 538, 560 |
| The wait for the host, s | 6, 3, 3, 3 | 5, 2, 1, 15 |

One run broke promise 4, while the host withheld nearly half of the CPU that was asked for. The release met as long a wait once and kept the promise, but its loading took 25 s in place of 10, so much of that wait may have come before its storm.
So I (a model) timed a second series, and that host was quiet. There the median p99 is 5% higher, inside the release's range, and the cores 4% higher. The watch of the folder is the likely cost; it was not timed by itself in a storm.
