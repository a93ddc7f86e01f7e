# Clients and connectors: what held, and leads

A tester (a model) tried these at 7abe3d43, on the userspace datapath of Open vSwitch 3.1.0. No controller lied. No checker was tried with planted faults.

## What held

| Trial | Result |
|---|---|
| Six routers, and 135 random steps: cuts, drains, rewiring, roles, policies, new keys, and restarts of the mirror and two controllers. A few steps were refused as void. | After each, a BGP-LS peer had the view's links and metrics, and `localroutes.py` had the costs of the mirror's HTTP `Route` for all 36 pairs. |
| Five bridges with parallel links, and an application's eight services with constraints and a pair. Four seeds, one with an appliance, 87 steps in all. | Packets, status and `trace` agreed once settled, but for the one check below. Two seeds ended early at `cut-bypass-called-broken`. Only each service's own exit was watched, so this says nothing of leaks. |
| `routers/random-changes`, seed 911 | Right. |
| New port numbers, `del-groups`, deleted or altered tables 250 to 253, restored dumps, a change of `protocols`, RSTP, CFM, a paused `ovsdb-server`, tables that continue. Once each. | Traffic returned. |
| Tenants on a patch port, and on a former link's port. A stateful filter behind a bypass in use. A tenant's zone when its prefixes widen. Once each. | Right. |
| `provision.py` four at once, with two controllers paused, and across an outage of all. `service watch` through the same, and a killed or paused mirror. | All were saved. The watches turned stale, and went on. |

## Seen, with no case

- A tenant's veth pair was deleted and made again under its name, with the port left in the bridge. Nothing arrived, while the status said "carrying" and `audit` found no fault. Likely Open vSwitch keeps the old socket.
- With `ovsdb-server` killed, a bridge carried nothing until it returned. The status said so. Likely that is Open vSwitch's doing too.
- One check of the random steps failed for 15 s after a cut, and then passed. Which part failed was not recorded.

## A lead that was run

A replugged port stayed shut though its old number had passed to another port with flows of the same shapes. But [the second port escaped](bugs/shared-number-hides-filtered-port.md) after a restart of the agent.

## Leads, none run

- Two bridges on a shared LAN, or an output to `br0`, should pass `audit` as a patch port does.
- An appliance on internal ports in a container should count as cut off.
- After a restart, an ingress filter with its own flow at priority 0 counts as whole, even if it matches old numbers.
- MLD queries under a service for `::/0` should stop a snooping appliance's IPv6.
- Bridges of one daemon share connection zones, and a tenant has the same zone in both filters of a bridge.
- `localroutes.py` never says that its routes are stale.

Not tried: lying controllers, the kernel's datapath, bonds and VRFs (this kernel has none of the three), and programs of one's own on the Go client or the agent library, which were only read.
