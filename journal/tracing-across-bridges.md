# Tracing a packet across four bridges

## The problem

`trace` and `audit` knew a switch as one set of tables, and a service as labelled flows in it. With [a bridge of Cairn's own](pipeline-contract.md) a service is entries, its filters are two more bridges,
and the operator's flows reach the links by twins. The view had no filter's flows, no word for a flow's bridge, and nothing on how the bridges are joined. What no flow shows of a port was [a false flow that held English](port-traits.md).
All new content has to be [well-formed to 5be4ffd7](rolling-upgrade.md#what-no-version-of-the-rules-can-change).

## A flow's bridge

Only the chosen options were built, here and below.

| Option | Verdict |
|---|---|
| A new field of `Flow` | It changes which reports are malformed. |
| An entry that holds the flow | Entries may use the room that the view keeps for Cairn's rules, so a large filter could starve those. A flow of 16 actions does not fit in one. |
| High bits of the priority | Routers use all 32, and every listing would show nonsense. |
| The filter's one port as the in-port | A flow that names that port and one that does not would get one key. |
| The first further condition, `bridge=cairn-waypoint` | Chosen. It is part of the key, outlasts the cut to 256 bytes, and every listing shows it as it is. |

## Facts

A fact is an entry with no value: a trait's number, a bridge, a port and one argument. I (a model) first gave facts a kind of entry of their own. But the deriver removes any entry that it cannot decode, unless that is a condition.
So a fact is a condition whose number is 64 or more. Conditions also sort first, so a rule is never in the view before the fact that its port is filtered.

They are not `segment.Condition`s, since those decide paths, and a router has hundreds of gateways that no controller needs.

The facts about Cairn's bridge are published with its conditions, once the datapath has followed. Those about the operator's bridges come from `describe.Watch`, which an agent that only reports runs too.
A bridge that is away used to keep its last flows and look sound. It now has the fact `cannot read`.

**The price.** Under rules 3 the view keeps one empty flow in place of all of a switch's entries. `audit` names a switch that has that flow. But the removal of any fact also removes it.
So a router whose agent was upgraded before the finalizing, against the manual, can look like a switch with no facts until that agent restarts. That was [fixed later](bugs/early-agent-loses-facts.md).

## One walk

Whether a hop carries, which backup it takes and where that ends is `fabric.Passage`, by which the controllers decide and `service status` judges. `trace` adds only the look-up of rules, since it must also follow one whose service is gone.
It departs from the fabric in one place. A link to a revoked switch counts as lost there, but packets cross it until an end shuts it, and that is just when a firewall is bypassed.

A fabric needs a view. A whole one would put 2 million flows in a Merkle tree, so the reader's has only the plan and the links, and `Fabric.Learn` is given the entries.
The first version read all links for any trace. That doubled its time, and `plan apply` has only 3 s to see a policy in force. Now it reads those of the switches that it meets, and all once those are over 256.

## What the verdicts became

- A service with no first port has only what is handed over. Its trace starts there. It is a black hole only if no flow may hand over any of its prefix, since a part is the operator's choice.
- What a service delivers to the operator's bridge may go on to another switch. That was a black hole.
- A filter with no flows is a black hole, and a drop or a miss in one that has flows is no fault.
- The operator's flows on a firewall count as its inspection, unless they only hand the packet to a service.
- Any flow with Cairn's cookie but the trap is an old rule. Nothing is followed through that bridge, since half an answer would have called every old service a black hole.
- I dropped the check of fences outright, as only an adopted link takes headers. The tests on real bridges showed what was left of it: a switch whose agent is away goes on admitting a revoked neighbour. That is a `bypass` again.

## Against real packets

`TestATraceAgreesWithRealPackets` has four real switches, one of which only reports, with controllers, five services, both filters, twins and a shared VLAN. Each round writes random flows into all six of the operator's bridges,
and sends 90 packets. None may leave where no way does, or differ in whether the firewall had it. In every other round the flows leave nothing open, and then each packet must leave wherever a way does.

The first run failed in round 4, on [a second tag](bugs/second-tag-traced-as-delivered.md). After that fix 100 rounds agreed, on Open vSwitch 3.1.0 in user space:

| Packets | Delivered | Not |
|---|--:|--:|
| Foretold exactly | 944 | 3,549 |
| One of several ways | 565 | 3,074 |
| A way loops or cannot be followed, so nothing is checked | 123 | 745 |

Later, 60 rounds from the seed 1001 agreed too. Two faults were planted in the tracer. One that skips the ingress filter failed at the seed 6. One that lets Cairn's MAC addresses pass a twin
got through the default 8 rounds, and failed at the seed 16, so run more with `-rounds` after a change.

It sends only UDP over IPv4, cuts no link, and has no appliance.

## Cost

`cairn-lab up` with four controllers, on `gen meridian --services 100000 --seed 11`: 12,000 switches, 180,000 links and 2 million flows. The cluster, its switches and the command shared two cores, so the processor time says more than the wall's.
Each is three runs. The two clusters ran one after the other, and not in turn.

| | Wall, s | Processor, s | MiB |
|---|---|---|---|
| `audit` at 381e064b | 60.1 to 67.7 | 38.8 to 39.9 | 1,677 to 1,743 |
| `audit` now | 45.5 to 55.0 | 23.2 to 25.1 | 1,310 to 1,368 |
| `trace` of a service at 381e064b | 2.5 to 3.1 | 1.1 to 1.2 | 196 to 205 |
| The same, reading all links (5f55ae3a) | 4.7 to 6.4 | 2.1 to 2.4 | 372 to 379 |
| The same now | 1.7 to 2.5 | 0.9 to 1.0 | 200 to 207 |

Both audits followed 2,100,000 packets, and found the same 2 loops, 1,999,998 black holes and 28,328 protected ports. I did not profile the gain. A transit switch now has no flow of a service to read or look up.
