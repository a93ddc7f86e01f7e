# Only an operator's flow passes a packet

## The problem

A miss in table 1 passed, unless the agent took the filter for lost. It guessed that from a mark in the bridge's row, from whether its own flow still stood, and from a second of quiet.
Model testers opened a firewall in five ways with real packets: a deletion by cookie, a bridge made again, a slow refill, an agent that had only reported, and a race in which the agent's flow replaced the operator's drop.

## Table 1

| Option | Verdict |
|---|---|
| A better record of the filter | A filter that comes and goes unseen is still lost, and the race stays. |
| A miss drops, always | Chosen. The agent writes nothing there, so it has nothing to guess. |
| The same, but a miss passes behind an appliance | A waypoint with both would open when the table is lost. |

## Table 250

Every IP packet of a bridge meets the ingress filter, and most such filters are a few drops. If a miss dropped there, the first flow would stop the whole bridge. So misses pass, by a record and not by a guess.
The database's root has a digest of the filter, which names ports and not their numbers. After the table has been empty, misses wait for that digest.

The two flows that lead there must fit in a full table 0.

| Option | Verdict |
|---|---|
| Always send packets through table 250 | They come back by `resubmit`, which heeds no setting for misses. That would change every bridge that has a controller of its own. Dropped on paper. |
| Two dummy flows, swapped for the real ones | A table that is over its limit refuses even a swap. |
| Two flows with the real match, whose action is half a conjunction | Chosen. They take no packet, and a replacement needs no room. A table with a limit of 1 took it. |

## What it costs

- A waypoint needs a flow that passes packets before its agent is upgraded, even behind an appliance. The released agent withdraws its own when it sees that flow, and none of 1,600 packets was lost by adding it.
- An ingress filter that is emptied and comes back changed drops its misses, until it gets a default of its own or the operator accepts it.
- Each bridge has two more flows in table 0.
- The agent's flow for misses in table 250 outlives a deletion by cookie until the agent has seen that, and for as long as it is dead.
