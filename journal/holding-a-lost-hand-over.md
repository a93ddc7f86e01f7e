# Holding a service whose hand-over is lost

**The problem.** A service with no first port depends on a flow of the operator's. When a restart lost that flow and a routing controller put back the default route, all its packets went round the firewall. A service that was newer than its switch's move did the same.

| Option | Why not |
|---|---|
| Have status call it a breach | It tells, and stops no packet. |
| A standing drop under the operator's flows | No priority lies between a hand-over and a default route in every bridge. |
| Drop the prefix where a twin enters Cairn's bridge | It writes nothing of the operator's, but misses every route by another port. |
| Shadow each routing flow with a drop, one priority higher | Precise, but it can tie with a flow of the operator's, or replace one. |
| Drop whenever no flow hands over, routed or not | It would be there before the route returns. But it writes in every bridge that has an idle service, for a gain of milliseconds. |

None of those was built. **Chosen:** one drop for the prefix, above the operator's ordinary flows, as the move has always written. It stands only while the service has a waypoint, some flow routes the prefix, and no flow can hand any of it over. So a service that works is never touched. If another service delivers that prefix at this hand-over, the drop is written for each other port.

An action that the agent cannot follow counts as handing over. A reactive controller writes its hand-over only after a packet has come to it, and a drop would prevent that for good.

**What is left.** The drop follows the route by some milliseconds, and needs a running agent. A route by a group or by `NORMAL`, a hand-over that is lost for only some ports or addresses, and a service that has no rule are not held. `audit` is what finds those. The agent reads the operator's flows again at each change while it has such a service, and rests four times as long as that took.
