# Tenants' connections are kept apart

## The problem

Two tenants may use the same addresses. If a filter tracks both in one zone, one's request opens the way for the other's reply. The old pipeline offered a zone, gave 0 to every service with no port, and trusted the operator to name it.

| Option | Verdict |
|---|---|
| Cairn runs `ct` itself, and the filter matches the result | A patch port clears that state. Passing it in the mark would track all filtered traffic, join the fragments of every line on the kernel's datapath, and still leave NAT to the operator. |
| Check the zone when the packet comes back | The patch port clears that too. |
| A filter bridge for each tenant | Thousands of bridges. |
| **A zone in the ticket, and no packets for a filter that uses another** | Built. |

Every tenant has a zone, and a second one at the ingress filter. With one zone, an ingress filter that commits everything would have opened the waypoint's at the same switch.
The zones are from 32,768 up, since all of a daemon's bridges share them, and a zone is flushed before another tenant gets it.

`Action.TracksOutside` tells a `ct` whose zone is not the mark's low half, and `Filter.Shut` then refuses the rules that would use the filter.

## What stays

That check is the agent's, and not the pipeline's. A wrong `ct` that is added while no agent runs mixes tenants' state until one does. No packet changes hands by it, but a reply may pass that should not.
An appliance gets a VLAN for each tenant, and has to keep its own state by that.
