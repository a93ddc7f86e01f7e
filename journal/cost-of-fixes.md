# What the fixes since 8d4d74e cost

Each table has three runs of each build, played in turn on an otherwise idle machine with 32 AMD EPYC cores, and gives every run. The network is the reference one.
The fixes were timed together, so no cost here belongs to one of them for certain.

## The storm, with no fault

    cairn-lab gen meridian net --seconds 25      # and an empty faults.csv
    cairn-lab drill net --out out --rtt 10,20,25

| | 8d4d74e | 7dbc1a3, with most of the fixes |
|---|---|---|
| Median, ms | 32.2, 32.2, 32.4 | 32.7, 32.3, 32.0 |
| p99, ms | 92.5, 89.4, 90.9 | 87.5, 73.9, 90.0 |
| A controller's cores | 1.48, 1.49, 1.51 | 1.57, 1.51, 1.49 |
| Its memory, MiB | 511, 514, 518 | 534, 539, 545 |

## Two kills in a burst, twice, and then all seven down for 6 s

The same with `--seconds 40`. The leader and its successor are killed at 5.01 and 15.01 s and restart 4 s later. All are killed at 24 s, and restart at 30.

| | 8d4d74e | a92d725, with all of them |
|---|---|---|
| The boot before the storm, s | 10.6, 7.7, 7.3 | 10.2, 10.0, 9.2 |
| The worst second's p99 with two killed, ms | 209, 239, 215 | 223, 213, 238 |
| The backlog drains in, s | 4.1, 3.1, 2.8 | 3.8, 2.9, 2.9 |
| The p99 of the second that has the next burst, ms | 252, 301, 246 | 679, 189, 255 |
| Failed reads, nearly all while no controller ran | 9,099, 9,373, 8,896 | 12,510, 10,270, 11,293 |
| A controller's memory, MiB | 519, 498, 511 | 546, 541, 540 |

So a boot is about 2 s slower, and a controller takes 30 MiB more. In one run 455 reads failed with a controller in reach, which was [a bug](bugs/reads-wait-for-needless-load.md), since fixed.
Every run of the new build says that promise 4 broke in the backlog, which is [backlog-after-outage](bugs/backlog-after-outage.md). The old build has the same waits, and no such line.

**A regression that only this drill showed.** The first fix of [call-waits-on-starting-home](bugs/call-waits-on-starting-home.md) pressed one more home every 100 ms, whatever the switch had waited. Every test and
reproduction passed. But the backlog took 11.7, 7.8 and 7.3 s, against 4.4, 4.0 and 4.5 for 8d4d74e in the same turns: after an outage every switch pressed all three homes. With a grace that grows with the wait it took 3.5, 3.0 and 3.5 s,
against 3.9, 3.1 and 3.1. That rule had a [bug of its own](bugs/redials-keep-call-spare.md), and the table is from after its fix.

I had guessed that the same pressing slowed the boot. It took 10 to 11 s in those runs and 9 to 10 s with the grace, so that is at most a part of it.

## Verified routes

`cairn-lab time routes`, against `cairn-lab up net` with no storm.

| | 8d4d74e | 3c0659b |
|---|---|---|
| 1,000 callers: routes a second | 44,485, 43,571, 45,645 | 63,500, 61,972, 60,490 |
| Their p99, ms | 38.5, 39.3, 38.2 | 37.3, 39.4, 41.6 |
| Their longest call, ms | 68, 82, 58 | 72, 116, 126 |
| One caller's median, ms | 1.55, 1.72, 1.64 | 1.61, 1.69, 1.74 |

The higher rate was not sought. It probably comes from the smaller requests of [reads-fail-in-overload](bugs/reads-fail-in-overload.md), and the whole run took a quarter more CPU.

## Faults and lies at full size

One run each of 462d839 with `lab/bench/figures`, on a machine that other tests shared, and with no run of 8d4d74e beside it. None had a violation, a lost update or a failed read.

| Drill | Cores | p99, ms | Worst 5 s, ms | Longest gap, ms |
|---|--:|--:|--:|--:|
| `all-lies` | 14 | 194 | 466 | 129 |
| `kill-bursts` | 26 | 195 | 237 | 128 |
| `pause-bursts` | 26 | 174 | 193 | 110 |

## With receipts that wait for the disks, and the later fixes

These add [last-version-missing-after-crash](bugs/last-version-missing-after-crash.md), [congestion-outlives-fault](bugs/congestion-outlives-fault.md), the new calls of
[dial-caught-by-power-cut](bugs/dial-caught-by-power-cut.md) and the patience of [worst-delay-over-promise](bugs/worst-delay-over-promise.md). The drills are the first two above. The host was busy in the first run of 8d4d74e.

| | 8d4d74e | 76c9083 |
|---|---|---|
| No fault: median, ms | 34.0, 32.5, 31.8 | 37.5, 35.5, 35.3 |
| No fault: p99, ms | 114, 84, 82 | 104, 95, 104 |
| No fault: a controller's cores | 1.60, 1.52, 1.44 | 1.78, 1.65, 1.62 |
| No fault: its memory, MiB | 516, 513, 536 | 536, 532, 544 |
| No fault: from a cut to a verified route, median, ms | 53, 53, 51 | 60, 59, 60 |
| The boots before both drills, s | 16.3, 9.2, 7.5, 8.0, 7.8, 7.1 | 9.6, 9.2, 8.8, 8.2, 8.4, 9.0 |
| The worst second's p99 with two killed, ms | 231, 228, 221 | 235, 213, 260 |
| The backlog drains in, s | 4.0, 3.0, 2.8 | 3.1, 2.7, 2.9 |
| Failed reads in the drill with the outage | 10,184, 8,666, 9,615 | 9,024, 9,534, 9,754 |
| Verified routes with 1,000 callers, for 6 s: p99, ms | 35.6, 36.4, 35.6 | 37.9, 33.1, 38.0 |
| Their longest call, ms | 65, 50, 57 | 106, 62, 111 |

So a commit takes 3 to 4 ms longer, and a controller a tenth more CPU. The extra failed reads are gone: their cause was [reads-wait-for-needless-load](bugs/reads-wait-for-needless-load.md).

While two controllers are down the wait for the disks costs more, as all five that are left must answer, the far ones too. A storm of 25 s with only the two double kills gave medians of 40.9, 40.3 and 39.5 ms for 8d4d74e,
and 49.9, 52.2 and 48.8 for 0565eb8. Its p99s were 239, 200 and 229 ms, and 237, 257 and 226.

A tester (a model) timed two fixes apart, on small networks and a busy machine. With no spare CPU, the new patience raised the median p99 of eight runs from 611 to 814 ms, and with spare CPU it changed nothing.
Under four lies about lanes, the p99 was 180 to 337 ms with paced repeats, and 165 to 252 without.

## The record after those fixes

A tester who wrote none of them (a model) ran 76c9083 on 15 cores. Its own checker judged three storms of about 5,000 updates a second from 3,000 switches, with 58 episodes of kills, pauses, cuts, wipes, rollbacks and replacements.
Every rule of safety held for 1.76 million updates and 109,000 reads. The run with at most two faults at once had a p99 of 247 ms. The two with outages missed the promise, at 569 ms and 1.33 s, and had 228 and 188 ms
without the 3 s after each outage. At full size, `all-lies` had a p99 of 123 ms, with no violation or failed read; the robbed switch waited 90 s. After 12.5 s at 120,000 updates a second, the p99 was back under 500 ms in about 1.5 s.

## With the fixes to scouts, labels and the followers' feed

The storm of 25 s with no fault, and then the verified routes, on an idle machine with 32 cores, three times each in turn. The host was busy in the first run of 8d4d74e.

| | 8d4d74e | 76f79e2 |
|---|---|---|
| Median, ms | 33.3, 32.4, 31.6 | 36.9, 35.6, 36.9 |
| p99, ms | 97, 91, 88 | 94, 99, 124 |
| A controller's cores | 1.57, 1.52, 1.41 | 1.74, 1.64, 1.75 |
| Its memory, MiB | 527, 515, 527 | 535, 525, 528 |
| From a cut to a verified route, median, ms | 54, 54, 52 | 59, 59, 60 |
| The boot, s | 11.9, 7.5, 7.2 | 9.3, 9.0, 9.0 |
| Verified routes with 1,000 callers: p99, ms | 37.5, 34.3, 33.8 | 39.9, 32.2, 37.5 |
| Their longest call, ms | 87, 50, 63 | 160, 60, 83 |

Those are the costs of 76c9083 again, so these fixes add none that shows. The backlog after a cut between sites is in [outage-drains-slower](bugs/outage-drains-slower.md).
The tester of the labels (a model) timed a dark cut to its new path on real bridges, with all traffic under a policy, on a busy machine. The medians of nine cuts were 101, 104 and 73 ms at 8d4d74e, and 109, 113 and 76 ms at 30466cf.

## The record after the last fixes

[Later storms](last-storms.md) have a file of their own. A new tester (a model) ran this commit on a busy host. An earlier tester's checker judged three storms of 5,000 updates a second from 2,700 to 3,000 switches, with 33 episodes of faults, lies and changes of members.
Every rule of safety held for 2.55 million updates and 105,000 reads. The only wrong routes were asked of a liar with `From`. A fourth storm, of 4,000 switches, ran out of open files and was not judged.

**The 500 ms was not shown.** That harness routes every packet in the process of its switches, which adds to these times.

| Storm | Cores | p99 | Notes |
|---|--:|--:|---|
| At most two faults | 17 | 3.2 s | After their first second, 14 of 19 episodes were under 500 ms and four under 900 ms. A replacement beside a lying leader had 4.5 s, and reads failed. |
| Outages, changes of members and liars | 17 | 8.1 s | It never recovered from the last outage, so it has no reads after a restart of all. Another job shared five of the cores. |
| That replacement, and twice an outage followed by two homes that drop all reports | 32 | 2.0 s | It recovered each time. The longest wait was 4.4 s. |
| The same at ad8365d, as a control | 32 | 5.1 s | The longest wait was 10.5 s. |

So the last fixes did not bring the slowness, in one run each. Whether the router alone kept the second storm from recovering is not known.

The lab's drills at full size had no lost update. The boots took 20 to 24 s on 17 cores and 10 s on 32, where an idle machine needs 9 s.

| Drill | Cores | p99, ms | Worst 5 s, ms | Notes |
|---|--:|--:|--:|---|
| `all-lies` | 17 | 439 | 737 | The robbed switch waited 69 s. |
| `kill-bursts+seconds-60` | 32 | 261 | 309 | |
| `pause-bursts+seconds-60` | 32 | 214 | 241 | |
| An eviction beside a liar, then two pauses | 17 | 610 | 809 | It had the only violation, a [false alarm](bugs/lane-rule-false-alarm.md). |
| Three cuts of dc1, followed by two liars, two pauses or nothing | 17 | 7,527 | 10,236 | The drain took 9.5 s, the simulated switches ran up to 6.8 s late, and 86 reads failed. |

## With all the fixes, on a busy host

The storm of 25 s with no fault, three times each in turn on 32 cores. The host was busy: in each run the cores waited for 118 to 409 s in all, so both builds were slower than above.

| | 8d4d74e | 148ac42 |
|---|---|---|
| Median, ms | 49.2, 46.1, 37.4 | 62.5, 49.6, 53.1 |
| p99, ms | 260, 271, 138 | 250, 213, 274 |
| A controller's cores | 1.77, 1.76, 1.85 | 1.99, 2.04, 1.99 |
| Its memory, MiB | 534, 517, 514 | 534, 525, 528 |
| From a cut to a verified route, median, ms | 76, 72, 58 | 88, 76, 82 |
| The boot, s | 18.4, 12.3, 11.5 | 15.9, 14.1, 15.2 |
| The wait for cores, s | 401, 346, 118 | 409, 240, 309 |

No update was lost, no read failed, and promise 4 held. A controller again takes about an eighth more CPU. The median is higher in each pair, by 3 to 16 ms, but the host's load differed too much to say how much of that is the build's.

## Two kills in a burst, with all the fixes

One [last drill](last-storms.md) missed promise 4 with two kills in every burst, on a slow machine. So the storm of 25 s with the two double kills was played three times each in turn, on 32 cores that ran nothing else.
The host was busy in the first pair, most of all for 8d4d74e.

| | 8d4d74e | 2f2364d |
|---|---|---|
| Median, ms | 59.4, 40.7, 39.2 | 51.5, 50.0, 46.8 |
| p99, ms | 410, 200, 210 | 260, 232, 223 |
| The longest gap between commits, ms | 215, 134, 116 | 118, 110, 108 |
| The wait for cores, s | 258, 7, 2 | 40, 6, 2 |

On a quiet host the fixes add 8 to 9 ms to the median and 13 to 31 ms to the p99, and a busy host doubled the release's. No update was lost and no read failed. This is a shorter storm than the one that missed, with another seed.

## Not measured

A linearizable read, which now waits for the disks too; a storm with services, a recovery at full size, a mirror's memory, ten times the network, and anything on separate machines.

## The sum, as released

These figures compare 4f6cd8d, the fifth release, with the fourth on the reference network, in three or four runs each, played in turn on one 32-core machine.

| | Fourth release | Fifth |
|---|---|---|
| The storm's median; its p99 | 32–33 ms; 88–97 ms | 36–37 ms; 94–124 ms |
| A controller's cores in it | 1.41–1.57 | 1.64–1.75 |
| The worst second's p99 with two controllers killed | 221–231 ms | 213–260 ms |
| A boot of the whole network | 7.2–11.9 s | 9.0–9.3 s |
| The backlog after all seven were down for 6 s | 2.8–4.0 s | 2.7–3.1 s |
| The backlog after the largest site was cut off for 4 s | 0.9–1.0 s | 1.2–1.5 s |
| A verified route's p99, with 1,000 callers | 34–37 ms | 32–40 ms |

- Every commit takes a third sync and one more hop before its receipt. A controller whose disk hangs turns stale. One that starts without a quorum answers reads a second later,
  and greets its switches only once the quorum is back.
- A controller takes up to 30 MiB more memory. One that restarts while a peer is down votes 100 ms later.
- When an agent crashes, or is stopped for over 10 s, its neighbours shut their gates to it. With no quorum, one that was killed and restarted gets no gates until the quorum returns.
- While outages of 20 to 65 s keep coming, or while the plan's first 64 switches are all dead or run old agents, routes may avoid a silent switch only after 280 s and the next
  [roll call](../docs/using/routes.md#silent-switches), where it was 150 s. Those 64 switches now report every 10 s.
- With controllers that hang, a client's first stale read waits a second for them. A client gathers at most 64 single questions in a request, not 256.
- A mirror may take up to 128 MiB more memory for its watches.
- Leaders change more often on hosts that stall. During an outage, terms go by at about ten a second, each with a line in the log.
