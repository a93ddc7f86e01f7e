# A waypoint hands packets to a filter

## The problem

A waypoint only swapped a label. On real bridges, a firewall that dropped everything in both of its tables passed 20 of 20 packets, and `audit` found nothing. See [firewall-filters-nothing](bugs/firewall-filters-nothing.md).

The filter must see a bare IP packet. Something must then remember which path the packet was on, where the filter cannot change it.

## Options

Only the last was built. The others were dropped on paper.

| Option | Why not, or why |
|---|---|
| One rule calls the filter by `resubmit`, and outputs if a bit has been set | Nothing needs remembering. But `ct` continues in a fork of the pipeline, whose verdict the rule never sees, and an appliance's packet comes back with no rule under way. |
| An appliance's packet gets its old label back, and meets the same rule again | A forged label then reaches any rule on the switch, and a first rule has no label. |
| The agent derives a second flow from each waypoint's rule | That is state which the controllers do not see, and which the agent must mend. |
| The controllers lay two rules, with a label between them in a stage of its own | Chosen. The filter is a hop from the switch to itself, so ranks, detours and withdrawals need nothing new. The second rule is an ordinary one, and will take a bypass as any other does. The agent's flows do not grow with the services. |

The label waits on Open vSwitch's stack and not in registers, which other pipelines use freely. On real bridges it survived `pop_mpls` and `ct`. For an appliance it goes in the two Ethernet addresses.

## Which table, and what a miss does

A table of its own would be cleaner than table 1, which also delivers to hosts. But operators were told that tables 0 and 1 are theirs, so a drop there has to work. Table 0 was out: the manual advised a drop at its priority 0, and first rules are in it.
The price is that a firewall's flow for its hosts, if it is as wide as a default route, now takes transit packets until it is given `reg13=0`.

A miss passes, unless the table has [lost its filter](bugs/restart-opens-the-filter.md), since no running firewall has a filter yet, and an upgrade would otherwise stop all their traffic. A drop and a miss look the same to the caller, so that takes a flow at priority 0.
With an empty match, the operator's own default would simply replace it. But the agent could then overwrite that default, in a race with a script that clears and refills the table. So the flow has a match of its own, and the agent withdraws it when it sees one of the operator's.

## What it costs

One more rule for each service under a policy, and one recirculation at the waypoint, which was not timed.

The `small` drill with 300 services was run three times in turn with 4f6cd8d, on three cores of a busy machine. The p99 from a cut to a new path was 968, 708 and 787 ms, against 1,047, 596 and 773.
Breaks with no cut were 80, 0 and 2, against 77, 0 and 24. That shows no difference. The newer build held other changes too.

In an upgrade from 4f6cd8d on three real bridges, with one second between agents, the old path carried packets until the firewall's agent was new. It was then withdrawn, and 20 of 20 packets arrived again once the last agent was new.

## What is left

- An appliance can give one of its packets the addresses of another service that it filters. To check the prefix would break NAT, and gain little: it could as well rewrite one of that service's packets.
- A flow in table 1 that sets the destination address and outputs to a link can loop a packet, as a flow in table 0 always could. Open vSwitch cannot run a table with its outputs turned off.
- A dead appliance drops its traffic, and no path moves.

Since then, [a miss always drops](filters-fail-shut.md), and [guards](guards.md) check what comes back.
