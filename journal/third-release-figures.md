# The third release's figures

These are the tables that the manual gave for eb3a524, against the targets of that time. Each run is in [earlier-runs.csv](earlier-runs.csv). They were taken with four switch processes on each host, which was
later found to inflate the tail; see [harness-cost.md](harness-cost.md).

Played once more with one process on each host, on small machines, eb3a524 gave a p99 of 505 ms in `kill-bursts+seconds-40` (worst window 743), and 2,561 ms at 30,000 a second.

## Targets

| What | Drill | Target | Separate machines | One machine |
|---|---|---|---|---|
| A normal day, 800 a second | `normal` | p99 ≤ 45 | 54–59: **missed** | 44–46: **missed** in 1 of 3 |
| Storm | `long` | median ≤ 35 | 46.9–49.3: **missed** | 35.6–37.4: **missed** |
| | | p99 ≤ 100 | 169–240: **missed** | 105–130: **missed** |
| | | no leader change | 0–1: **missed** in 1 of 3 | 0: met |
| | `no-bursts` | p99 ≤ 50 | 68–95: **missed** | 52–53: **missed** |
| Storm, two faults or lies | below | p99 ≤ 200 | 159–321: **missed** in 23 of 39 | |
| | | worst 5 s ≤ 400 | 172–887: **missed** in 1 of 39 | |
| A leader that proposes every 2 s | `slow-one` | gap ≤ 250 | 116–161: met | |
| From a cut to a verified route | `long` | p99 ≤ 200 | 245–378: **missed** | 134–197: met |
| | under attack | p99 ≤ 400 | 205–891: **missed** in 2 of 39 | |
| Empty disk to voting, one peer lying | `wipe` | ≤ 5 s | 1.71–4.27 s: met | |
| Down for 10 s, to voting | `kill` | ≤ 2 s | 2.52–2.66 s: **missed** | |
| Quorum lost | `outage` | stale in 600 | 474–495: met. A split that liars bridge can take longer. | |
| Quorum back | `outage` | commits in 1,000 | 53–356: met | |
| | `blackout`: all seven restart | | 836–964: met | |
| Highest rate held for 30 s, one update a report | `rate-10k` and up | 50,000/s | **missed**. 15,000 holds, with a p99 of 278–416. At 20,000 it is 478–1,012, and from 25,000 some reads time out. | |
| Beside CometBFT | peers.md | half its p99 | | **missed**, narrowly |
| | | twice its rate | | **missed** |
| One controller in the storm | `long` | ≤ 1 core | 1.15–1.25: **missed** | 1.25–1.34: **missed** |
| | | ≤ 1 GiB | 961–966 MiB: met | 957–961 MiB: met |
| Empty cluster to the whole view | `long` | ≤ 30 s | 13.6–14.5 s: met | 12.0–16.8 s: met |
| 10,000 services, cut to new path | `services` | p99 ≤ 500 | 348–734: **missed** in 3 of 6 | |
| | | commit p99 ≤ 500 | 177–515: **missed** in 1 of 6. In four runs, that one among them, the storm began before the load had ended. | |
| Growth | | 4 to 31 controllers; ten times the network | see growth.md | |

With **a process for each of the 12,000 switches**, on 21 machines (`--switches-per-process 1`, one run of 30 s at 5b9e53f), the load took 18.7 s, the median was
46 ms and the p99 167. Its history was checked; whether all its exports were is not recorded.

Timed alternately with `first-version`, which is commit e82bdf2, on one machine, in storms of 30 s. Each ran under its own lab, and the newer gives the
simulated switches more threads. Each one's worst run is the one in which the host held the machine back most.

| Commit | p50 | p99 | Worst 5 s | Cut to route | Leader changes | Cores | MiB | Load, s |
|---|---|---|---|---|---|---|---|---|
| `first-version` | 39.2–164 | 317, 324, 4,396 | 368–5,010 | 363–3,376 | 1–6 | 1.93–2.22 | 893–1,521 | 16.3–29.2 |
| 0f33908 | 37.0–41.8 | 109, 115, 152 | 120–172 | 125–201 | 0 | 1.30–1.40 | 955–964 | 12.4–13.6 |

## Faults and lies

On separate machines. "Both" is the leader and its successor. promises.md has runs with every other lie, and with real power cuts.

| Drill | p99 | Worst 5 s | Longest gap | Cut to route, p99 |
|---|---|---|---|---|
| `slow-one`: the leader alone proposes every 2 s | 163–212 | 185–231 | 116–161 | 215–245 |
| `slow`: both propose every 2 s | 179–260 | 206–335 | 144–310 | 233–310 |
| `creep`: both are as slow as they dare | 174–205 | 226–232 | 69–94 | 215–284 |
| `censor`: both censor | 172–205 | 191–240 | 39–98 | 231–268 |
| `equivocate`: both equivocate | 209–295 | 255–887 | 110–164 | 289–891 |
| `forge`: both forge | 171–196 | 178–211 | 104–117 | 205–274 |
| `replay`: both replay | 159–305 | 172–345 | 95–130 | 227–364 |
| `flood`: both flood | 236–318 | 269–398 | 99–190 | 292–409 |
| `quiet-lies`: both hide blocks, accuse, and lie to readers | 194–319 | 224–350 | 32–102 | 245–359 |
| `homes`: c1 and c4, two of some switches' homes, censor and do not vote | 229–269 | 261–294 | 61–185 | 276–300 |
| `kill`: both are killed for 10 s | 168–207 | 184–226 | 127–174 | 205–274 |
| `pause`: both are paused for 10 s | 180–219 | 188–270 | 125–255 | 222–335 |
| `isolate`: both are cut off for 10 s | 244–321 | 260–341 | 123–178 | 270–362 |
| `wipe`: one is wiped, and one serves bad snapshots | 167–225 | 180–243 | 35–51 | 213–265 |

Only those that forged, replayed or equivocated were convicted.

## Why targets are missed

This is the seven controllers' profile in two storms on separate machines, by `--profile` at 374bcc4:

| Share | Work |
|---|---|
| 16% | switches' signatures |
| 12% | sockets and TLS |
| 10% | applying blocks |
| 9% | Go's scheduler |
| 8% | reads |
| 7% | votes' signatures |
| 5% | collecting garbage |
| 3% | syncs |
| 30% | the rest, in smaller parts: intake, receipts, timers, snapshots and the lab's record |

| Target | Cause | Designs tried |
|---|---|---|
| A storm's p99 | A burst takes all four cores for about 100 ms: each controller verifies and applies 4,000 reports, and the tunnel carries its own switches' packets. Reports that take over 120 ms are then sent to two more homes. | [voters that verify beside the leader, and shared verification](highest-rate.md); [all homes at once, and other waits](homes.md) |
| The median, and a normal day | The round trips allow 21 ms, or 31 from the farthest site. Gathering adds about 6, and the two synced rounds of votes 4 on one machine and 6 to 15 on the separate ones. | [a reboot in one commit](boot.md); [fewer hand-offs, and other intervals](block-cost.md); [a shorter interval at low rates](separate-machines.md#a-shorter-interval-on-a-normal-day) |
| From a cut to a route | It is the commit's wait, and then a read that gives way while the burst drains. | [the nearest controllers take turns to name the version, and batches of other sizes](verified-reads.md); [bounds for cut trunks](route-search.md#cut-trunks) |
| Two faults | Five controllers then carry the burst, and the slowest sets the pace. Each bad leader in a row adds 100 to 200 ms. | [quicker tests of a leader](escalation.md); [word of a silent home](homes.md); [chores that wait](restart.md#chores-that-wait-for-a-burst) |
| No leader change | A virtual machine that stalls for over 100 ms looks like a slow leader. | [excusing a voter's own lag, and remembering hiccups](escalation.md) |
| One core | 200 blocks a second take about two fifths of the CPU whatever they hold. Half as many would save a fifth, and cost 7 ms at the median. | [a longer interval, one thread for brief jobs, a poller for peers](block-cost.md); [BLS](certificates.md) |
| The highest rate | Every controller verifies every report, which is then a third of its CPU, and collecting garbage is a fifth. The kernel takes one of the four cores for the sockets and the tunnel. Late reports are then sent to three homes, which [uses up the rest](separate-machines.md#where-50000-a-second-goes). | [a larger window, spare threads, batches in reserve, shared verification, less garbage](highest-rate.md) |
| Restarts | A controller first reads its snapshot and replays its log, and then takes 1,200 handshakes a second while it catches up. After all seven restart, the backlog takes 3.9–4.2 s to drain. | [a start in half the time](restart.md); [faster accepting, and dialling one home first](homes.md) |

## Not measured

- **More than two minutes.** A run of 30 minutes at 1ae4722 kept memory near 900 MiB and each data folder under 220 MiB.
- **Real hardware.** Every figure is of virtual machines and simulated switches, except those below.

## Open vSwitch

`cairn-lab ovs --out out --rtt 10,20,25 --cuts 24`, one run at bc4ce38, on a 32-core machine.

| | |
|---|---|
| Packets delivered; round the firewall; looped | 185,458; 0; 0 |
| The same with the agents' check turned off | 16,726; 7,585; 0 |
| Traffic restored after loss of carrier, 18 cuts | median 103, worst 137 |
| After a one-way failure, 6 cuts | median 474, worst 507; detection takes up to 400 |

## More controllers

The reference network.

| Controllers | Runs | p50 (ms) | p99 (ms) | Worst 5 s (ms) | Leader changes | Cores | MiB | Load (s) |
|---|---|---|---|---|---|---|---|---|
| 4 | 3 | 38.4–40.8 | 144–224 | 175–246 | 0 | 1.13–1.20 | 961–965 | 11.9–13.5 |
| 7 | 6 | 41.4–43.6 | 151–188 | 187–455 | 0–1 | 1.19–1.23 | 962–971 | 11.9–14.4 |
| 13 | 3 | 47.1–49.4 | 141–205 | 163–248 | 0 | 1.19–1.23 | 965–970 | 12.0–12.8 |
| 31 | 3 | 65.8–68.8 | 190–243 | 239–267 | 0–1 | 1.11–1.20 | 960–962 | 17.3–21.0 |

A controller's CPU and memory do not grow with the cluster. Blocks are cut less often, since each costs two votes from every member, and that raises the
median. On one 32-core machine, 31 controllers have under a core each, and have not been shown to keep the promise.

## A larger network

Seven controllers. A switch has 15 links and 167 flows on average.

| Switches | Runs | p50 (ms) | p99 (ms) | Worst 5 s (ms) | Leader changes | Cores | MiB | Load (s) |
|---|---|---|---|---|---|---|---|---|
| 1,200 | 3 | 38.3–47.9 | 60–76 | 63–88 | 0 | 1.10–1.18 | 414–439 | 2.2–2.3 |
| 12,000 | 6 | 41.4–43.6 | 151–188 | 187–455 | 0–1 | 1.19–1.23 | 962–971 | 11.9–14.4 |
| 120,000 | 3 | 61.1–71.0 | 333–1,649 | 375–1,898 | 3–6 | 1.74–1.86 | 5,492–5,535 | 197.0–199.2 |

At ten times the network an update costs the busiest controller 1.44, 1.46 and 1.54 times the CPU, so the target of 1.5 is missed in one run of three.
The largest network shares connections, and boots its switches in waves 8 s apart, which is its load time. Checking one of
its runs takes 27 GiB, with `GOMEMLIMIT=27GiB`. The present product has [no clean run](separate-machines.md#ten-times-the-network-again) at that size.

