# The baseline

The tag `first-version` is commit e82bdf26e769. Later speed is measured against it. It is the first
commit that was run through the whole 120 s storm on separate machines and kept the promise.

All runs: 12,000 switches, 180,000 links, 2M flows, 5,000 updates a second with a burst of 4,000 every
10 s, 2,000 verified routes a second, round trips of 10, 20 and 25 ms. Every run certified or excused
every update, and the checker found no violation.

| Commit | Where | Storm | p50 / p99, ms | Leader changes | Load, s | Cores, MiB |
|---|---|---|---|---|---|---|
| 2176188 | one 32-core machine, load average 70-110 from other work | 120 s | 69 / 3,440 | 27 | 33 | 1.44, 1,549 |
| f4e5d7a | the same, load average about 80 | 120 s | 39 / 934 | 17 | 47 | 1.94, 1,012 |
| e0a3fb4 | seven 4-core virtual machines, three more for the switches | 30 s | 43 / 394 | 4 | 31 | 1.49, 1,331 |
| **e82bdf2** | the same | 120 s | 44 / 322 | 5 | 16 | 1.52, 1,182 |
| e82bdf2 | one quiet 32-core machine, `--rtt 10,20,25` | 20 s | 43 / 389 | 2 | 21 | 2.19, 883 |

docs/performance.md has the later runs of it, alternating with the final code.

## What measuring taught

- A busy machine says nothing about latency. Raising the drill's priority did not help, since the
  kernel shares cores between login groups first.
- Virtual machines drift. One binary (f7b40cb) gave a median of 46 ms, and 79 and 80 ms twenty minutes
  later, when about twice as many of our machines were running. For a while that looked like a
  regression in the code between. Only old and new side by side, at the same time, showed that it was not.
- Three rounds of runs had the export of all 2M flows running in mid-storm, by a mistake in a script.
  Their figures, in leader-window.md, are worse than they should be, and fit only for comparing with
  each other.

## The baseline for lanes

Commit aecfc70 completes the repairs of stalls in the design with the leader on the data path. The ordering by lanes is measured against it, as well as against
the commit just before lanes landed, which has the same cost for a report.

These are single storms of 20 s on seven 4-core virtual machines, with the leader and its successor lying. Every update was certified, and the checker found no violation.

| Commit | Drill | p50 / p99, ms | Worst 5 s | Longest gap | Leader changes |
|---|---|---|---|---|---|
| eb3a524 | `storm` | 46 / 192 | 214 | 40 | 0 |
| aecfc70 | `storm` | 56 / 220 | 248 | 52 | 0 |
| aecfc70 | `outrun` | 58 / **1,204** | 1,444 | 1,430 | 2 |
| aecfc70 | `postdate` | 60 / 274 | 323 | 295 | 3 |
| aecfc70 | `postdate-stolen` | 62 / 236 | 301 | 143 | 2 |
| aecfc70 | `jam` | 54 / 210 | 219 | 57 | 0 |
| aecfc70 | `pad` | 52 / 258 | 297 | 60 | 0 |

So the smallest fix did depose both outrunning leaders, which eb3a524 never did in the simulator, but on real machines it took too long for the promise. The simulator had given 326 ms.
No further patch was tried, since lanes remove the attack: a leader that carries no data cannot bury its voters in blocks.
The two `storm` rows are fifteen minutes apart, and so say nothing about the code between.

## The whole release, in turn with the earlier ones

One 32-core machine without AVX-512, nothing pinned. Each run is `cairn-lab gen meridian --seconds 20`, then `drill --rtt 10,20,25 --switches-per-process 4000`. The checker passed each.

| commit, run | p50 | p99 | worst window | link-down p99 | cut to route p50 / p99 | load s | cores (7 controllers) | MiB | host wait s |
|---|---|---|---|---|---|---|---|---|---|
| eb3a524 1 | 38.4 | 109.4 | 117.6 | 117.0 | 61 / 144 | 16.9 | 1.23-1.30 | 945-960 | 22 |
| cbd1d79 1 | 34.0 | 116.3 | 129.7 | 120.1 | 54 / 153 | 12.4 | 1.50-1.56 | 500-541 | 9 |
| eb3a524 2 | 35.0 | 103.8 | 107.8 | 107.2 | 53 / 124 | 13.1 | 1.07-1.17 | 929-958 | 2 |
| cbd1d79 2 | 34.0 | 115.0 | 126.4 | 124.2 | 56 / 167 | 11.1 | 1.50-1.55 | 479-551 | 2 |
| eb3a524 3 | 35.6 | 98.6 | 101.7 | 101.3 | 55 / 122 | 13.1 | 1.12-1.21 | 936-961 | 5 |
| cbd1d79 3 | 35.8 | 146.6 | 153.2 | 152.6 | 55 / 244 | 13.1 | 1.62-1.67 | 500-558 | 35 |

| commit, run | p50 | p99 | worst window | max | cut to route p50 / p99 | load s | cores | MiB | leader changes |
|---|---|---|---|---|---|---|---|---|---|
| e82bdf2 1 | 39.4 | 295.1 | 306.0 | 330 | 81 / 332 | 20.4 | 2.03-2.23 | 858-889 | 0 |
| cbd1d79 1 | 34.6 | 114.1 | 134.3 | 188 | 55 / 160 | 14.6 | 1.59-1.64 | 479-538 | 0 |
| e82bdf2 2 | 37.8 | 293.2 | 308.7 | 324 | 78 / 335 | 16.3 | 2.07-2.26 | 823-887 | 0 |
| cbd1d79 2 | 34.6 | 111.4 | 116.4 | 143 | 55 / 240 | 11.9 | 1.56-1.60 | 480-548 | 0 |
| e82bdf2 3 | 40.8 | 282.9 | 311.1 | 324 | 86 / 351 | 17.3 | 1.94-2.11 | 837-906 | 1 |
| cbd1d79 3 | 34.8 | 124.5 | 131.3 | 363 | 60 / 206 | 11.8 | 1.62-1.69 | 493-550 | 0 |

## The figures at 0efbb73

docs/performance.md has these runs. They were not played in turn with cbd1d79, three hours earlier on other hosts, so only large differences count.

| | cbd1d79 | 0efbb73 | |
|---|---|---|---|
| Storm, median; p99 | 45-52; 116-141 | 40-44; 112-156 | |
| `pause-bursts`, p99 | 277-329 | 246-273 | |
| `kill-bursts`, p99 | 320-367 | 332-441 | Worse, not traced. |
| `isolate-bursts`, p99 | 310-353 | 294-371 | |
| `replan`, worst 5 s | 335-457 | 134-154 | |
| `rate-60k` on 4 of 8 cores, p99 | 261-411 | 140-184 | |
| `overload-120k`, link-downs' p99 | 1,807 | 2,828-3,149 | Worse. The holds were tuned at 80,000 to 90,000 on small machines, and this drill was not played meanwhile. The switches' machines ran 120-200 ms late. |
| `long-blackout`, drain, s | 3.5 on large machines | 4.2-7.1 on small ones | No gain, and perhaps a loss. |
| Load, s | 11.6-14.0 | 8.2-10.4 | |

### Switches with only liars for homes

The 30-minute storm had four spells in which some switches waited for seconds, though the longest gap between commits was 506 ms.

| Second | The pair of lies that had just begun | p99 of the worst second | The round before |
|---|---|--:|---|
| 502 | `stuff`, `behind` | 1,042 | two kills |
| 582 | `freeze`, `swamp` | 4,180 | two kills |
| 742 | `replay`, `mute` | 1,821 | two kills |
| 822 | `bad-route`, `flood` | 956 | two kills |

Only a quarter of the pairs follow kills, so that is unlikely to be chance. In the worst spell the p99 fell by about a second each second (4,180, 3,491, 2,435, 1,944, 787), as it does when one group is held and then let go together. The
restarted controllers were voting by then. But each has 6,000 switches to take back, at 1,200 a second or a sixteenth of that while it is pressed, and the lies begin 4 s after the restart. This is inferred from the timeline and the
logs. The switches' own records were not read, and nothing was changed.

The fix to try first is in `agent/calls.go`. A switch whose report is overdue at every home that it has is as good as homeless, so its waiting spare handshake should be made again as a pressing one. In a backlog every switch is overdue, so that
may undo what [one home first](holding-back.md#a-boot) gained. Time it on `long-outage`, a load, and `tenfold+kill-bursts`. `marathon+skip-57+seconds-20` plays the worst two rounds. Alone on one machine it showed nothing (a worst 5 s of 290 ms), but other controllers led there, and reconnecting was cheaper.

### A pardon takes longer than four seconds

One `all-lies` run of three had a gap of 1.5 s. Two flooders had been pardoned 4 s before. One was still catching up. The other's peers had hung up on it again as its three seconds of grace ended, probably over junk that was still
on its way. Two new liars then made four controllers that did not count. It ended when the others, having no quorum, cut the debts to a second.

### Four seeds that did not replay

Every 53rd seed is played twice. Of 1,000,680 seeds at 0efbb73, four differed between their two runs. Those that I read had a lane that repeated one batch. The messages were the same up to a change of term, and after it the times of jobs differed. A search of the pure
packages' types for every loop over a map left one that could matter: `inherit` kept batches by digest, so of two equal ones it kept whichever cut the map gave last, and only one of them had been verified.
Either choice is right, but they cost different numbers of jobs. It now goes by height (96e98b6), and each of the four seeds gave one transcript in ten runs.

## The fourth release beside the earlier ones

Storms of 20 s, played in turn on one cluster of small machines, three times each. Each build ran under its own lab, with 4,000 switches in a process, and was given 25 s to load.

| Build | p50 | p99 | Worst 5 s | Cut to route | Leader changes | Cores | MiB | Load, s |
|---|---|---|---|---|---|---|---|---|
| The first version | 57.4–76.3 | 292–656 | 314–701 | 387–823 | 0–6 | 1.67–1.80 | 854–1,061 | 21.1–22.6 |
| The third release | 43.7–47.1 | 157–202 | 173–277 | 208–246 | 0–1 | 1.18–1.27 | 967–972 | 13.3–21.2 |
| The fourth release | 39.8–44.6 | 110–114 | 119–125 | 116–133 | 0 | 1.18–1.23 | 494–504 | 8.5–11.9 |

Without AVX-512 a controller [uses AVX2](../docs/design/view.md#signatures). These runs were played in turn on one 32-core Zen 3, with nothing pinned and the lab adding the round trips, on a build from shortly before 0efbb73:

| Build | p50 | p99 | Worst 5 s | Cut to route | Cores | MiB | Load, s |
|---|---|---|---|---|---|---|---|
| The third release | 35.1–37.9 | 94–129 | 106–136 | 109–156 | 1.19–1.28 | 958–961 | 12.8–17.2 |
| The fourth release | 31.8–32.8 | 79–103 | 86–106 | 99–118 | 1.39–1.51 | 519–540 | 7.3–8.4 |
