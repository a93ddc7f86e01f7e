# Route search: hub labels, with landmarks behind them

This engine rested on the plan's floors. [route-bounds.md](route-bounds.md) tells why and how it was replaced; its last commit is 656b3b3.

## The problem

Routes are computed on demand, and the target is 20,000 a second from a 4-core controller whose reads get two cores:
100 µs a route. A drill's read load is 2,000 verified routes a second, each computed by three controllers. The
measurements made before the design gave 120 to 300 µs for A* with 16 landmarks, so that is what was built first.

## What was tried

Landmarks missed the target on every network tried. The first three below are synthetic hierarchies of 12,000 switches
and 180,000 links, made before the generator existed. Times are µs a route between random switches, on one core of a
shared machine, from single runs.

| Network | Landmarks, plain / policy | Hub labels, plain / policy | Mean hubs per switch |
|---|---|---|---|
| Costs from distance | 209 / 383 | 63 / 105 | 88 |
| Random costs | 304 / 483 | 65 / 108 | 42 |
| Random costs, 30% of links down | 882 / 1,947 | 334 / 695 | 42 |
| All costs equal | 574 / 1,137 | 104 / 164 | 71 |

A profile of the landmark search put three quarters of the time in scanning arcs and evaluating bounds, and little in the
heap. The search was expanding too many switches, so tuning the loop would not close the gap. The likely reason is that a
landmark gives a good bound only when it lies behind the source, and in a hierarchy almost nothing lies behind an edge switch.

Pruned hub labels give the exact distance over the floors. As the A* bound they stay valid under any failure, because
failures only raise costs. On the `meridian` preset (`go test ./internal/route -bench .`, policies included):

| Damage | Landmarks | Hub labels |
|---|---|---|
| None | 413 | 20 |
| 5% of links down | 341 | 34 |
| 30% of links down | 289 | 39 |
| Half the edge switches dead | 95 | 23 |
| Split in two | 394 | 243 |

Building both kinds of bounds takes 0.7 s there. Contraction hierarchies and per-source tables were considered and not
built: the first looked no faster to query than labels, and the second needs 576 MB.

## Why both are kept

Labels are too slow to make the first route wait for them, and on a network with no hierarchy they grow without bound. So
they are built in the background and given up past a mean of 200 hubs; landmarks serve meanwhile. The property test
runs each network with both, against a textbook Dijkstra. No real network that hits the cap has been timed.

## Ties and policies

The search runs backwards from the target, keeps the lowest link at each switch, and goes on until no open switch ties
with the best path. That costs most when all costs are equal, as the first table shows, and buys hop consistency with
no second pass.

A policy could have been one search per firewall. Instead the search runs in two copies of the network, joined at the
firewalls. The lowest-link rule then also picks the firewall: a link that is lowest among those towards any best
firewall is lowest among those towards the one finally reached, so each segment is the plain route to its end.

## Unreachable sources

A backward search for a source that is cut off would cover the whole network. After 64 expansions the search checks
whether the source sits on an island of at most 32 switches, which covers a dead switch. Later it labels all islands,
once per version. The "split" row above pays that once for every 16 routes, and was measured when the labelling waited
for an eighth of the switches to be expanded; at a thirty-second it takes 139 µs.

## Cold searches

The benchmark's 20 µs became 110 µs in a storm, where each search starts with cold caches. Of 13.2 s in one drill's profiles,
2.3 s were reads of the cost table, 1.8 s labelling islands, and most of the rest reading hub lists.

| Change | Why |
|---|---|
| Parallel links form one bundle, queued at its floor; costs are read when it leaves the queue | A search passes several hundred links and takes a dozen. |
| Islands are labelled after a sixth of the switches, unless the network was last seen split | After a backbone cut, long searches that would succeed were paying for it in each version. |
| A route is kept with the costs that it rested on, and checked against the version asked for | Lazy reading gives that list for nothing. No version is below the floors, so the links never looked at cannot matter. |

A kept route needs no invalidation, serves older versions too, and costs nothing on the commit path. It helps only questions
that recur, as a drill's 2,000 do, and services' reviews. A question is kept at its second search, so random ones evict little.
The share that hits was not counted. Together the changes brought searching to 1.7 s in a 12 s storm, about 24 µs for each
question. Random questions from one controller came at 31,000 to 32,000 a second in a storm, on one core. With warm caches the
benchmark shows no gain beyond its noise.

Two ideas were dropped on paper. A slack for each link, from the detour that it forces, prunes nothing here, as edge switches are
meshed and most of their links lie on some cheapest path. A table of distances from each pod errs by as much as a detour costs.

## Cut trunks

### The problem

Now and then reads stalled for seconds, up to their deadline, with only two faults. I had blamed the client, and [mended it](verified-reads.md#readers-that-swamp-busy-controllers). Then an independent check of that very build lost
1,844 reads between 15 and 23 s of one run. Two things in its record did not fit an overload that feeds itself. It went on for five seconds after the faults had healed, and it ended in an instant.

So I replayed that workload's cuts and questions against the router alone, which takes 14 s and needs no cluster. A question cost 5 µs at 10 s, and 260 to 750 µs from 15 to 21 s. A sixth of them took over 1 ms, and the worst 15. The storm had
cut every trunk between some pairs of regions. The floors then promise a path 400 to 1,000 cheaper than any that exists, and A* expands all 1,000 to 4,000 switches that this promise covers. Such a route rests on too many links
to be kept. At 2,000 questions a second that is most of the one core that small reads may have. The faults had little to do with it: it depends on the seed, which is why it came and went. And a cut trunk is the very thing that a fibre-cut storm is.

The clue had been on this page all along, as "after a backbone cut, long searches". No benchmark cut a trunk without also splitting the network.

### Options

| Option | Mean µs a question in those seconds | Verdict |
|---|---|---|
| As it was | 450–750 | |
| A long search queues no bundles, and labels islands later | 240–340 | Built, and dropped for the last row. On 4-core machines the reads' p99 fell from 3,086 to 824 ms, and failed reads from 991 to 0. |
| That, and two cores for small reads | the same | 871 ms. One run, no gain, and it takes cores from commits. |
| Search from the other end | not built | Counted: about half the expansions, if the better end were known beforehand. |
| Keep routes with more obstacles | not built | Over 1,000 links a second are repaired, and any of them voids the route. |
| Landmarks computed again without the cut trunks | not built | Each repair of a trunk voids them. |
| **Bounds over the gates, with the trunks' true costs** | **7–20** | Kept. |

I had given up on better bounds, and was measuring the second row, when I counted the links between regions: 116 of 180,000, at 24 switches. Distances within a region can be tabled once from those few, at the floors. A Dijkstra over the 24, with
this version's trunks, then gives a bound that is exact but for damage inside regions. A search starts again with it after 32 expansions, so the usual search is as it was. The raised trunks join its obstacles, so its route is kept
like any other. The slowest question of those seconds took 0.26 ms.

`BenchmarkRoute`, with random questions, in µs. The builds took turns on a busy machine.

| Damage | Before | After |
|---|---|---|
| Trunks cut | 312, 237, 210 | 48, 39, 38 |
| None | 15, 25, 22 | 34, 24, 27 |
| 30% of links down | 46, 37, 208 | 52, 43, 60 |
| Half the edge switches dead | 46, 41, 48 | 58, 49, 54 |

So a long search that the trunks did not cause may pay up to a fifth more, for the expansions that it throws away. The property test against Dijkstra passed 3,000 networks with the second start brought forward to 2 expansions, and catches
both a missing obstacle and a missing waypoint between gates.

### What is left

A network with more than 16 gates in a region, or 1,024 in all, gets no such bounds. Nor does a cut backbone inside one region, or a plan with a single region. There a search can still take milliseconds.
