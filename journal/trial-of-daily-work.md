# A trial of the daily work

Only their authors had tried bandwidth, a service's history, `simulate`, the console's services and the commands of an upgrade. A tester (a model) who wrote none of them
did each job from the manual, with inputs of its own, and read the code only to explain a find.

| Set-up | What |
|---|---|
| Small | `cairn-lab up` on 8 switches, with ports such as `xe-0/0/1`, three ducts, capacities from 500M to 10G, and 4 to 19 services |
| Sparse | `gen small --services 300 --lines 20`, thinned to 75 links in 24 ducts |
| Bridges | Four Open vSwitches in user space, two hosts on a line, and Prometheus with the packaged alerts |
| Large | `gen meridian` and `gen normal`, each with 100,000 services, 100 lines and `--bandwidth`. The second had a duct for each pair of regions. |

## Verdicts

| Feature | Finished, and works from the manual? | How the answers were checked |
|---|---|---|
| `service history`, `--at` | Yes, after three fixes. A long span is still slow. | A planted cut of 7 s shows as 7.003 s, and a switch that was dead for 5 s as 5.069 s, each with its signed report. |
| `service list --via` | Yes | For all 48 switches it equals `paths.csv`: 2,947 pairs. |
| `simulate`, for routes | Yes | All 147 failures equal a search written apart, with policies. 42 lose services. |
| `simulate` and previews, for room | Yes on a quiet network, after two fixes. It is slow with bandwidths. | [Below](#who-will-be-stopped) |
| `drain --duct`, `--wait` | Yes, after the same fixes | The status, `links` and the history afterwards |
| The console | Yes, and its card now gives the bandwidth | Chromium, with keys and touch, at 1366, 1024 and 390 pixels wide, and behind a TLS proxy under a path. Search by name, prefix and address; drains; a revoked last switch; Back. |
| The policer | Yes | [Below](#on-bridges) |
| `links`, grants, imports | Yes | Sums by hand. A swap of 90M and 10M within a grant of 100M passes, and 8k more is refused. 15 forms of a capacity in GML. |
| Rates | Yes, after one fix | About 60 spellings. `1.000M` is refused, and none was misread. |
| `service apply --wait` | Yes | For a service or a raise that waits for room, it exits with 1 and names the full link. |
| Counters and alerts | Yes | Below |
| `upgrade status`, `finalize` | Yes | From 5be4ffd7: forward, back, forward, and finalized. An old mirror, four old controllers, and one rolled back before `apply` were each refused by name. |
| `plan draft --if-changed` | Yes | It writes no file, and succeeds. It refuses a file that is left from an earlier run. |
| The demo | Yes | It writes a line, lays it both ways, and pings it. |
| The new columns | Yes, after the fix of rates | 115 variants of two files, and about 30 by hand. None was misread. |

Not tried: the kernel's datapath, capacities in GraphML, the rows of "Links down" under a pointer, an upgrade with switches, and a span of hours at the large size.

## Finds

| Find | Outcome |
|---|---|
| The on-call key drained a duct onto a link of 500M with 950M sold. The command said "The traffic has left", and 30 s later the largest customer was stopped. | Now refused without `--force`; see [what-a-failure-costs](what-a-failure-costs.md) |
| The first forecast of that named the wrong customers. | Fixed, as below |
| `status --at` showed today's controllers. | [Fixed](bugs/status-at-shows-today.md) |
| A history told of a raise that never came. | [Fixed](bugs/history-hides-refused-raise.md) |
| `bandwidth=2.048M` and `2,5G` were refused. | [Fixed](bugs/e1-rate-refused.md) |
| The history of a service with no path took 45 s for a minute of the storm. | [6 s](service-history.md#a-service-with-no-path) |
| Three mistakes in a history's span had one message. A cause read "is now an end is revoked". | Fixed |

### Who will be stopped

Each drain's forecast was compared with the services that were down 36 s after it.

| The forecast | Drains that stopped some | It said that some would stop | It named just those |
|---|--:|--:|--:|
| Placing all services afresh | 5 | 5 | 1 |
| From the installed paths, within about 10 s of the boot or an earlier move | 4 | 4 | 1 |
| From the installed paths, after 25 s of quiet | 3 | 3 | 3 |

Placing afresh was wrong even on a new cluster: links come up in any order, so two boots of one folder gave different paths. One more drain was foretold to stop none, and stopped none.
A plan's draft still places afresh. It was right for the one lowered capacity that was tried.

### On bridges

`iperf3` for 6 s, in Mbit/s received. The policer counts whole frames, and `iperf3` only payload.

| Bandwidth | TCP | TCP, back | Four streams | UDP, over the rate | UDP at 15M |
|---|--:|--:|--:|--:|--:|
| 20M | 18.9 | 18.4 | 19.2 | 19.4 | 15.0, none lost |
| 2.048M | 1.98 | | | 1.99 | |
| 40M | 38.2 | | | | |

Two earlier runs shared their three cores with other clusters of the tester's. There one stream got from 3 to 19, and nothing passed its bandwidth. A raise that found no room stayed at 1.99.

A dark customer's port raised no alert. A cut onto a link of 15M fired `CairnOverbooked` within 8 s, and `CairnLinkDown`, with the link's name, after its minute.
The line was then stopped, and came back by itself with the link.

## Times at the large size

One run each, on at most 11 cores that the seven controllers and the switches shared, with the machine's load average over 100. So the CPU times say more than the waits.

| Command | Wait, s | Its own CPU, s |
|---|--:|--:|
| `upgrade status`; `service status NAME` | 0.04; 0.25 | under 0.1 |
| `service list --via` a core switch, 10,000 services | 1.2 to 1.4 | 0.5 |
| `service status --at`, on a normal day; in the storm | 2.0; 7.9 | 0.1 |
| `service history` for 2 minutes, most of a normal day; for 1 minute, partly of the storm | 4.5; 11 | 0.1 |
| `service history` for 6 minutes, with the first load | 35 | 0.1 |
| `links` | 4.8 to 6.7 | 2 to 3 |
| `service apply --wait` of 5,000 new services; again | 7.5; 1.0 | 1.1; 0.3 |
| `plan export`; `plan draft --network --if-changed` with no change | 2.9; 5.7 | 2.7; 5.1 |
| `simulate`, before it judged room, and with no named ducts | 3.5 | 3.3 |
| `simulate`, when it first did | 56 and 87 | 135 and 188 |
| `drain --duct --dry-run`; with `--wait` | 29; 16 | 38; 16 |
| A change of one capacity: `draft`, each `sign`, `apply` | 16 to 19; 10 to 14; 20 | 19 to 24; 17; 17 |

The last three rows are from before a later fix of their search for room. Its author gives 64 s of CPU for `simulate` on the same network, which the tester did not measure again.

## The worst gaps that are left

1. **A change of one capacity takes a minute of commands, and its file has 18 MB.** Each of the four steps routes all 100,000 services again, which is over half of its CPU. `gzip -1` leaves 7 MB.
2. **A history costs about 2 s for each minute of a normal day.** So the default hour should take two minutes, and a day most of an hour. Nothing is printed meanwhile.
3. **The console cannot ask about 03:12.** It offers the last 10 minutes and the last hour. In the storm one search failed at the page's limit of 3 s.
4. **A counter names its service by a number.** The port, VLAN and prefix are there, but a dashboard by customer needs a table that only `cairnctl flows` gives.
5. A column `Capacity (Gbps)` or `speed` in `links.csv` is only named as not read, so a first plan has no limits. In `services.csv` such a column is refused.
6. A switch whose agent has never run is told to "run 'cairn-agent move'".
7. An answer for `--at` is tagged "STALE", with an age and no time. `simulate` and `plan show` take no `--at`, and `'2d ago'` is no time.
8. A line may end at a port that the plan gives to a link. It is saved, and is down with that cause.
9. Once, `cairn_agent_service_drops_total` was 1 at an egress with no filter. The cause was not sought.
