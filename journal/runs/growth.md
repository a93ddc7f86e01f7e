# Growth

*This report was a page of the manual up to 4f6cd8d. The current figures are in [performance](../../docs/performance.md).*

This page says how Cairn behaves with more controllers and on a larger network. In a storm of 5,000 updates a second, the promised p99 of 500 ms held with 4, 7, 13 and 31
controllers. With more than seven, liars that lead one after another can [exceed it](../../docs/reference/protocol.md#the-worst-delay) for that stretch. At ten times the network it held with no fault, with a wiped controller, and with two controllers paused at each burst. **It did not hold there when two controllers were killed
and restarted every 10 s.** One cause of that has since been fixed, but the run has not been repeated. No run lost an update.

All figures in the tables of results are of the fourth release (commit 0efbb73), and each controller had a virtual machine of 4 cores to itself. [performance.md](performance.md#method) describes the machines and the storm. It also shows how the
highest [rate](performance.md#rates) grows with cores. Times are in ms unless a unit is given.

## More controllers

These are storms on the reference network: the drill `long` for 7 controllers, and `controllers-N` for the others. The clusters of 13 and 31 stood in one site, and the lab added the round trips. The checker passed every run.

| Controllers | Runs | p50 | p99 (target 150) | Worst 5 s | Cores | MiB | Load (s) |
|---|---|---|---|---|---|---|---|
| 4 | 3 | 40.8–49.8 | 126–165: **missed** in two runs | 130–199 | 1.29–1.41 | 492–523 | 8.2–10.1 |
| 7 | 3 | 39.9–43.5 | 112–156: **missed** in one run | 131–291 | 1.16–1.40 | 497–517 | 8.2–10.4 |
| 13 | 3 | 57.0–59.7 | 126–129 | 133–136 | 1.26–1.31 | 475–509 | 8.6–9.2 |
| 31 | 1 | 91.4 | 158: **missed** | 174 | 1.36 | 598 | 25.2 |

![Latency, CPU and load time by the number of controllers](controllers.svg)

`lab/bench/plot` draws that from [controllers.csv](controllers.csv).

No run changed its leader or failed a read, and a controller's CPU hardly depends on the size of the cluster. The median rises because a larger cluster cuts blocks less often, since each block costs
every member two votes from every other. The p99 is set by the bursts, as it is with seven controllers; see [why targets are missed](performance.md#why-targets-are-missed). The misses with 4 and 31 were not profiled
separately. Give each controller real cores, since several that share a small machine fall far behind a storm.

## Ten times the network

The drill `tenfold` has 120,000 switches, 1.8M links and 20M flows, and all its switches boot at once. The switches of one site share a socket to each controller, because of the machines' limit on open
files, but each has its own TLS session. The export and the check run on a machine with 32 GiB. Each drill was played once, with `--load 0 --gen '--seed 11'`.

| Drill | p50 | p99 | Worst 5 s | Cut to route, p99 | Failed reads | Boot (s) | Peak MiB |
|---|---|---|---|---|---|---|---|
| `tenfold` | 45 | 123 | 141 | 140 | 0 | 96 | 2,892 |
| `tenfold+wipe` | 55 | 294 | 365 | 206 | 0 | 112 | 2,933 |
| `tenfold+pause-bursts+seconds-20` | 54 | 366 | 499 | 364 | 0 | 93 | 2,795 |
| `tenfold+kill-bursts+seconds-40` | 118 | 2,892 | 6,189 | 4,929 | 6,714 | 88 | 3,061 |

The checker passed the last three. It failed the first because the lab lost its connection while it exported one of the seven controllers. It found nothing wrong in that run's log, its reads or the other six exports.

| What | Target | Measured |
|---|---|---|
| The storm's p99 | ≤ 150 | 123 |
| The p99 with two controllers paused at each burst | ≤ 500 | 366 |
| The p99 with two killed at each burst | ≤ 500 | 2,892: **missed** |
| A wiped controller votes again | ≤ 15 s | 10.2 s |
| Failed reads | none | none in three drills, and 6,714 of 92,000 with the kills: **missed** there |
| From a cut to a route, with no fault | ≤ 120 | 140: **missed**. A cut alone takes 124 to commit at p99. |
| All switches booted and certified | ≤ 90 s | 88–112 s: **missed** in three runs of four |
| Peak memory | ≤ 2.5 GiB | 2.7–3.0 GiB: **missed** |

[journal/tenfold.md](../tenfold.md) has the profiles behind the next three sections, which come from slightly earlier builds, and the figures of each design that was tried.

### Why repeated kills broke the promise

The drill kills the leader and its successor every 10 s, and restarts them after 3 s. The updates of the first burst had a p99 of 333. After that, recovery cannot keep up with the faults, for these reasons:

- A controller takes 4 to 7 s from its start to its first vote. If it takes over 7 s, the next two kills end the quorum.
- It takes back 1,200 sessions a second, and so needs 35 to 50 s for all of its switches. After a few rounds tens of thousands of switches have no home, and their reports wait for a handshake.
- The longest waits, of 5 to 7 s, began at a restart and ended when that controller was up. Their [likely cause](../bugs/call-waits-on-starting-home.md) is fixed.
- A restarted controller needs 3 s to build its first bounds for [route searches](../../docs/using/routes.md), and about 40 s for the faster ones. When most controllers have just restarted, reads probably queue behind slow searches until they fail.

### Why the boot is late

The switches get their first homes in about 40 s, and their links are up by about 80 s. The rest is one switch's table of a million flows. A switch has a bounded number of reports under way, so that table needs some hundreds of
commits one after another, and a commit takes seconds while the crowd boots. The machines that play the switches also use over 6 of their 8 cores.

### Where the memory goes

This is a controller with 60,000 sessions, at the end of a storm.

| MiB | For |
|---|---|
| 1,265 | the view, with its recent versions and free cells |
| 400 | the switches' sessions, of which 290 is TLS state |
| 280 | room for garbage between collections |
| 175 | the route graph and its bounds |
| 165 | the tables that speed up checking each switch's signatures |
| 95 | the plan |
| 85 | recent blocks, kept for peers and mirrors |
| 275 | all else, with the runtime and the program |

Halving the room for garbage would save 140 MiB, but a collection takes 1.1 s of CPU and would then come every 2.5 s. A TLS record
layer of Cairn's own would save 240 MiB. There is none, because all controllers would run it on input from any switch.

## What breaks first at a hundred times

These limits are reckoned from the figures above for 1.2 million switches, and are not measured. They are in the order in which they would be met.

| Limit | Why | What would come next |
|---|---|---|
| Recovery from faults | It is already the limit at ten times. A start would take 40 to 70 s, and taking back 400,000 to 600,000 sessions would take 6 to 8 minutes. | Relays that hold the sessions, so that a controller's death ends none. They need no trust, as reports are signed and receipts proved. |
| Memory | A controller would need about 28 GiB, of which 12 is the view and 4 the sessions. One collection would take 11 s of CPU. | The same relays, and then a cluster for each region. |
| Booting | It would take about 15 minutes. A table of 10 million flows alone needs 200 s, at the 50,000 a second that one switch may send. | Relays that also take the handshakes, and more reports under way for a booting switch. |
| Heartbeats | One a minute from each switch would be 20,000 reports a second, which is four storms. | Lengthen the period with the network. |
| Routes | A search takes about 20 µs on the reference network and 100 to 200 at ten times, so about 1 ms here. That is a whole core at the storm's rate of questions. The first bounds would take 25 s to build. | Routes from [mirrors](../../docs/operating/mirror.md) and local copies, and bounds for each region. |
| One log | Every controller checks and applies every update, and holds the whole view. | A cluster for each region, under one plan, with routes joined at the borders. |
