# The figures of the eighth release

[The manual](../docs/performance.md) gives those of 56751163. Later commits changed only `cairnctl`'s check of a file, the dates in a service's history, tests and documents. The national runs are in [separate-machines](separate-machines.md#the-final-code).

## The reference network, in turn with the last release

One 32-core machine ran nothing else, but its host was busy for the first three runs. They were not repeated. Each cell has the median, the p99 and the worst 5 s in ms, the load in s, and the peak MiB.

| Seed | Commit | CPU withheld, s | `storm` | `storm+crashes` | `many-services+crashes` |
|--:|---|--:|---|---|---|
| 51001 | 5be4ffd7 | 3,203 | 95; 348; 380; 27; 554 | 87; 259; 280; 15; 524 | 215; 865; 951; 25; 1361 |
| 51001 | 56751163 | 1,577 | 57; 235; 264; 17; 650 | 62; 223; 229; 18; 655 | 56; 162; 173; 18; 892 |
| 51002 | 5be4ffd7 | 427 | 56; 197; 207; 15; 553 | 62; 188; 195; 14; 512 | 49; 195; 200; 9; 1351 |
| 51002 | 56751163 | 4 | 35; 86; 89; 11; 602 | 42; 142; 154; 10; 654 | 43; 187; 194; 12; 898 |
| 51003 | 5be4ffd7 | 2 | 38; 96; 100; 10; 525 | 46; 162; 167; 6; 516 | 51; 197; 203; 9; 1414 |
| 51003 | 56751163 | 2 | 35; 92; 96; 16; 723 | 42; 142; 144; 9; 828 | 43; 143; 150; 11; 935 |

The release broke promise 4 once, with services on the busiest host. On the one quiet pair the p99 fell by 4%, 12% and 28%.

**Three things are worse than in the last release.**

- The peak of memory without services, on every seed. [It is traced](socket-queues.md#the-peak-of-memory), and its fix is not in.
- The load, on the quiet pair.
- The backlog after 10 s with no quorum. `long-outage` drained in 5.7 s, where an earlier release took 1.7, and its p99 with a quorum was 770 ms. That is one run, and not in turn.
  I (a model) take it for the price of [asking a crowd for quiet](quiet-crowds.md). It was found after the last change of code, and not traced.

The drills that ran once had the seed 51021, on another 32-core machine that ran nothing else. Its host withheld 4 to 29 s of CPU from each. The comparison with CometBFT ran there too, and lost 407 s in five minutes.
Its search had four steps, so a highest rate can be up to a third too low: Cairn's first run passed at 64,751 and then failed at 91,401.

## The national network on one machine

`hurricane+crashes` with services ran in turn on 5be4ffd7 and the earlier c35d077d, with the seeds 41011 to 41013. The third run of c35d077d did not fit in the hour. All three of the release's were starved of CPU, the first by its host too.

| | 5be4ffd7 | c35d077d |
|---|---|---|
| p99, ms | 70,119, 4,569, 12,633 | 746, 297 |
| Worst 5 s | 75,381, 6,522, 14,314 | 879, 331 |
| From a failure with no backup to a working path, p99 | 124,208, 24,161, 40,664 | 2,149, 665 |
| Settled, s | 221, 54, 88 | 28, 26 |
| Loaded, s | 148, 105, 151 | 85, 69 |
| The slowest first vote, s | 30, 7.7, 14 | 7.3, 3.8 |

## Earlier figures

The manual had these until now. They are without services. Bold misses its target, and a star marks a run from which the host withheld over 100 s of CPU.

All but H's rows were measured on earlier releases. The commits, oldest first, are A f507d8e7, B 04bdc622, C 75a27fe6, E 266dd17e, F 94bb08db, G 15d477bd and H e1877c0e. The journal has the seeds of [the earlier ones](final-figures.md), and of [H beside the last release](where-the-time-goes.md#the-reference-storm).

### National

`+` follows `hurricane+no-services`. The target for the worst 5 s is 500.

| Faults | Drill | Target p99 | p99 | Worst 5 s | Commit |
|---|---|--:|---|---|---|
| None | `hurricane+no-services` | 150 | **347** | 363 | E |
| Two crash | `+crashes` | 300 | **389**, **366** | 401, 384 | E, F |
| Two pause | `+pauses` | 300 | **971**\* | **1327**\* | A |
| Two are cut off | `+cuts` | 300 | **362** | 395 | A |
| A site dies with the power grid | `grid-with-dc3+no-services` | 300 | **12756**\*, **386** | **19387**\*, **660** | A, C |
| Two lie | `+forge+replay+dark` | 450 | **791**\*, **642** | **880**\*, **945** | E, F |
| All restart in turn, and one lies | `+rolling+seconds-70` | 450 | **661** | **791** | A |
| Nine controllers lose a site | `+controllers-9+site-crashes` | 300 | **526** | **602** | E |

No read failed in those runs. A [storm of 30 minutes](national-marathon.md) ended after 14, when the simulated switches ran out of memory.

| What | Target | Measured | Commit |
|---|---|---|---|
| From a start to the first vote, `+crashes` | 3 s | 2.9, **3.2** | E, F |
| The same from an empty disk, `+wipe` | 8 s | 4.6 | A |
| All seven crash, `+all-crash`: commits resume | 4 s | 2.3, 3.7 | A, C |
| Their backlog is gone | 3 s | **19**, **28**; thousands of reads fail | A, C |
| An empty cluster certifies the network, in any national drill | 40 s | 37 to **49**; thrice **82** to **94** | A to F |

### Reference

| What | Drill | Target | Measured | Commit |
|---|---|---|---|---|
| No faults: median; p99 | `storm` | 28; 55 | **35**, **36**, **35**; **99**, **98**, **85** | H |
| From a cut to a verified route, p99 | | 75 | **123**, **127**, **110** | H |
| A controller's cores; MiB | | 0.7 | **1.3**, **1.4**, **1.3**; 714, 786, 749 | H |
| Its cores on a normal day | `normal` | 0.3 | **0.9**\*, **0.9** | B, C |
| Two crash: p99; worst 5 s | `storm+crashes` | 125; 200 | **139**, **149**, **147**; 140, 159, 154 | H |
| From a cut to a verified route, p99 | | 200 | 186, **211**, 183 | H |
| Two pause: p99; worst 5 s | `storm+pauses` | 125; 200 | **216**; **226**\* | B |
| Two are cut off | `storm+cuts` | 125; 200 | **276**; **288**\* | B |
| Two lie at each burst, with a stolen switch key: p99 | `storm+lies` | 150 | **167**\*, **211**\*, 118\* | G |
| Worst 5 s | | 300 | 211\*, 256\*, 143\* | G |
| That switch's p99, which breaks promise 4 | | 500 | **12.8 s**\*, **3.7 s**\*, **5.8 s**\* | G |
| Two tell 37 lies in turn, with a stolen switch key | `all-lies` | 150; 300 | **169**; **587**. That switch waited up to **108 s**. | C |
| Reads' p99, with 100 trunks unlit | `unlit-100+cores-3` | 120 | 78 | C |
| Quorum lost: stale. Back: commits; backlog gone | `long-outage` | 600; 500; 1000 | 453; 136; **1690**\* | B |
| Highest rate with a p99 within 500 | `rate-30k`, `rate-50k` | 100,000 on 4 cores | **30,000** on 2.2 cores, with a p99 of 88. At 50,000 it is 1371. | C, B |
| Reports a second in an overload | `overload-100k` | 90% of the highest | **73%**, with 4.2 updates each | B |

No read failed. One machine cannot offer the target rate, or give each controller 8 cores.

### Tenfold

| Drill | Target p99 | p99 | Failed reads | Commit |
|---|--:|---|--:|---|
| `tenfold+crashes` | 150 | **176**\* | 0 | B |
| `tenfold-50k` | 150 | **14 s**\* | **5,939** | B |
| `tenfold-50k+crashes` | 250 | **44 s** | **20,417** | C |

### Beside CometBFT

[Both order the same signed reports](../lab/docs/peers.md), on 3 cores a node, with no bursts or reads. The command is `go run . --out peers.json --systems cairn,cometbft --from 50000 --steps 6` in `lab/bench/peers`, at C.

| What | Cairn | CometBFT 1.0.1 | Ratio of medians | Target |
|---|---|---|--:|--:|
| Highest rate, thousands a second | 54.5, 54.5, 54.5 | 45.9, 50.0, 50.0 | **1.09** | 1.5 |
| p99 at 5,000 a second | 50, 49, 49 | 92, 92, 91 | **0.53** | 0.4 |
| The same, with two nodes stopped | 83, 85, 84 | 200, 200, 202 | **0.42** | 0.4 |
