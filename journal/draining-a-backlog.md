# Draining a backlog

**The target** was a drain within 1 s of an outage's end, and a p99 of 500 ms with a quorum. **Neither is met.** The drain fell from about 5.4 s to about 1.5. The p99 did not fall.

All drills are `long-outage`: the reference storm, with dc1 cut off for 10 s, on one machine of 32 cores with AVX2. About 46,000 updates wait at its end.

| Seed 9043, three runs in turn | 17bc9f12 | 0fd1e96e |
|---|---|---|
| Drained, s | 5.5, 5.4, 4.4 | 1.5, 1.6, 2.0 |
| p99 with a quorum, ms | 1,370, 1,265, 1,179 | 1,392, 1,456, 1,539 |
| CPU that the host withheld, s | 19, 75, 32 | 4, 50, 118 |

The p99 was worse in each pair. Receipts now [wait for five disks](one-meaning-of-saved.md), which is slower on full cores; I did not time that apart.

## Three waits

| Cause | Fix | Gain by itself |
|---|---|---|
| `shard.sweep` forgot reports, and `grant` places in line, 8 s into an outage. Quiet switches repeat neither. | 411e77ba: an outage does not count. | 3,000 simulated switches on free cores took 3.0 to 4.0 s. With this and the next, the drill took 1.5, 1.3 and 1.8 (seed 9041). |
| A leader [piled up empty blocks](bugs/empty-blocks-delay-writes.md). | 7c95a5a3 | None in this drill, where the term ends. After 100 s without a quorum, a write takes 54 ms. |
| A switch asked for credit once. If that controller was cut off, and another gave the receipt with no credit, it sat out that one's quiet. | 687bbf62: it asks whoever's credit counts. | 1.6 s to 0.95 in the simulator, with three killed, slowed cores and one seed |

I found the third from the last switches' times in a drill: a receipt at 808 ms, and the next report signed at 1,489.
The first takes no more memory than before at worst. A switch could always leave 64 reports with a controller within 8 s, and that is still the bound.

## The rest is CPU

One run counted each controller's work every 40 ms, and another was profiled for the drain's first second.

| From the heal, ms | What happens | Idle cores of 32 |
|---|---|---|
| 0 to 110 | New connections, a new term, and the first certificate | 17 to 22 |
| to 240 | What was in the lanes commits, and the controllers turn writable. | 4 to 13 |
| to 450 | The four holders parse, verify and spread 16,000 reports. They reach dc1 about 100 ms after the others. | 1 to 5 |
| to 750 | Those commit, at about 50,000 a second. | 2 to 4 |
| to 1,200 | Their switches sign what waited, and about 13,000 fuller reports commit. | 2 to 7 |

In that second the controllers used 18 s of CPU, and the simulated switches 7. Signatures took 5.1 s, the controllers' system calls 2.0, their loops 1.8, receipts 1.4, applying blocks 1.2, and handshakes about 1.3 on both sides.
Nothing else reached 1 s but allocation. To be done in 500 ms, the drain would have to take about a third of that CPU, or to run on three times the cores.

## What failed

| Trial | Result |
|---|---|
| 9f116d1d: a standby carries at once what a carrier that was away most likely lacks. I took that wait for the p99's cause. | The p99 was 1,159, 1,170 and 1,128 ms, against 1,346, 1,142 and 1,091. Where switches reached both sides of the cut, the simulator made 18,800 submissions for 11,000, and took 1.25 s for 0.95. |
| df963f4d: a switch signs what waits at its first credit, with no receipt, so that one round does for two. | 1.05, 1.05, 1.1 and 1.65 s in the simulator, against 1.0, 0.95, 0.95 and 1.5, with a quarter more submissions |

## Not tried

- A stale controller could verify and spread reports during the outage. That would use the idle first 240 ms, and gain perhaps a tenth.
- Standbys still copy about half as many reports as are signed, in the simulator's drain.
- Separate machines, the national network, and drills with longer outages. An agent of 17bc9f12 still has the third wait.

**Tests.** `TestAControllerForgetsNoReportDuringAnOutage`, `TestASwitchAsksAQuietControllerThatWithholdsItsCredit`, and `TestAQuietCrowdsBacklogIsSavedWithinThePromiseAfterALongOutage`, which has free cores.

## A second look, for needless work (another model)

I counted signatures in the simulator, which runs the real replica and agent: 3,000 switches, a quarter of the reference storm, dc1 out for 10 s, seed 11. Counts are from the heal until the last change of the outage is saved, summed over seven controllers.
Slowed cores take 20 µs for a message and 60 µs for an entry. The counter was laid over `Memo.Verify`, and is not kept.

| dc1 was | Cores | Drained, ms | Reports | Checked in a batch | Verified | Verified again by the same controller |
|---|---|--:|--:|--:|--:|--:|
| cut from its peers | free | 280 | 7,252 | 70,819 | 50,645 | 0 |
| | slowed | 780 | 7,582 | 78,320 | 52,953 | 1 |
| cut from its switches too | free | 760 | 8,312 | 70,675 | 55,772 | 7 |
| | slowed | 1,020 | 8,381 | 90,674 | 56,256 | 4 |
| killed | free | 320 | 7,818 | 57,413 | 52,306 | 0 |
| | slowed | 880 | 8,275 | 87,058 | 55,490 | 3 |

- **No signature is verified twice.** I had guessed that the memo's four places for each switch would overflow in a backlog. They do not.
- **None is verified needlessly.** Each report is verified 6.7 to 7.0 times, once by each voter. Three would be enough to include an honest one, but the brief has every voter check the evidence.
- **Copies are a tenth to three fifths more entries,** and most on slow cores. Each costs a hash, a parse and its bytes, and no signature. They are what bounds a liar's delay, so I left them.
- To verify during the outage would move the first round's signatures, at the three homes of seven that hold each report. By the profile above that is about 5.1 s × 16/29 × 3/7, or 1.2 s of 25. It was not built.

The p99 is the same problem as the drain. Nearly every switch has a backlog, and its new changes go in order behind that. A drill has 50,000 updates with a quorum, of which 500 may be late, and those come in 100 ms.
So the p99 is under 500 ms only if the drain takes under about 600.

Nothing was changed, and no drill was played: the machine's load was over 300 throughout.
