# Changing a path while decisions are late

## The problem

A switch may take a decision at any later time, or never. The old deriver made that harmless with dates, windows and acknowledgements, and each acknowledgement was a report.
With the path in the packet, a change of hops is one rule. What is left is a change of waypoints, a change of terms, and diverse pairs.

## What a tag binds

| A leg's tag binds | A new firewall costs | Verdict |
|---|---|---|
| The service, its terms and the leg's index | 3 changes | The egress cannot tell the old firewall from the new. A captured one reaches the tenant for ever. |
| Also the waypoints before it | 5 changes | The ingress cannot tell what follows its own leg, so it could not enforce a second role alone. |
| The whole chain of stops | 5 changes, and more under several roles | Chosen. |

Each rule holds its chain. So any one rule is judged alone against the present plan, and either end stops a demoted or revoked firewall. A switch can make up no rule that the controllers would complete for it.
The policy is not in the tag, so one that a path already meets changes nothing.

The cost is the reports that hold only a second rule of a service at one switch. On `national` they were REBOUND, and 7,458 of 97,496 when the grid failed.

Rules find their service by its claim, and not by its number. So a new `to_mac`, which takes a new number, loses no packet.

## Retiring chains, with no acknowledgement

A chain has a serial, and the ingress rule says up to which serial chains are retired. A turn to a new chain names the ingress rule that it replaces. So once the view shows a higher mark, no turn to a retired chain can take effect, and its rules can go.
A move that is given up costs one write of the ingress.

A serial from the clock was rejected: each round before the first report would have laid another chain.

A service that does not deliver gets all its rules in one round. If its path heals meanwhile, the turn can come before the new waypoint's rule, and lose packets for that long. Two rounds for every dead firewall seemed worse.

## Constraints

Under constraints a chain's hops never change, and are in its tags. Otherwise an old leg and a new one could together exceed a cost.
A chain of former constraints stays while the view shows that it meets the new ones, and at most 3 s after its successor's egress rule is reported. So a first switch that hears nothing loses its service, though its path may be lawful.

Services that only avoid the same things share a class. With a cost or a partner, each chain has its own.

## Diverse pairs

Each of the two may have a turn on its way when the other moves, and a late backup is as bad as a late path.

| Option | Verdict |
|---|---|
| No backups for pairs | On `national`, pairs would wait for the controllers at every cut. |
| Move one at a time, with acknowledgements | A dead first switch would hold its partner for ever, and backups would need the same. |
| The egress rule reserves all of a chain's ways, and the ingress turns only to a reservation that is apart from all of the partner's | Chosen. Either end can release one. |

A repair of one of a pair takes two rounds, and laying a new pair three. Its backups are never mended: it moves instead. One's backups can keep the other off a cheaper path, but never off the only one.

## Narrower than before

- A prefix that gets another last switch loses packets until its new rules are in. The old deriver kept the old path if neither named a port.
- When no pair of paths exists, the one that carries stays even if its port is dark.
- A link that is reported down counts as down, though its bridges may forward while an agent is dead.
