# Counting each packet once

**The problem.** A carrier bills by the agents' counters. Four cases showed them count twice or not at all, after a new bandwidth, a restart, a new path, or behind a policer.
The collector had a private copy of each rule's last reading, keyed by something other than what the bridge counts by.

| Option | Verdict |
|---|---|
| Export the bridge's numbers, with a label for each rule | Not built. Every query would have to sum, and a removed rule's last packets are still lost. |
| One more flow for each service and end, which outlasts its paths | Not built. It changes what every packet meets, for the sake of a metric, and two rules would share a flow. |
| A meter with no band for each service and end | Not built, for the same reason: a flow is refused without its meter. **It is the one way that I see to end the two bugs below,** since a datapath counts a meter at each packet, and not in its cache. |
| Read a flow just before it is removed | Not built. A scrape of 5,000 services takes 300 ms, and a repair would wait behind it. |
| **Keep the last reading by the flow's key, have the bridge tell each last count, and save the totals** | Chosen. No flow's match or action changes, and nothing waits. |

- The totals are saved before they are served. So the next run never serves less, however this one ends. The file is not synced, and only one of the last run is used.
- With no file, as after an upgrade, the flows' past counts are left out. A counter that falls must fall to zero.
- A removal can overtake a reading. The reading then passes over that flow.
- In an interval in which a rule's flows or its policer changed, nothing is booked as a filter's drop, since the two counts cannot be compared. My first version doubted a new series too, and would have lost its first drops.
- The seeded model found one more: after a restart of both agent and bridge, a policer can count past its old number before the next scrape.
- [A new tester](trial-of-counters-ping-and-restarts.md) then found five faults that my model lacked, among them a scrape before the first pass, and one service in another's place.

**Still open.** Deleting the datapath's cache discards what its entries have counted since the last pass: `failover-loses-counts` and [`sweep-loses-counts`](bugs/sweep-loses-counts.md). A purge first would credit them, but waits up to 500 ms, and a failover must not.
A flow that the last release wrote tells no last count, so the first move after an upgrade still loses up to one scrape's interval at the egress.
At an ingress that is also a waypoint, a stateless filter's drops are short by what the policer dropped meanwhile.
