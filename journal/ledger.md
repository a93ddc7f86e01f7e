# What must drop is kept in a ledger

## The problem

Three bugs had one cause: only flows said which packets belong to a service, and flows go with the daemon.
A service's packets [left by the operator's default route](bugs/portless-falls-to-table-0.md) until a quorum came, [a tenant's too](bugs/rebooted-tenant-falls-to-table-0.md) after a reboot.
The driver's [memory of missing rules](missing-first-rules.md) had timers, and [leaked](bugs/restart-opens-wider-prefix.md) when one ran out.

## When an entry may go

The timers were there because the controllers never remove a rule that they cannot see.

| Option | Verdict |
|---|---|
| Mend the timer that was wrong | Not built. A quorum can be away for longer than any timer. |
| Write each lost entry again at once, as a drop | Chosen. The controllers then see it, and remove it if it is stale. So an entry goes only by a removal, and needs no clock. |
| The same for a rule with a first port | Dropped on paper. Its port may never return, and a flow's number may by now be another port's. Its admission has the same facts by name, and the controllers keep that current. |

A full table can refuse that drop, which [hid the entry for good](bugs/removed-service-haunts-ledger.md). Such a one is now reported as a trait.

The ledger also has a waypoint's guards, since a stale copy of the table can make the agent skip those in the same way. That was read in the code, and not shown.

## Where it is kept

| Option | Verdict |
|---|---|
| A file beside the agent's key | It needs a new setting in the Go API, and is lost with a container. |
| The bridge's row | `ifdown` deletes it. |
| One key of the database's root | Each new service would write all the others to the database's log again. |
| A key of the root for each entry | Chosen. The commit is durable. |

The record is written just after the flow, and not before it, so that a database which hangs holds up no drop.

## The time before the agent connects

With `other_config:flow-restore-wait=true` left in the database, the next daemon would forward nothing until the key is removed. That was not built. It holds every bridge of the daemon, so an agent that fails to start could cut a machine off from its operators. `ovs-ctl` also removes the key by itself. The open case is `ovs/table-0-before-agent`.

## What it costs

- A key for each service that starts at the bridge, and for each bar. The agent reads them all once a second, and the database waits for its disk when they change.
  In one run on a busy machine, an idle driver took 0.2% of a core with 10 entries, 0.6% with 1,000, 3% with 10,000 and 15% with 50,000. A new agent had those 50,000 back in 1.1 s.
- A service that was removed while its switch was away drops its prefix until a quorum is heard.
- In a table that is too small for them all, the drops take the room of the gates, so the bridge carries no service. At first they also took that of the fence, and a model tester saw its links stay down.
- The drops of a switch that has left the cluster stay until its agent has run once with `report_only`.
