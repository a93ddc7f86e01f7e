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

The cost is the reports that hold only a second rule of a service at one switch. In the `national` hurricane they were 8,437 of the 41,085 reports of rules, and 7,385 of 108,148 when the grid failed.

Rules find their service by its claim, and not by its number. So a new `to_mac`, which takes a new number, loses no packet.

## Retiring chains, with no acknowledgement

A chain has a serial, and the ingress rule says up to which serial chains are retired. A turn to a new chain names the ingress rule that it replaces. So once the view shows a higher mark, no turn to a retired chain can take effect, and its rules can go.
A move that is given up costs one write of the ingress.

A serial from the clock was rejected: each round before the first report would have laid another chain.

**A wrong guess.** Up to commit 05b5e646, a service that did not deliver got a whole new chain in one round, since it had nothing to lose. But its path can heal before the ingress turns, and the turn can come before the other rules.
The property test excused that, and the lab's judge did not: it happened on 3 of 200 networks. Now a broken path's new chain is staged like any other.

| In the `national` hurricane, in ticks of 40 ms | Outage at p99 | Worst | Reports of rules |
|---|--:|--:|--:|
| One round for a new chain | 12 | 18 | 39,656 |
| Two rounds, chosen | 15 | 21 | 41,085 |

A slower log makes the second round dearer than this. Commit c6940264 has a middle way, with one round only for a lost waypoint. It breaks a path whose waypoint was merely cut off for a moment.

## Constraints

Under constraints a chain's hops never change, and are in its tags. Otherwise an old leg and a new one could together exceed a cost.
A chain of former constraints stays while the view shows that it meets the new ones, and at most 3 s after its successor's egress rule is reported. It [gives up its backups](bugs/former-class-takes-forbidden-backup.md) first, and goes at once if it is on one. So a first switch that hears nothing loses its service, though its path may be lawful.

An owner's services that only avoid the same things share a class. With a cost or a partner, each chain has its own.
A class was first 32 bits of a hash, and a model pointed out that an application could search for constraints with another's. Now the high bits name the owner, which leaves the hash 27 bits, or 19 from the sixteenth application on.
Two of one owner's classes can still be equal by chance. A backup is laid within the terms of all who take it, and is removed once the view shows one whose terms it breaks.

## Diverse pairs

Each of the two may have a turn on its way when the other moves, and a late backup is as bad as a late path.

| Option | Verdict |
|---|---|
| No backups for pairs | On `national`, pairs would wait for the controllers at every cut. |
| Move one at a time, with acknowledgements | A dead first switch would hold its partner for ever, and backups would need the same. |
| The egress rule reserves all of a chain's ways, and the ingress turns only to a reservation that is apart from all of the partner's | Chosen. Either end can release one. |

A repair of one of a pair takes two rounds, and laying a new pair three. Its backups are never mended: it moves instead. One's backups can keep the other off a cheaper path, but not off the only one, while either of its ends answers.
If both are dead, its reservation stays, and the other may be down until one returns. One [bug](bugs/healed-half-is-stopped.md) is open.

## Narrower than before

- A link that is reported down counts as down, though its bridges may forward while an agent is dead.
