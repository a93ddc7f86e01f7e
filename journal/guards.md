# Guards keep tenants apart where no rule does

## The problem

Only a tenant's own first rule kept its packets from a service with no port. That rule is absent after a replug or a restart, at a full table, and while a prefix is split. A waypoint also told its filter nothing of the tenant, and believed any label that came back.
Model testers showed each with real packets. Only the chosen options below were built.

## Who knows that a port is a tenant's

| Option | Verdict |
|---|---|
| The agent remembers the rules that it has seen | It never hears that a service was removed while its rule was absent, and a restart loses the memory. |
| Refuse an application's portless service beside another's tenant | Whoever came first would shut the others out of the switch, and the replug stays. |
| A drop under each circuit, in table 0 | It needs room and a port's number, and ends the documented fall to the operators' own services. |
| The controllers lay *bars* in table 252, by the port's name | Chosen. They need no room, no port and no quorum once laid. |

A portless rule first asks its port's *door*, which turns the number into the name. A port with no door gives it nothing.

Guards go ahead of a switch's other steps, in the same bundle. A view can have heard only half of a restart, so a rule that is new takes along even the guards that the view shows, and the agent skips those that it has.
A wider prefix takes along drops for the narrower ones in the same way. At first only those that the view lacked went along, and a seeded test that reports losses a few at a time found a leak at once.

The released agent refuses a whole change that has a guard. The text of its trap's action tells the two apart, since the trap is the one flow that is in before any report.

## Tags

Clearing tags once is not enough with `vlan-limit=2`; see [tenants](tenants.md). To clear twice at the first switch would add a recirculation to every packet. So the first rule clears once, and the double clearing is done where the label comes off.
The view does not show these actions. A new agent fits the old rules in place, so no path is laid again.

## Coming back from a filter

| Option | Verdict |
|---|---|
| Take the whole label from the frame | No fragment is lost, but a flow that rewrites an address could choose a service. |
| Match the service in the waypoint's second rule | Each installed rule would change its key at the upgrade, which a full table can refuse. |
| Keep the stack, copy the service to the source address, and compare | Chosen. OpenFlow cannot compare fields, so that takes 54 fixed flows. |

For an appliance the frame is all there is. A *pass* and a *refusal* for each service check its prefix. At first an outdated pass lingered for 3 s, in case its rule was yet to be reported. A test with real packets leaked seven frames through it, and one more when it went a round late. It now goes in its successor's change.

A zone has 16 bits. As a hash of the two ends, two of 300 tenants would share one about half the time, and an application could search for a match. So the controllers give zones out, starting from that hash, and read them back from the passes in the view.

## The upgrade

Four real bridges ran the released programs, with tenants, a portless service, an appliance and both filters. The pass flow was added, the controllers were replaced, and then each agent, in two orders. None of 19,200 packets was lost, no forbidden probe arrived, and a new service was laid after each agent.

## What it costs

- A flow for each port, one or two for each tenant's service at a waypoint, and bars where portless services start beside tenants.
- One more recirculation at a waypoint, and one more again with an appliance. Neither was timed, and nothing was tried on the kernel's datapath.
- A port that is added while the agent is dead gives portless services nothing.
- A filter that rewrites the source MAC address loses its packets. So does an appliance that rewrites destinations without the role `nat`.
- Fragments that `ct` releases with another service's packet are lost.
- A sender's tags no longer reach table 1.

## What is left

- A filter that does not name the zone still shares its state, and so does an appliance.
- An appliance can mix up services whose prefixes overlap.
- Bars alone let a tenant whose rule is absent fall to the operator's flows in table 0. [Sentries](sentries.md) came later for that.
