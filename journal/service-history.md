# A service's history

**The problem.** Asked why a customer was down, `why` showed a successful reroute for one that was down for 7 s, and "changes: 0" for a dead port.
It follows the cheapest route between two switches. A service has its own path, its own rules and its own ports.

## Where the answer comes from

| Option | Verdict |
|---|---|
| The mirror counts all services at every version, and stores each change under a tag, as it does for links | Not built. A day would be searched in seconds. But the census passes over all services whenever a link changes, which is most versions of a storm. Filled gaps would need the same, and no older archive would have it. |
| Replay, and read a fresh fabric for the one service at each version | Not built. A new fabric has an entry for each of 180,000 links. |
| Replay, and skip the versions that touch none of the service's switches | Not built. It needs a second list of all that a status depends on, with drains that run out and roll calls, and a miss is a wrong answer. |
| Replay, and move the census's own index along, with one service in it | Built. State, path and reason come from the code that answers `service status`. A test compares the two at every version of 200 random changes. |

## What it costs

The archive is of a drill with 12,000 switches, 180,000 links, 2 million flows, 100,000 services and 100 lines, and a storm of 5,000 updates a second.
The mirror had two cores of a machine whose load average was over 200, so these are CPU times, of one run each.

| | Versions | CPU |
|---|--:|--:|
| 55 s of the storm, replayed and nothing more | 9,622 | 2.3 s |
| the same, with one service followed | 9,622 | 4.4 s |
| to reach the span's start: a view, and the log after it | | 2.2 s |
| the whole archive of 182 s, with the first load | 16,983 | 17.5 s |
| `service status --at`, in the storm | | 2.8 s |

The whole archive raised the mirror's peak memory from 455 to 712 MiB. On 48 switches with 44 services, the command took 0.07 to 0.10 s for 700 versions.

The cost follows the updates, so an hour of an ordinary day at that size should take a minute or more, and a day half an hour. Neither was measured.
That is why `--at` covers ten minutes. Stretches between two stored views could be replayed side by side, at one view's memory each.

### A service with no path

Those figures are of a service that carried. One that has no path is told what is in its way, from a forest that joins all switches by all links. The index dropped that forest
whenever any link changed, so the history was slowest for the customer who was down. A profile of a first load showed it.

The archive below is of 12,000 switches and 100,100 services, and the span is 60 s of the storm: 7,230 versions. No service of it lacked a path for long, so the forest was
forced at every version. Each row is one run on three cores of a busy machine, and all gave the same history.

| | Forests built | Time |
|---|--:|--:|
| A service that carries, which needs none | 0 | 4.7 to 6.2 s, in four runs |
| As it was | 7,008 | 44.8 s |
| One pass over the links in place of three, with path halving | 7,008 | 39.6 s |
| That, and keep the forest unless the change alters it | 4,234 | 26.5 s |
| **Keep it while the changed link's ends were and are joined by open links** (built, alone) | 106 | 6.0 s |

The guess that the passes and the long ways to a root were the cost was wrong: it is the reading of 180,000 links, at 5 ms. The exact forest changes at most versions, since a fifteenth of the links are in it.
But no answer needs the exact forest, only its parts that open links join. A search of up to 64 switches from both ends shows that a cut has split none.
One answer did depend on the order of those joins: which waypoint to blame, when all in reach have a fault. It is now the first in the plan, so that controllers with different pasts sign the same.

It gains nothing while the parts really change, as in a first load: 9.3 and 8.7 s for 4,934 versions.

**Not kept: a replay that runs ahead of the visits, on another core.** A minute took 3.9 and 4.1 s against 5.4 and 6.2. Its first form had not ended after eight minutes:
a view inherits its table of links only if its parent has derived that, so every visit derived it anew. A gain of a third was not worth that trap. It is in 880ff6f5, with the two middle rows.

## What counts as a change

A new state, path or definition does. So does a new reason while it is down, since a dark port can follow a cut link, and a raise that waits for room. Another new reason while it is unprotected does not:
after a reroute the backups come one by one, and each would be a line.

What is not known is a change too, to `unknown`, so the lengths add up to the span. The last state is not stretched over a time in which nothing was certified,
as when the quorum was lost. An idle cluster commits its pacemakers' heartbeats, and the roll call expects one within 20 s, so that is the limit. A shorter loss of the quorum does not show.

## Times

`--at` was already a switch in `next-hop`, which is released, so there it is `--at-time`. A local time that the clocks showed twice or never is refused:
customers are down at night, and so are clocks changed.

## Whom to warn

`service list --via` is a filter in the census's question, so f+1 controllers sign it as they do any list. Filtering all paths in the client would move 100,000 rows, and paths have no ports.
Each crossing is tested once, and the services then by their crossings. A laid path counts while it is cut or bypassed, since those customers are the ones that the work concerns.
On the same archive, through the mirror, a core switch's 16,135 services took 1.2 s, and an edge switch's 24 took 0.09 s. For three switches the counts equalled those in the exported `paths.csv`.
