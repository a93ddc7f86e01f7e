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
