# Clients and connectors: what held, and leads

A model tester tried these at 13b75d06, on the userspace datapath of Open vSwitch 3.1.0. No controller lied in any run.

## What held

| Trial | Result |
|---|---|
| Six bridges and 70 random services: both families, VLANs, one-switch paths, constraints, several roles, an appliance, `ct` and ingress filters. 187 faults, singly and up to four together, and 56 changes of services and policies. `harnesses/ovs-fuzz`, for the area `ovs`. | Of 167,692 delivered packets, none came twice, left by a wrong port or VLAN, or missed a filter. An old plan was allowed for 2.5 s. Once settled, status agreed with the packets, full-size ones too. Portless services had prefixes of their own, to keep the known leaks out. The checker was not tried with planted faults. |
| Routes, avoiding, equal-cost hops and tables against an independent search, on 60 switches under about 30 changes of wiring, roles, regions and policies, and short drains. `harnesses/clients-routefuzz`, for the area `clients`. | All 2,940 routes and 2,680 walks were right. 1,812 routes were stale ones, from spells in which six controllers were down. |
| A copy's watch, replayed against the copy in that run | Links, switches and policies agreed at all 326 versions compared, but for ducts. |
| A restart that saves and restores the flows as `ovs-ctl restart` does, with gaps of 0 to 3 s | Traffic and the filter returned each time. |
| `ovs-vswitchd` paused for 40 s | Traffic returned. |
| A tenant sends malformed link frames, at a set rate of 20,000 and of 60,000 a second | Another tenant lost nothing. |
| `max_cost` on a path whose agent is dead | The path stayed. |

## Seen, with no case

- A first rule for VLAN 100 also takes an 802.1ad tag of 100: 20 of 20 in one run. An 802.1Q access switch takes such a tag for payload, so its native VLAN could enter another tenant's service. The kernel had no bridge with VLANs to show that.
- A watch's links have no ducts, so a watcher that starts from `Network` loses or keeps outdated ones. The schema says that only a whole read gives them.

## Leads, none run

- `index.taken` counts a link that is down at cost 0, so a path over a dead agent can exceed its `max_cost`.
- A filter can push onto the stack that holds the label, and so choose where its packet goes, against P127.
- `portTable.tenants` refuses only the bridge's own port. An application can end a service at any other internal port, or at an appliance's.
- Open vSwitch takes IP under an LLC/SNAP header for IP. Where the first switch is the waypoint, an appliance's IP rules may miss it.
- `mod-flows` of table 1 to a drop also changes the agent's flow for misses, which the agent turns back into a pass.
- `sameTenant` ignores the owner and `to_mac`, so at a shared gateway port an heir's packets can go to the old owner's router.
- A bridge that is made again in the `standalone` mode may flood the labelled frames of a path that `stalls` keeps.
- A flow whose actions fit OpenFlow 1.0's 64 KiB and not 1.4's may break the monitor. `ovs-ofctl` refused the one that was tried.
- `Client.connect` never closes the connections of members that have left.
- The agent's receipts, the application writer and the Linux driver were only read.
