# Leaving Go's runtime alone

## The problem

eb3a524 fought the runtime in six ways, each with its own good reason at the time ([block-cost.md](block-cost.md), [highest-rate.md](highest-rate.md),
[collector-threads.md](collector-threads.md), [view-memory.md](view-memory.md)):

- alarms that slept in the kernel, with a `linkname` to keep the runtime's monitor quiet;
- five more threads than cores;
- giving those up again round each collection;
- a predictor that started collections before the runtime did;
- moving the heap to huge pages;
- a heap that filled 940 MiB, whatever the container allowed.

Most were answers to a collector that walked the view, or to signatures that filled every core. With [the arena](arena.md) and cheaper signatures,
the rule was to keep one only if it still gained a tenth. None did. 7e7dd35 removed them. Spare threads came back later, for the boot: see [changing-leader.md](changing-leader.md#why-an-honest-leader-is-late).

## Threads and timers

Runs on separate machines differ by more than these settings do. So within one run all seven controllers changed their setting every 10 s, in
turn, and each setting met several bursts. The heap's settings were Go's own in the first run, and `GOGC=50` in the others. The checker passed on all. Other work
loaded the hosts, more in the later runs, so compare only within a column.

Each cell has a controller's cores, the median wait between bursts, and the median over the bursts of their p99, in ms.

| Setting | Storm, old ordering, 5 bursts each | Storm, lanes, 5 each | Storm, lanes and a faster harness, 4 each |
|---|---|---|---|
| Spare threads, kernel alarms and the `linkname`, as before | 1.01; 47.4; 215 | 1.17; 61.8; 254 | 1.16; 63; 272 |
| Without the `linkname` | 1.05; 48.0; 313 | 1.19; 62.8; 460 | |
| Spare threads, Go's timers | 1.03; 47.7; 210 | 1.17; 61.2; 253 | 1.19; 63; 403 |
| **Neither** | 1.01; 46.5; 218 | 1.16; 60.2; 297 | 1.17; 64; 181 |
| Neither, with a `timerfd` that wakes Go's poller on time | 1.04; 46.7; 221 | 1.18; 59.4; 294 | 1.17; 62; 183 |

One setting's bursts range over a factor of two, so the last figures of the first and fourth rows do not differ. The `linkname` did matter, but only as a cure for the kernel alarms.

At 30,000 updates a second those hosts were overloaded under every setting. The median wait in two periods of each was 560 and 566 ms as before, and 561 and 770 with neither;
with the `timerfd` it was 593 and 554. That shows no tenth either, but it is weak evidence, and should be repeated on quiet hosts.

On a normal day the medians of two periods were 57 and 53 ms as before, 53 and 53 with neither, and 49 and 51 with the `timerfd`. That last 6% is
under the bar, but it is the one setting worth trying again if a normal day's target is missed by a little.

I had expected to keep exact timers, since an idle Go process fires its own up to a millisecond late. A controller in a storm is seldom idle for that long. The lab's
delays on one machine do need them: they were a median of 630 µs late, and 87 with the `timerfd`. So that lives in `lab/wan`.

## The heap

| In a long storm | Go's memory, MiB | The arena's | Greatest resident size of any controller |
|---|---|---|---|
| The fixed size and the predictor, with the arena (20 s) | | | 1,025 |
| `GOGC=100` | 300 to 357 | 224 to 232 | 682 |
| **`GOGC=50`** | 230 to 268 | 184 to 192 | 526, 506 |

About 140 MiB of Go's heap is live: recent blocks kept for peers and mirrors, the switches' connections and key tables, and the routes' bounds. The plan's 180,000
links were already flat arrays. Its switches are still a few objects each.

Collecting more often also frees the arena's nodes sooner, which I had not counted on. So one setting stays: `GOGC=50`, for a quarter of the memory.

## The last three, each by itself

The predictor, the page moves and the fixed size had been taken out together, and timed only together. So each was later put back alone, as
7e7dd35's parent had it, in a build of e108570 that was never committed. The predictor and the page moves ran with `GOGC=50`.

The storms are of 20 s, on one quiet 32-core machine without AVX-512, with `GOMAXPROCS=4`. They were played in the table's order and then backwards, and
each cell has both runs. Cores and memory are those of the controller that used most. The checker passed on all.

| Put back | p50, ms | p99, ms | Cores | MiB |
|---|---|---|---|---|
| Nothing | 31.4, 30.9 | 93, 95 | 1.49, 1.45 | 481, 482 |
| The predictor of collections | 30.7, 31.1 | 90, 96 | 1.39, 1.50 | 475, 474 |
| The heap's move to huge pages | 30.7, 30.9 | 96, 93 | 1.36, 1.46 | 493, 491 |
| A heap that fills 940 MiB | 30.8, 31.4 | 92, 100 | 1.45, 1.54 | 1,035, 1,046 |

The last two should matter most where there is most garbage. So they also met 40,000 reports a second for 15 s, on separate 4-core machines, once each. The costs are the
means of the seven controllers' profiles, in µs a report.

| Put back | Collecting | All | p99, ms | MiB |
|---|---|---|---|---|
| Nothing | 2.0 | 38.3 | 685 | 726 |
| Huge pages | 1.7 | 37.4 | 538 | 660 |
| 940 MiB | 1.7 | 40.2 | 555 | 1,224 |

One controller fell behind in the first of those runs and had to catch up, which the other two were spared. A p99 at this rate differs by a half between runs of one build, so only the costs say anything.
None of the three gains a tenth, and all stay out. The large heap gains so little because the arena starts collections of its own.

## Garbage

The aim of 500 bytes a report is missed. At 40,000 updates a second a controller allocated about 2,500 bytes an update, which came two to a report:

| Share | For |
|---|---|
| 22% | a peer's frame, and then the copy of its entries that decoding makes |
| 21% | parsed entries |
| 17% | routes' landmarks and bounds |
| 16% | final blocks, encoded twice to keep for peers and mirrors, and growing buffers |
| 3% | applying |

All collecting was 5.5% of the controller's CPU in that run. A report's own bytes, held once, and its parsed form are already 600 bytes, so the aim needs buffers
that are reused across the socket, the lanes and the log.

## Containers

Go has followed a cgroup's CPU limit by itself since 1.25, unless the program sets `GOMAXPROCS`, as this one did. It does not read the memory limit, and would not count the arena
against it. `internal/memory` reads it with `automemlimit`, and gives Go nine tenths of it less the arena's slabs. That arithmetic is tested; no drill has run under a cgroup's limit.

## Ten times the network

One controller reached 3.04 GiB while all 120,000 switches booted, against a target of 2.5. On those busy hosts the boot had not ended after about seven minutes, and I stopped it, so no storm or wipe was timed. By its huge pages about 1.2 GiB was the arena. The rest was Go's heap, of which I took no profile.
