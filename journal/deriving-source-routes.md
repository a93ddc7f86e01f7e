# The deriver of source routes

## The problem

The old deriver has 7,821 lines, and its rules double the national storm's reports. A study counted that source routes with mended backups would add 7%, but it counted without legs, with instant decisions, and on no real view.
The new one is `controller/paths`, of 3,100 lines. `state/fabric` has 1,300 more, which readers share. [chains-and-tags](chains-and-tags.md) has its protocol.

## The counts

`go test ./internal/controller/paths -run XXX -bench Storm -benchtime 1x -v -paths.storm 41` plays a preset with 200,000 services on real views. It is a simulation: a commit takes 160 ms, a delivery 80 ms, and a round no time.
Nothing is signed, and the preset's ten million flows are not loaded. A report is all that one switch says in one tick.

| On `national` | |
|---|--:|
| Rules; legs; backups | 445,029; 245,029; 345,387 |
| Entries at a switch: median, most | 5; 6,241 |
| Size of a leg, of 78: median, p99, most | 12; 22; 30 |
| Size of a backup, of 40: median, p99, most; most after a storm | 8; 16; 24; 40 |
| Services with a backup at every hop | 180,428 |
| From no rule until all deliver; until the backups are laid | 8.8 s; 17.6 s |
| After the storm, until the last rule has moved | 27 s |

| Storm | Reports of rules for each of its own; target 0.1 | In the worst 5 s | Outages of one service in 25: median, p99, worst |
|---|--:|--:|--:|
| The hurricane, 30 s | 0.089 | 0.23 | 240, 600, 840 ms |
| The grid fails, 40 s | **0.18** | 0.50 | 240, 440, 560 ms |

The grid's figures are from before broken paths took two rounds for a new chain. With the grid, most reports give booted switches their rules back, and no deriver can spare those.

**A wrong guess.** The first runs had outages of 6 s while the view said that the service carried. The benchmark was at fault: a booted switch did not state its dark ports, so a link whose ends had died together stayed up.

## The time

These are the CPU time of all threads, on a shared machine whose load was mostly above its cores. Most of it waits for memory. The deriver had one worker, and takes half a controller's cores.

| | Median | p99 | Worst |
|---|--:|--:|--:|
| A round of the hurricane | 31 ms | 233 ms | 326 ms |
| A round when the grid fails | 91 ms | 394 ms | 750 ms |
| A round with 2,000 services that avoid a switch, and 500 pairs, among 4,000 | 122 ms | 391 ms | 472 ms |
| The round after a new link; after a new policy | | | 0.8 to 3 s; 0.2 to 0.5 s |
| A new deriver's first round, which holds 267 MiB | | | 9 to 13 s |

The row with constraints is from before the searches were halved. **The aim of 200 ms is not shown.** By a profile, half of a storm's time and a third of the first round's cannot be spread over cores. A controller's vote does not wait for its first round, but it signs no decision until then.

| Change | Gain by itself |
|---|---|
| Adjacencies in one array; broken services in a list; backups in use watch only their own switches | Together, an ordinary round went from 43 to 22 ms. They were not timed apart, and more backups had been laid. |
| 1,024 searches for a round's repairs, and not 2,048 | The worst round went from 648 to 303 ms, and no outage grew: most searches repeated the round before. When the grid fails, the reports rose from 0.16 to 0.18. |
| Sort only the services that a round can come to | Laying took 39 s of CPU, and not 47, on another seed. |
| A change of the wiring reloads the links, and keeps the services | 0.8 to 3 s, and not a first round. |
| A constrained service tries the plain route first, and a pair counts as 256 searches | A round with them went from 400 to 122 ms. 500 pairs then take 22 s to lay, and not 8. |

## Bounded and pure

A round's bound cannot depend on what is remembered, or a restarted controller would decide otherwise. But a disaster leaves 86,000 services with no route, and they would use up any bound.
So each round finds the islands afresh, and leaves those services out. What is remembered only spares a search whose answer is known, and its share is spent all the same.

## The property test

Each seed plays seven spells of failures, writes and changes of the plan, with decisions late, lost and out of order. A packet model that knows only the tables sends every tenant's packets after each step.
At commit 0863833d, 1,000 fresh seeds passed: 21 million packets, 740,000 of them on a backup, and 260,000 comparisons with a fresh deriver.
That is no proof. An earlier 1,000 had passed too, and the next few thousand found the four rarest faults of this table, one of which was fixed after that commit. Only 130 fresh seeds have run since.

| It found | At about |
|---|---|
| A cost bounded a backup by the part of the path that was in the view, so packets went over their `max_cost` | 1 seed in 400 |
| A new constraint left a path on a backup that broke it, for as long as no route existed | 1 in 3,000 |
| A backup that no turn named was removed while another turn fell back on it | 1 in 3,000 |
| Widening a bundle sent packets to a neighbour that they had been going round | 1 in 600 |
| A running deriver went on removing a path whose cost had fallen again | 1 in 4 |
| A dead switch's retired rule kept a good firewall shunned for ever | 1 in 24 |
| Four ways in which a pair stayed down or kept moving | 1 in 24 to 1 in 200 |
| One of a pair stayed on a drained link while its partner's ends were dead | 1 in 3,000 |
| One of a pair kept an old chain while its partner installed nothing | 1 in 3,000 |

Two of its own checks were too strict, and were eased: a switch with no live link may keep a retired rule, and an old chain may stay on a backup while no route exists.

Ten faults are planted in the switches on every run. Eight more were planted in the deriver once, and 16 seeds caught seven. The eighth, a pair that ignores its partner's staged chain, now has a test of its own.
Its networks have 7 to 12 switches, and so no storm. Another test compares a fresh deriver with a running one through a small failure of the grid.
