# Tenants and filters: what held, and leads

A model tester tried these at 9080f1c0, on the userspace datapath of Open vSwitch 3.1.0. Each ran once. The harnesses are for the area `ovs`.

## What held

| Trial | Result |
|---|---|
| An upgrade from the release, controllers together and then four agents, with an appliance, a NAT and two ingress filters. `harnesses/upgrade`. | 0 of 6,400 full-size packets were lost. The stream ended just before the last agent's turn; after it, 20 of 20 arrived the other way. |
| An upgrade of agents with no appliance. `harnesses/upgrade-without-appliance`. | The view had as many flows as each bridge, and `audit` exited with 0. |
| Pings of both families, of 56 to 20,000 bytes, through both filters with up to three `ct` actions. Ports with a long or an odd name. `harnesses/filters-both-families`. | All arrived, as with the release. |

## Seen once

- In `harnesses/upgrade`, `audit` reported a false leak and a black hole, both "delivered" at the firewall with the appliance, from its agent's upgrade to the end of the run, over 20 s later. No packet was lost. There was no control, so the upgrade may not be the trigger. A guess: the new agent describes an old flow under another match, and the view keeps that when the flow is replaced.

## Leads, none run

- An old path that an heir keeps should lose its refusal along with its pass, so an appliance could relabel packets into it.
- A fragment that `ct` holds in table 250 has its sender's source address. If it goes on with a packet of table 1, a forged address may pass the check of labels.
- A flow of table 250 that is written before its port exists has no port's name, so that port may escape the filter when it gets another number.
- A zone starts from a hash of the ends, so a port's next customer may inherit the last one's connections.
- Delivery through table 1 now marks a frame as departed, so a flow that sends it on to another of Cairn's bridges should lose it.
- IP under LLC/SNAP at an appliance, tenants on patch ports, and an upgrade with full tables (`FULL=1` in `harnesses/upgrade`).

Another model tried the false leak again at 5445934c, with only the firewall's agent upgraded. `audit` passed in that run and in its control.
