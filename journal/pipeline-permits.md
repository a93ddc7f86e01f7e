# Every flow is a permit

## The problem

The bridge study showed that a table which ranks its flows leaks when one is lost. The forwarding prototype had drops, and fall-backs by priority. Each had to become a permit.

| In the prototype | Now |
|---|---|
| A fence that drops headers from hosts | Only a link's port, with its token, leads to the stage that reads headers. |
| Drops for a packet that is on a backup, or strict | Backups match the class, and only a packet that is on none is led to them. |
| A ban | Gone: new terms get new tags. |
| "Whatever is not Cairn's", for a link's twin | 64 flows that all switches share. An Ethernet type cannot be masked, so it is copied to a register, where "all but one" is 16 prefixes. |
| A backup round the switch, above one round the link | Three look-ups in turn, each ending in `exit`. |

The last is the one place where a miss leads on. If the first backup's flow is lost, the packet takes the second, which was certified for the same adjacency and class, and then the dead link itself.
The alternative was to match "any next hop but these". Then laying one backup would rewrite the others, and mending them is what has to be cheap.

## Nested claims

A prefix takes what is left when the narrower ones are cut out. Under a default route, one /24 costs 24 flows, 100 scattered ones cost 1,488, and 5,000 cost 36,931.
Those flows only note the prefix's length, and the rule's work is in one flow of the next stage. So a repair replaces one flow whatever the claim costs, and takes 19 µs to compile. A whole switch with 5,000 rules takes 109 ms, on a busy machine.

A switch has 65,536 flows for all such claims. Past that, the dearest are refused, so a tenant's scattered hosts cost that tenant's wide prefix, and not a neighbour's. A bound for each claim would not have bounded the sum.

A line is refused if any other claim overlaps it. Cutting a prefix out of "every frame" is possible, but the line would no longer be one.

## How it is checked

- **Disjoint matches,** on random states, 2,000 of them fresh. At its eleventh seed this found that a tenant's line and its IP service overlapped on the way back from an appliance.
- **No action follows a look-up,** but for the backups'. Without that, disjoint permits are not enough: a miss would leave a register half filled.
- **Flows, groups and meters lost at random,** under the packets of eight services, on six real switches. In 1,000 rounds of a fresh seed on Open vSwitch 3.1.0, none of 46,000 frames strayed,
  and 9,788 of the 28,000 lawful ones arrived. It also passes, in 24 rounds, on 3.5.0 and on the kernel's datapath.
- **Two planted leaks,** prefixes ranked by priority and a filter that fails open. With the losses aimed at random stages they showed in the rounds 18 and 70. The test aims at the leak's stage, to be short.
- **Six guards taken out in turn:** the checks of a short fragment and of IPv6's protocol, the meter, the mark of a delivered packet, the check of a hidden tag, and the ticket's address. Each failed its trial.
  The first would not have at first: my short fragment overwrote its own label, so the judge ignored it.
