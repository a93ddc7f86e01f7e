# Switching the agent to Cairn's own bridge

The old driver is at 381e064b, in `agent/ovs`. I (a model) deleted it, and wired the new one in.

## Size

Lines of Go, less tests:

| | 5be4ffd7 | 381e064b, with both | After |
|---|--:|--:|--:|
| `agent/ovs` | 5,798 | 5,270 | 140 |
| `agent/internal` | 126 | 4,460 | 5,465 |
| `internal/switches/pipeline` | 0 | 1,507 | 1,566 |

So the whole driver is larger than the released one, though the guards are gone. Of `agent/internal`, 357 lines only move old switches, and 541 describe the operator's bridges.

## An agent that only reports

It needed the old driver's ports, names, frames and monitor. Instead it takes every port of the operator's bridge for an adopted link whose gate never opens, and so uses the new driver's `ports` whole. What is its own is one file, for the trap flow.
The price: a new port is seen only once the database shows it.

Where ports are adopted, their link frames never reach the operator's bridge. Refusing to run would have left rules that nobody could change. So there it runs the ordinary driver with no rules, gates or `Forwards`.

## A new agent on a switch that has not been moved

| Option | Verdict |
|---|---|
| Move it by itself | It cannot read the services, and filters need a person. |
| Run, with nothing adopted | Its links would go down, and its new boot would hide the old rules' fate. |
| Delete the old rules | The operator's flows would get the tenants' packets. |
| **Exit, and name the command** | The switch is as with a dead agent, which the old pipeline bore. |

A reboot takes the old rules away, and the old agent then wrote drops from its keys in the database. The new one does that too before it exits, in 25 lines. Without them an upgrade by reboot would leak until somebody came.

## How the move learns the services

A switch's key reads only its own record. The old rules name no service that is down, and a reboot loses them. A new query for switches would be a protocol for one upgrade. So the command takes a reader's configuration, and `cairn-agent` links the client.
The package `agent` still holds no view.

A second move leaves adopted ports as they are, and writes no drops, so it cannot undo what the administrator has done since. The old keys go last, as they tell that a move is unfinished.

## What the old pipeline could do, and the new had lost

Porting the cases and the seeded trial found these within the hour.

| Lost | Now |
|---|---|
| A filter could name a tenant's port | One patch port serves all, so the source address stands for the port. A number that the administrator chooses would need a flag, and the port's own changes at each adoption. A hash of the name needs neither. The filter no longer sees the host's address. |
| A delivered frame that a LAN floods back was dropped | A stage of 24 permits, as there are no drops. See [table-1-delivery-loops](bugs/table-1-delivery-loops.md). |
| A link with no room for its gate harmed no other | All the flows of a switch with no rules were one part, so one refusal shut every link. Now each port and adjacency is a part. |
| A port that came back kept its filter | `port adopt` keeps each setting that it is not given. |

A waypoint's fault was reported only while a rule needed it. The controllers take those rules away, so it would have vanished and the services come back, for ever. That was found by reading. It now stands until it is mended, or the agent restarts.

## Not measured

- Purges beside BFD at 10 ms, under traffic on 3.5.0. See [the reconciler](driver-reconciler.md#when-a-rule-is-reported).
- How long a bundle of thousands of rules holds up link frames. The agent asks its neighbours for 5 µs a flow, which was measured for the old flows.
- The unit under systemd. Its script for the veth pairs was run by itself.

The bridges' way with fragments is set again each second, since no event tells of a change.
