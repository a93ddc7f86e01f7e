# Bandwidth: admission with no memory

A decision must be a function of the certified view, and takes about two commits to show in it. So a round cannot know what the one before admitted, and a switch that boots loses the only record of a path's hops.

## Options

| | Why, or why not |
|---|---|
| Search in the commit path, and store the path | Exact, but a search on every write slows every report. Not built. |
| Reserve in the egress rule, and turn once the view shows the reservation, as diverse pairs do | Exact against races. It costs a second commit for each new service, and a second report for each repair. Not built. |
| Go through all who ask in the order of their numbers, and admit those on their way again | Chosen. A race is possible, and is undone like a repair's overbooking. |

The third has one trap: those that fit nowhere would fill the head of the queue for ever, and a round's bound may not depend on what a controller remembers.
So a refusal is written into the view, as an ingress rule that drops and names the full link. That one rule takes the service out of the queue, wakes it when the link has room, and gives its status with no search.
Stopping a service to undo overbooking writes the same rule.

The order is that of the services' numbers, which needed no new field. The ring of applications' numbers wraps, so once in its size a new service comes before the old ones.
Who gives way was at first by number too, and is [no longer](#who-gives-way). By the date of the rules, a service that a newcomer had crowded off its backup would have been the one to stop.

## What the property test found

`TestPlacementIsTheSameOnEveryControllerAndSettlesWithinTheCapacities` found each of these within 240 seeds. None reached a release.

- A move that takes two steps was begun under one rule for the service's own links, and judged under another. It was laid and retired for ever.
- A path on a bundle from before it had a capacity put all its load on one member. Such a path now moves to one link at once.
- A router avoids links both ways. Avoiding all full links round the first and last full one loses no route, but only if the route's own links are spared.
- A raise that was refused never said so, while its partner had steps for a dead switch.

## The national size

`go test ./internal/controller/paths -run XXX -bench 'Storm$' -benchtime 1x -v -paths.seconds 15`, with and without `-paths.bandwidth`. These are single runs of seed 1, on a machine with a load over 200.
Times are simulated, but for those of the CPU.

| | No capacities | First design | As built |
|---|--:|--:|--:|
| All 200,000 deliver after | 9.0 s | 91.2 s | 15.7 s |
| CPU for the laying | 33 s | 237 s | 68 s |
| Outages in the storm: median, p99 and worst, in ticks of 40 ms | 7, 10, 17 | 7, 10, 17 | 7, 10, 17 |
| CPU for the storm's rounds | 5.1 s | 7.5 s | 5.3 s |
| Reports of rules for each of the storm's own | 0.018 | 0.027 | 0.027 |
| CPU for the next 30 s | 33 s | 66 s | 49 s |
| The deriver's memory | 214 MiB | 266 MiB | 251 MiB |

Three things changed between the last two columns, and were not timed apart. A full link gives way to a parallel one with no search. A path that no route beats is not searched round. And the generator
breaks ties as the plan does: before, it had filled another of two parallel links than the controllers chose, which made a harder network. So the gain is partly the instrument's.

Laying stays slower than with no capacities, since each admission is derived again until the view shows it.

With `-paths.storm 7` and 30 s of storm, outages were 7, 14 and 25 ticks. The storm left 497 directions of links overbooked. One link still was 45 s later, and 75 s later; none was after 85 s.
That stopped about 320 services for want of room, on links that had been exactly full. I did not find out what kept the last link: any change of a path there starts its 30 s again.
Those that waited then cost 58 ms a round, so they are now tried a quarter as often. That gain was not measured.

## Not built

- Capacity for backups, priorities, and moving one service to make room for another.
- The checks before a drain or a change of the plan take no notice of capacity.
- Meters of rules that went while an agent was down stay in the bridge, unused. Another program's change of a meter's rate is not seen until the agent reconnects.
- NetBox's cables and ONOS's links have no rate, so those imports give none.

## Who gives way

A national drill with bandwidths "broke" 1,114 working paths, and settled after 71 s. I (a model) played its storm on the deriver's simulated cluster with the lab's judge, and looked at each link where a service was stopped.

**Every break was a stop for lack of room.** The storm ends with ducts still cut. A ring's other way then has a link that the generator filled exactly, such as one of 1M, now asked for 1,572M.
At a tenth of the size, no service on any of those links had another path. So this workload cannot meet both "no link stays overbooked" and "no working path breaks". The first was kept, and `unprovoked_no_room` now counts the stops apart.

Three things were wrong all the same:

- The highest numbers were stopped until the rest fitted. That stopped small services which fitted once a large one had gone, and they came back seconds later.
- A service that had never left its path was stopped for another's repair, if its number was higher.
- Eight such services that could not move ended the search. The repair was then never asked, though its own link had returned. Only a test shows this one.

| Seed 7, 30 s of storm, 200,000 services; one simulated run each | Stopped | Down at the end | Stopped on the path that they had before the storm | Settled after |
|---|--:|--:|--:|--:|
| By number, until the rest fit | 637 | 324 | not counted | 76 s |
| By number, keeping all that fit | 352 | 323 | 77 | 76 s |
| **By when they came to the link, keeping all that fit** | 434 | 423 | 8 | 70 s |

The last leaves **a third more services down**. I chose it since a customer whose path never failed should not pay for another's cut. On three seeds at a tenth of the size it left 173 down against 154, and stopped 2 on their old paths against 32.
Paths that came within 10 s of each other still go by number, so a new service that races a move or a reboot does not win.
It has a second cost, which was not measured: a stopped repair does not wait for the link that heals, so only the periodic retries find its old path again.

**Settling in 30 s is out of reach while a stop waits for 30 s.** At a tenth of the size, a wait of 10 s settled in 22 s against 42, with as many stops. It was not taken: the alert would often miss an overbooking so short, and a service would stop for a failure that is mended in 20 s.

A drill on real processes at a tenth of the size, at 566c1b5f, stopped 40, all for lack of room. It settled after 41 s, and `unbypassed_ms` had a p99 of 388.
The simulated national p99 was 636 ms before and after. So the drill's 4.4 s was not reproduced. A stop counts as a wait to the end of the drill, which would explain it only if stops were over 1% of the waits.
