# Ethernet lines

A carrier sells two-way Ethernet, and Cairn had only one-way IP. `segment` and `pipeline` could already encode a line. What was missing was its definition, and one path for two directions.

## How a write says "line"

| Option | Verdict |
|---|---|
| A field `type` in `ServiceSpec` | No. 5be4ffd7 refuses a write with an unknown field when it parses it, and all releases must give an entry's form one verdict. |
| The field, folded into another by the client before it signs | Two forms of one thing, and a program that signs its own writes would meet both. |
| The word `e-line` in the place of the prefix | Chosen. Under rules 3 it is a bad prefix, saved as refused, exactly as before. A status gives it back in the same place, so `service apply` needed no change. |

The plan's record does have a field, since a change is judged under the plan's own rules.

## One service or two

Inside the deriver and the census a line is two services with one name and number. Tags already bind both ends, so the rules cannot collide, and repairs, backups, chains and retirement needed no change.
A whole port is the VLAN 4095 from the moment that a line is parsed. So `ClaimOf` needed no change either, and a grant's range of VLANs cannot cover it.

A line has no claim in the view. It excludes every other end at its circuits, and the tallies of circuits answer that with two or three counts. The order of claims therefore never has to place "every frame".
The price: when one of the operators' services takes a circuit from an application's line, or the reverse, the view reads all applications' services once, as nothing lists those at a circuit.

## One path

| Option | Verdict |
|---|---|
| Tie only the waypoints, as for an IP service and its reverse | Ties, unsteady links and bans would part the hops for good. |
| Make every search symmetric | Each new search, such as one for bandwidth, would have to keep that up. And two searches of different rounds differ anyway. |
| The way back only ever copies the way there | Every repair would take one more commit. |
| Each repairs itself, and the way back copies the way there whenever that could be laid again | Chosen. |

If the way there is on a backup while the way back is broken or has gone elsewhere, it leaves the backup at once. Otherwise the two could use different firewalls for as long as a storm lasts.

## Diverse pairs

Two pairs of directions, each kept apart by itself, are not diverse: the way there of one line may share a duct with the way back of the other, and one cut then stops both.
So only the ways there search. A way back reserves nothing outside its twin's reservation, and what it holds counts as its twin's.

The property test, with lines in it, found three faults in that, all with pairs:

| Seeds | Fault | Fix |
|---|---|---|
| 1026, 1035, 1066, 2002, 3063 | A way back stayed on a drained link, waiting to follow a twin that had no route | It waits only for a twin that must leave the drain too. |
| 2013 | A way back was kept down by a reservation of the other line that could never be used, and that its dead ingress could not retire | A way back is checked against its twin's reservation, and not against the partner's. |
| 4087 | A line with one direction on a backup and the other down kept the only way from its partner | It yields, as one with a dark port does. |

Of 660 seeds, four more failed (1097, 2060, 3051, 4031). In the three that I (a model) looked into, the oracle's route crossed a link that the controllers had shut, of which it knows nothing.

## Policies

A policy has one direction, and a line has one path. The policy with more roles decides, and both directions pass its filters, or a stateful one would never see a reply.
If the other is not within it in reverse, the line is down with that cause. A path that meets both, such as firewall, NAT, firewall, would need a search by arbitrary roles, for a case that is more likely a slip.

## Tags on the kernel's datapath

This stayed as [it was found](pipeline-header.md), and was [fixed later](bugs/kernel-drops-tagged-frames.md). One more idea failed on paper. Pushing a spare tag moves the customer's into the frame, and after `push_nsh` a `pop_vlan` would remove only the spare one. As I remember the kernel's checks, it refuses `pop_vlan` on a packet with no Ethernet header. It was not run.

With no such frames, the tests of lines, ping and counters in `lab/ovs/sold` each passed once on Linux 6.1 under `lab/ovs/trial/kernel.sh`. There a veth's bytes leave out the outer tag.

## A drill

`gen small --lines 200 --services 100 --seed 5`, on a busy machine: no violation, no working path broken by a change of rules, and every line on one path 14.2 s after the storm.
