# Sentries keep a tenant from the operator's flows

## The problem

A tenant's first rule matches a port's number. When the port came back under another, all 20 of a model tester's packets left by the operator's default route. [Bars](guards.md) go by the port's name, but only a first rule with no port asked for them.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| The agent lays a drop when the port returns | Packets leak until it has heard of the port, and for as long as it is dead. |
| A flow for any port, while the rule is absent | One command can delete a port and add it again, and the agent hears of both too late. |
| One flow that sends every packet to its door | It comes back by `resubmit`, which heeds no setting for misses. A controller of OpenFlow 1.0 would get no more packets from a bridge with one tenant. |
| One for each tenant's prefix and VLAN, always there | Chosen. It needs no port's number. Where the table has no room for it, a placeholder turns into the flow for every packet. |

At first a sentry looked for a bar, and every tenant's service had one. That [stopped too much](bugs/widened-bar-stops-operators-flows.md), since other bars only keep owners apart. It now looks for an *admission*, which just such a service has.

When `ovs-vswitchd` restarts, the agent writes the bars and admissions that it last saw, with no quorum. The controllers remove any that they no longer want.

## What it costs

- An admission for each service with a first port, a flow in table 0 for each distinct prefix and VLAN, and one for each bridge.
- Other ports' packets for such a prefix and VLAN are dropped at a miss in table 0, whatever its setting. So are those of a port that was added while no agent ran.

## What is left

After a reboot no record of them is on the machine. No agent could cover the time before its own start, so none was kept. The [ledger](ledger.md) came later for that.
