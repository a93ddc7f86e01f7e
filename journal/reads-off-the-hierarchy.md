# Readers use the hierarchy too

## The problem

In the national storm on separate machines, searches were 10% of a controller's CPU, at about 250 µs a route, and each restart spent 2 CPU-seconds on bounds. Nearly 90% of those switches lie on rings and spurs.
The services' [hierarchy](route-hierarchy.md) was five times as fast, but held one version at a time, and readers ask about many at once.

`BenchmarkStorm` hid the cost of a version, as it asks hundreds of questions at each. A controller gets about nine. `BenchmarkServing` does that, and gave the figures here: single runs on a busy Xeon, in CPU time.
I also made shapes that the generator lacks, and timed them with `-network`.

## What was chosen

The weights are immutable, in pages of 16 switches. A version's are derived from the newest that exist, and copy only the pages that change. So there is no lock, and an old version disturbs nobody. A question that avoids links is one more derivation.

| Shape | µs a route: searched; now | ms for a start: searched; now |
|---|--:|--:|
| `national` | 152; 46 | 1,645; 92 |
| `national-grid` | 150; 43 | 1,629; 91 |
| 24 rings of 500 switches | 16; 8 | 271; 3 |
| Rings on rings on a ring, 12,000 switches | 151; 9 | 132; 4 |
| Two hubs with 12,000 spokes | 485; 16 | 133; 3 |
| The same with 120,000 | 4,379; 7 | 1,668; 63 |
| A wheel of 12,000, every sixth a firewall | 413; 105 | 154; 8 |
| 12 sites, each leaf on all 15 spines | 275; 63 | 273; 51 |
| `leaf-spine` | 55; 54 | 197; 84 |

Hubs needed three more changes. The rows for `national-grid`, the rings, the smaller hubs and the wheel were timed before the last.

| Change | Why | Gain |
|---|---|---|
| A hub's list of neighbours is pruned lazily, and the queue is of buckets | Contracting each spoke had copied the hub's whole list | `national` is ready in 85 ms for 244 |
| Each shortcut keeps the lowest first link of its lightest paths, both ways | The rule for ties had asked for the distance of every neighbour. The pair of weight and first link composes as a weight does. | Not timed apart. With the pages, it doubled the cost of 300 changes on `leaf-spine`, from 3.4 to 7.2 ms. |
| A change goes up only if it gives a shortcut's weight or first link, or gave one | Any spoke's change had the hub weighed again | That 7.2 ms became 1.5, and a route past 120,000 spokes 7 µs for 150 |

## One engine cannot serve all

The reference network's regions are dense, and a route there costs a hierarchy 1 ms. So a graph is *thin*, and its readers use the hierarchy, only up to 6 triangles an arc, and about 3 million in all.
My first limit allowed any graph half a million more, on the guess that so few could not matter. They did: `lattice` at 2,400 switches took 352 µs a route against a search's 68, and `meridian` at 1,200 took 86 against 17.

One mutable hierarchy, moved to and fro under a lock, was not built. Two readers of distant versions would pay for the whole distance at every turn.

The services pay for the copies: 300 changes on `national` took 0.39 ms for 0.25. In return their rivals and constraints are no longer searched there.
`lab/bench/paths`, with 50,000 national services, gave the same counts of decisions, steps and changes with either engine, and took 101 CPU-seconds for 104.
Its profile showed the sweep over the waypoints comparing first links at every shortcut. Leaving that to the walk took a national route from 64 to 68 µs to 46 to 59, in three pairs of runs on a busier machine.

## The worst of what is still searched

| Shape | µs a route: before; after | Cause and cure |
|---|--:|---|
| `mesh` with costs up to 8 million, and a third of it silent | 1,638; 416 | Bounds have 32 bits, and gave up the penalty of unvouched links once costs came near its stand-in. They now drop the costs' low bits. They do that only while over a 64th of the arcs are unvouched, since it blunts them where cheap and dear links mix. |
| `meridian` and `mesh`, each with one more switch linked to all | 504, 552; 260, 287 | Each half of the search expanded the hub. The halves are now balanced by the work that they would have after the step. The walk for ties still scans the hub. |
| `mesh` with 48 rings of 500 | 343 | Not changed |
| `lattice` with a third of it silent; the same with costs of 4 to 8 million | 571; 1,110 | Not cured. Distances are cut off at 16 unvouched links, and these paths have more, which is the likely cause. |
