# Bridges and routers: what held, and leads

A tester (a model) tried these at 77c65aec, on the userspace datapath. No controller lied. Each ran once, unless it says otherwise.

## What held

| Trial | Result |
|---|---|
| The upgrade from 13b75d06, with five bridges and six services: a pair, a tenant, an application's two, and filters | 0 of 30,000 full-size packets were lost. The view had as many flows as each bridge. |
| A diverse pair under 35 random steps of cuts, dark ports and dark appliances, in two seeds | As many halves delivered as could, and the status agreed. Only settled states were judged. |
| Revoked firewalls and a NAT, with dead agents, under a pair, and with new keys | Their paths stopped, and returned where they could. |
| Four routers on one LAN, through restarts, kills and three rewirings | The planned links came up each time. |
| The only link loses 8% of the agents' frames, also through an outage of the quorum | It was unsteady, and none of 20,000 packets was lost. |
| A circuit that drops BFD, with no quorum | A cut cost 43 ms, a dark port 4 ms, and a cut just after a kill of the agent 1.6 s. |
| The key's lock: a copy, a replaced file, a paused holder, another process namespace, and quick restarts | Each second agent was refused, and no restart was. |
| Sentries giving way beside an ingress filter, with replugs | No packet left by another port or passed the filter. |
| A new policy while a moved service's old path waits for a full table | The old path stopped. |

## Seen, with no case

- With forwarding off on only the hosts' port of the first router, no packet arrived and `audit` exited with 0. `trace` showed both ways.
- An agent took 30 s to stop while its `ovs-vswitchd` was paused and all controllers were down.
- On a lossy link, the view once had the link down for 16 ms just after an agent's start.
- With a third bridge on a protected link's LAN, about 6,200 of 8,000 packets took the bypass, and none was lost. Likely `frameSeen` heeds that one's `AdmitsNone`.
- With 5% loss and a neighbour of 13b75d06, the view had the link down twice in 40 s. There was no control.
- While a moved service's old path still carried, its status said that its first switch had no rule for it.

## Leads, none run

- If the table of overrides is full, their refusal should take the groups of the same bundle with it.
- `serves` does not know a lost waypoint filter or a missing `to_mac`, so such a half may keep a pair's only way.
- Past its limit, `sparing` widens a link's bars over the operators' own services with no first port.
- A cable that is not in the plan gets no bar.

Not tried: the kernel's datapath, bonds, VLAN interfaces, and an upgrade with appliances.
