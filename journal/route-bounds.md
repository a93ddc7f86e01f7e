# Bounds that follow the true costs

## The problem

The [first engine](route-search.md) bounded its searches by the plan's floors, and by the trunks between the plan's regions. It gave 40,000 routes for each CPU-second on the
network that it was tuned on. With 100 planned links not yet lit, over 90% of a drill's reads failed. I put each such shape into the generator before changing anything, and wrote a
benchmark that changes 2,500 links for each second of the process's CPU time, so that upkeep on any goroutine counts. Twelve of the 21 shapes were under 5,000, and the worst was at 135.

There were three causes: bounds far below the true costs, ties that made the search expand every equal path, and poor bounds on a network with no hierarchy.

## Two designs

Both are lower bounds for A*, over an *envelope*: the least weight that each arc has had since the bounds were built. That one idea settles two problems. Readers ask about many
versions at once and in no order, and bounds over the envelope hold at all of them. And only an arc that gets lighter than ever before needs a repair, so a flapping link costs nothing after its first flap.

1. **Landmarks**, with a search from both ends. Lighter arcs are repaired by Dijkstra's algorithm from their ends.
2. **Hub labels**, with a search from the source. Lighter arcs are repaired by resuming the pruned searches of their ends' hubs.

Routes for each CPU-second, as the median of three runs on an otherwise idle Zen 3, at edd5291. For the last two columns the other kind was switched off by an edit.

| Shape | Floors (656b3b3) | Both | Landmarks alone | Labels alone |
|---|--:|--:|--:|--:|
| `meridian` | 42,700 | 46,600 | 16,100 | 45,600 |
| `one-region` | 1,790 | 26,800 | 10,600 | 26,900 |
| `leaf-spine` | 1,630 | 18,000 | 3,030 | 18,000 |
| `lattice` | 1,620 | 10,800 | 12,000 | 1,380 |
| `mesh` | 1,980 | 7,820 | 7,150 | 550 |

I meant to keep one, and expected landmarks to do. Neither can go. Landmarks miss the target on leaf-spine sites, and are a third as fast as before on the reference network: nothing lies
behind an edge switch, so the last region of every route is searched almost whole. Labels do not exist on a mesh, where the lists pass 100 hubs, and on a lattice their repairs cost more than they save.
So a server counts the work of both, and keeps labels only while they are cheaper. The loser that was removed is the engine on floors, with its trunks and its memory of routes.

A customizable contraction hierarchy was not built. On paper, the mesh's separators of about 300 switches give some 3 million shortcuts, a query of 300,000 steps and an update of as many,
and a random graph has no separators at all. It would also be exact at only one version at a time. These are estimates, not measurements.

## Ties

The old search went on until nothing tied with the best path. The new one stops when it knows the weight, and then walks depth first from the source, lowest link first, through
nodes that the search's own stopping condition has not ruled out. The rule for ties picks the path whose links come first in dictionary order, which is the first that such a walk finds. The
same observation gives a whole next-hop table from one Dijkstra and one walk.

## What each step gained

These ran on a shared machine, where one program's figures swung by a factor of three within minutes. The counts of work do not depend on that.

| Step | Effect |
|---|---|
| First landmarks: a 4-way heap, and one bound at a time | 5,400 on `meridian`, 3,100 on `mesh`, 2,000 on `random`. The searches were as small as I had estimated, 190 expansions, and three times as slow: a pop took 170 ns, and a bound 50. |
| A radix heap, bounds in batches in AVX2, a scan without branches, and weights beside the arcs | 11,500, 7,400 and 5,600 in one run, and half of that under load. They were made together, and not timed apart. |
| 32 landmarks for 16 | Work on `mesh` from 30,600 to 18,000 |
| Arcs in link order, followed a few at a time, and a walk that stops at its first success | Work on `meridian` from 7,100 to 5,600 |
| Long repairs of labels go on in the background | `leaf-spine` had lost its labels to each repair of a link between sites, and sent 35% of its searches to landmarks. Now it sends 1%, and its work fell from 31,600 to 16,500. |
| No landmarks where they account for under 60% of the distances, and pruning by the other half's radius | Work on `random` from 42,200 to 19,900. They account for 48% there, and for 98% or more on the three others that I looked at. |
| On `random`, only the distance from the waypoints under a policy | Dropped: four times as slow. |
| Switches numbered along a space-filling curve, for locality | Dropped: no gain beyond the noise on `mesh` or `lattice`. |
| Landmarks drawn towards the rim | Dropped. At best 8% less work on `mesh`, and 5% more on `lattice`. |

## When to build again

A heavier link costs nothing at once, but weakens the bounds. A timer would either waste a core or leave a cliff after a cut. Instead each search adds its work beyond the usual to a sum
that cannot fall below zero, and a build starts when that sum reaches the price of a build. So the loss to stale bounds is about what the builds cost, whatever the storm does.

## What the benchmark missed

On separate machines the first version made things worse. The cut-to-route p99 of the reference storm rose from about 200 ms to 300 and more, `random` gave 1,211, and over 8,000 reads failed at 30,000 reports a second.

| Cause | Cure |
|---|---|
| A version that differed in over a sixteenth of the links was taken for an old one, and got new bounds of its own. At 40,000 reports a second that is half a second, so a reader in a queue set off a rebuild, which lengthened the queue. Building landmarks took 12% of a controller. The benchmark never fell behind. | Routers are told the version's number. A newer one always keeps the bounds. |
| Labels built in mid-storm had every cut link to repair when it came back. | The first labels take the landmarks' envelope, which remembers those links at their best. |
| I had priced a build at half its cost. | Doubled, and only work over 1.5 times the usual counts towards it. |
| Small reads were held to 0.2 of a core while commits were pressed, and `random` needs 0.4. | 0.7 of a core. |

With all four, in one 20 s drill each, no read failed. They were not timed apart, and the ordering code changed between the runs too.

| Drill | Link-down p99, ms | Cut to route, p50 / p99 |
|---|--:|--:|
| `meridian` | 129 | 68 / 208 |
| `random` | 137 | 107 / 256 |
| 30,000 reports a second | 429 | 173 / 449 |

Then the full 120 s storm on the three slowest shapes, once each at 9577f76, with no failed read and no violation:

| Shape | Link-down p99, ms | Cut to route, p50 / p99 | A read, p50 / p99 |
|---|--:|--:|--:|
| `random` | 136 | 91 / 223 | 42 / 140 |
| `mesh-dear` (its machines' clocks were 5 ms apart, over the 3 that the lab accepts) | 152 | 98 / 217 | 43 / 137 |
| `far-firewalls` | 143 | 85 / 208 | 38 / 124 |

The target of 120 ms is missed. The cut alone takes longer than that to commit at the 99th percentile, and a verified read then adds its wait for a batch and two round trips.
A route costs a controller about 100 µs there on `meridian`, and 400 on `random`: several times the benchmark's figure, most likely because each batch starts with cold caches.

## What it costs

- The memory of routes is gone, as it rested on floors. A question that recurs now costs a search, about 25 µs on the reference network.
- Graph and bounds take 15 MiB on the reference network, and 187 MiB on ten times that, in a few dozen flat arrays. Labels take 0.5 s and 11 s to build.
- At 900 questions a second, upkeep on `lattice` takes 13% of a core, and on `meridian` 0.5%. A lattice's paths are long, so each cheaper link moves many distances.
- Searches wait for repairs of the landmarks. In whole storms replayed on a busy machine, the longest wait of a version's first nine routes was 26 ms on `meridian`, 71 ms on `lattice`, and 490 ms on ten times the network, where the old engine's was 10.

## More reads than the controllers can answer

With 30,000 questions a second on `mesh`, and two cores a controller, 1,470 a second were answered while every controller was busy. I looked in the controllers first, but the long queue was in the
client: batches waited for one of its 32 slots, oldest first, and were sent as their callers gave up.

| Change | Effect |
|---|---|
| A client whose oldest batch has waited a second sends the newest | On a fake clock, 15,700 of a possible 20,000 answered in time, against 2,200 |
| A controller finishes what it has begun, and once swamped picks requests by a lot drawn from the version and the first question | On a fake clock, over 400 of a possible 500 answered in time by all three controllers, against 59 with the oldest first |
| Both, in the drill above | 10,700 a second |

Newest first is the usual cure for a server, but a route needs three servers to pick the same request, and "newest" differs at each with the moment that it falls free. A common lot does not. I did not measure newest first there.

## As built

These are the details and figures of the design as it stood at 47547c68.

### Meshes

A denser network is searched. So is one whose policies name a role that tens of thousands of switches have. A* search finds the route's cost, and a walk from the source then applies
rule 3 without visiting every equal path. A policy is one search in two copies of the network, one before the waypoint and one after it. Each further role adds a copy.

A* needs a lower bound of the cost still to come. Cairn takes its bounds from the links' true costs, so floors, regions and links that are not
yet lit have no effect on speed. Bounds change how long a search takes, never what it finds. There are two kinds, and each server chooses between them by the work that it counts:

| Bounds | What they are | Used |
|---|---|---|
| Hub labels | Each switch lists its distance to a few central switches, which gives the exact distance between any two. | On a network with a hierarchy, where the lists average at most 100 entries. They lead a search almost straight to its target. |
| Landmarks | Each switch has its distance from 32 outlying switches. The search runs from both ends. | On meshes and grids; while labels are being built or repaired; and whenever a cut has made the labels mislead a search. |

A search without bounds is about a hundred times slower, so controllers and mirrors do not wait to be asked. A controller builds its bounds while it
catches up after a start, and a mirror afterwards. Each brings them up to the newest version every second. If most links have yet to come up, it builds them for the
links' floors. Hub labels are built on a quarter of a core, while the landmarks serve. After a change of wiring the landmarks are carried over, and only
the labels are built anew.

When a link becomes cheaper than the bounds assume, they are repaired before the next search. When a link becomes dearer or is cut, they stay valid, but guide less
well. They are built again in the background, for the network as it is then, once that has cost the searches as much work as a build takes. All the work of a search that finds no route counts towards that, since new bounds
know at once that the network is split.

Some searches are slower than usual for a moment. Their times grow in proportion to the network, and are given here for 120,000 switches, on a busy machine:

| When | Searches wait | For about |
|---|---|---|
| After a start, or after a change of the plan that adds or removes a waypoint | for the landmarks to be built. After a start, clients ask other controllers meanwhile. | 3 s |
| After any other change of wiring | for the new graph to be laid out | 0.8 s |
| When a backbone link that was down at the last build comes back | for the landmarks to be repaired | 0.2 s, and at most as long as a build |

A question that avoids a backbone link gets no help from the bounds in going round it, and can take as long as a search without them. So can a route
among switches that have just been marked absent, until the bounds have been built again.

### Speed

Routes between random switches for each CPU-second, with the policies in force and upkeep included, while 2,500 links change in each such second. The shapes are
[presets](../lab/docs/workloads.md) of 12,000 switches. The figures are from three runs of `go test ./internal/state/route -run - -bench Storm -benchtime 3s` on a Zen 3 virtual machine,
one process for each shape, four at a time. Searches wait mostly for memory, so the figures depend on how busy the machine's host is. They are given for both cases.

| Shape | Quiet host (one run) | Busy host (the slower of two) |
|---|--:|--:|
| `meridian` | 53,700 | 26,200 |
| `dear-10`, `dear-50`, `dear-200` | 40,000 to 51,000 | 19,000 to 24,200 |
| `unpriced`, `hops`, `unlit-20`, `unlit-100` | 48,400 to 55,600 | 20,900 to 26,000 |
| `split`, `islands`, `no-firewall`, where many pairs have no route | 86,700 or more | 32,400 or more |
| `one-region`, `ruins`, `firewalls` | 26,400 to 36,100 | 11,500 to 15,600 |
| `grid` | 20,400 | 6,200 |
| `lattice` | 14,000 | 4,700 |
| `mesh`, `mesh-dear`, `far-firewalls` | 9,200 to 9,900 | 4,000 to 4,100 |
| `random` | 6,900 | 2,700 |

`-bench Serving -benchtime 1x` is one controller's share of 2,000 questions a second: nine at each version of a storm. `-silent` has a third of the regions fall silent halfway. These are single runs on a busy Xeon:

| Shape | CPU for a route, upkeep included, µs | With `-silent` | CPU for a start, s |
|---|--:|--:|--:|
| `national` | 46 | 46 | 0.1 |
| `meridian` | 42 | 280 | 0.7 |
| `mesh` | 140 | 390 | 1.3 |

Add `-network DIR` to time a network of your own. A next-hop table takes about 20 ms at this size. The graph and its bounds take 15 MiB, and about 180 MiB at ten times the size, where a route takes 100 to 200 µs.

### When reads exceed what the controllers can do

The questions that can be answered are answered promptly, and the rest fail at their callers' deadlines.

- A controller drops a request as soon as its asker has gone, and finishes one that it has begun before it begins the same reader's next.
- Once a reader's oldest request has waited 200 ms, the controller picks among that reader's requests by a lot that every controller draws alike. A route needs matching
  answers from f+1 controllers, so they must all choose the same requests.
- The Go client keeps 32 batches of questions under way. Once its oldest waiting batch is a second old, it sends the newest first.

Readers take turns, so one that asks too much delays the others by at most a turn each; see [docs/reference/limits.md](../docs/reference/limits.md#readers).
