# A bypass's label names a ring, and its TTL the far end

## The problem

A tunnel for each direction of each link costs 2n² rules on a ring of n. On the national preset, with 200,000 services, the bypasses have 1.82 million hops, and 4.45 million if every link
has one. The services themselves have 2.78 million rules. The outer label has only MPLS's 20 bits, since both Ethernet addresses are taken.

## Options

| Option | Rules | Why not, or why |
|---|---|---|
| A tunnel for each link, popped at the last hop but one | 1,822,211, counted as the hops of the same ways | It needs a rank in the 20 bits too. |
| Tunnels that merge towards one far end | not built | On a ring each far end has one tunnel in each direction, so nothing merges. |
| Switches with two links pass on any label | not built | It does nothing for aggregation rings, where every switch is a junction. And such a rule lowers nothing, so it needs the TTL anyway. |
| The label names the ring, and the TTL says how far to go | 532,700; 891,566 for every link | Chosen. On the reference mesh, where a bypass has 2.2 hops, it gains nothing and loses nothing: 62,509 against 63,025. |

The price is a second look-up at the far end, and a match on the MPLS TTL, which is an extension of Open vSwitch. Real packets on 3.1 passed the push in a group's bucket, two decrements, and the pop,
followed by a swap, a delivery or another bypass. The rules of a ring do form a circle. No packet goes round it, since its TTL is less than the ring's length.

## Taking shared rules away

A service's old rule goes when the switch that could turn into it has acknowledged a time after the rule's own date. That fails for shared rules: one that is a year old may lose its last user while another's turn into it is on
its way, and a deleted protection leaves no date in the view. These were thought through, and only the last was built.

| Option | Why not, or why |
|---|---|
| Share only among bypasses laid within 3 s | Services come one by one, so a ring would soon have 2n² again. |
| Mark a rule as retiring, and remove it later | It doubles the changes for each removal. |
| Joining and removing take turns in block time, and each waits for the acknowledgement of the other's end | Chosen. A mend for lost traffic cannot wait for its turn, so it takes a label that has only young rules. |

A lone rule does not show which switch may turn into it, so its cookie names that switch. I first meant to send a mend's protection together with its rules, to save a commit. But the old bypass can heal in between, and the turn would then
break it. Only a port's first protection is sent that way.

## The search

Dijkstra's method from both ends, with equal work for each, makes a spur or a broken ring cost only its own size. A failed search sleeps until a link of the switches that it read changes.
I guessed that the cheapest way would be cheap to find. It is not for a long-haul link, where everything in both regions is nearer than the far end. Single runs, in the national storm:

| Metric | Rules | A round: mean; p99 | With every link protected |
|---|--:|--:|--:|
| Cost, up to 32,768 looks | 533,228 | 14.7; 63 ms | 43; 265 ms |
| Hops, then cost | 532,375 | 9.0; 22 ms | not run |
| Cost up to 2,048 looks, and otherwise hops | 532,700 | 7.6; 19 ms | 12; 32 ms |

The last keeps the operator's costs in charge wherever they are local. The worst round of that storm still took 113 ms. A first round after a restart takes 3.4 s, with the test's own reading of the whole view.

## Pace

The planner may not remember what it has sent. So a backlog is worked at seven places in turn, and a place is visited every 280 ms, by when its changes are usually in the view. In the reference storm that came to 900 changes
and 250 acknowledgements a second, with 99.7% of the ports protected at its end. The services stood still in that run.
There were eight places at first, also for the figures here. Controllers that decided only every eighth round then saw one eighth of the network in a storm.

## Ducts that the plan does not name

In whole drills on the reference shape, about three hits in ten found their bypass dark. The first guess was that idle bypasses are mended too slowly. But most came at an instant when the generator cut a whole conduit, which its `links.csv` does not name.
One run each, of the same events on a quarter of the reference network with 25,000 services:

| `links.csv` | Hits bypassed | Others | Restored, p99 |
|---|--:|--:|--:|
| As generated | 16,508 | 7,438 | 268 ms |
| With the conduits as ducts | 21,881 | 1,676 | 209 ms |

The generator was left as it is, so that the preset stays as hard as it was. The second run failed its check of the roots, since the checker did not yet know the ducts' records.

## Planted bugs

| Test | Bug | Seeds that failed |
|---|---|--:|
| `TestNoFailuresBypassesOrOldRulesLoopAPacketOrSpareItItsFirewall` | the rank does not fall at some switches | 40 of 40 |
| | no filter step at a firewall near the first switch | 23 |
| | a rule on the way does not lower the TTL | 40 |
| | the TTL allows two turns of the ring | 40 |
| | a protection swaps the service's label | 40 |
| | all rings draw the same labels | 22 |
| `TestNoChangeBreaksABypassHoweverLateAndAllComeToRest` | a sweep waits for nobody | 13 of 24 |
| | it does not wait for the switch in the cookie | 6 |
| | it takes the rules beyond a gap | 1 |
| | old rules are joined in the sweep's turn; all count as young | 3; 3 |
| | the turn does not wait for its rules | 20 |
| | a change wakes the searches at only one end, when every round was compared with a new planner's | 11 |
| | unused rules are joined with no acknowledgement | 30 of 600 |
| | a switch that no rule names may turn | 1 of 600 |

The second test runs 48 seeds unless `-seeds` says more, so the last bug needs a longer run.

## As built

These are the details and figures of the design as it stood at 47547c68.

### Which way a bypass takes

It takes the cheapest way by the plan's costs, over usable links and through switches that fail over and can take rules. It keeps off
[unsteady links](../docs/reference/view.md#unsteady-links) if it can. If the search would have to look at over 2,048 links, as for a long-haul link between two large regions,
it takes the way with the fewest hops. A sound bypass stays, though a cheaper way may appear.

Work for traffic that is not being lost goes by the plan's promised rate of updates, or 5,000 a second if that is more. Rules are laid at up to four times
that rate, and in a storm at a quarter of it. Unused ones are removed at twice that rate. In a storm nearly all of those wait, until they are a quarter as many as those in use.

### Why no packet loops or misses its firewall

Each of these holds for every rule that is ever derived, so it holds for any mixture of old and new ones, and whichever links have failed.

1. A service's rule lowers the rank in the service's label. Under a policy it delivers only a label that the waypoint's filter has passed.
2. No flow of a bypass reads or writes the service's label, delivers a packet or hands it to a filter.
3. Each rule on the way lowers the TTL, and outputs straight to its port. Only a service's rule can lead to a protection.

By 3, a packet in a bypass takes no second one, and within the bypass's own number of links it is dropped or leaves. By 2, it leaves with the label that it had.
So a bypass is like a link that at worst leads to the wrong switch, and 1 does not depend on where a link leads. A ring's label comes from the order of its switches,
so old rules with that label lead the same way, unless two rings' labels collide in 20 bits. The TTL still ends the tunnel then.

### Size and speed

| Network; services | Ports in use | Spurs | Rules | Laid in | The planner's round in the storm: mean; p99 | Memory |
|---|--:|--:|--:|--:|--:|--:|
| Reference; 100,000 | 28,691 | 0 | 62,509 | 3.3 s | 1.5; 4 ms | 50 MiB |
| National; 200,000 | 230,568 | 9,657 | 532,700 | 7.8 s | 8; 19 ms | 180 MiB |
| National; on every link | 600,000 | 22,322 | 891,566 | 11.6 s | 12; 32 ms | 242 MiB |

These are single runs of `go test ./internal/controller/forwarding/bypass -run XX -bench . -benchtime 1x -v`, on three cores of a Xeon virtual machine.
They have the planner alone, with switches that report each change 80 ms after its round. *Laid in* is block time, so a real cluster may take longer.
