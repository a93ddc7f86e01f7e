# A trial of the filters and ports

A model, as a tester who wrote none of the code, tried the fixes that followed [the trial of the edges](trial-of-the-edges.md), and [the holds](holding-a-lost-hand-over.md).
It ran the programs of 35b81342 with real frames, on Open vSwitch 3.1.0: in user space, and on Linux 6.1 under emulation. The machine was busy.

## Finds

Each showed at least twice, and its control is right.

| Bug | Datapath | Takes | Result |
|---|---|---|---|
| [snap-frame-opens-filter](bugs/snap-frame-opens-filter.md) | Kernel | One frame on a line | A firewall passes all IPv4, of every tenant. |
| [arp-flow-lifts-hold](bugs/arp-flow-lifts-hold.md) | User space | A flow for ARP or LLDP, and a lost hand-over | Packets go round the firewall. |
| [bridged-vlan-reaches-host](bugs/bridged-vlan-reaches-host.md) | Kernel | A VLAN device in a Linux bridge | A tenant reaches the switch's Linux, and another machine. |
| [anothers-permit-opens-gate](bugs/anothers-permit-opens-gate.md) | User space | A filter with a table for each port | Barred packets pass behind tags. |
| [renewed-rule-lapses-for-line](bugs/renewed-rule-lapses-for-line.md) | User space | A rule whose hard timeout is renewed | Barred packets pass at each timeout. |
| [twin-drops-offloaded-tcp](bugs/twin-drops-offloaded-tcp.md) | User space | `userspace-tso-enable` | The operator's TCP all but stops. It is new since 17bc9f12. |
| [short-fragment-opens-filter](bugs/short-fragment-opens-filter.md) | Kernel | One malformed fragment | The sender's barred pings pass in fragments. |
| [atomic-fragment-stops-others](bugs/atomic-fragment-stops-others.md) | Kernel | IPv6's atomic fragments | Other tenants' fragments are dropped. |

Three of them have one root: Linux and `ovs-vswitchd` read a frame differently, and a filter's cached verdict names no tenant. If every verdict read the whole mark, the next such difference would bind only its sender.

## What held

All of these ran in user space.

| Trial | Result |
|---|---|
| 18 filters for a line's port: action sets, `resubmit`, meters, `ct`, `conjunction`, masked sources and marks, and masks on the tag | Each passed the lawful frames, and dropped the barred ones, tagged or not. |
| A new rule for a line, while a filter of 5,000 or 30,000 rules had 20 to 500 replaced each second | It bound at once, or at the worst within about a second. |
| Holds with a route by `goto_table`, or one that rewrites the packet; beside a hand-over for IPv6 alone; at an ingress that is the firewall | Held |
| A hold through restarts of the agent and of `ovs-vswitchd`, a lost filter, and a cut of the only link | Held |
| `NORMAL` over two twins, and one flow that sends to both with different tags | Every copy came, with its tag. |
| Oversize, padded and 802.1ad frames to a twin, from another port than a line's | The line lost none of 1,500. |
| Four `ct` actions at a waypoint, for a line and an IP service, also on a backup | All arrived. A fifth fails on the backup. |

## Leads

- No service's bandwidth was measured, and the latest changes to [the right to room](a-right-to-room.md) were only read. No controller was faulted under load.
- A backup leaves no pass to spare for four `ct` actions. A tunnel as the link, or a `ct` in the operator's bridge before the hand-over, should take more.
- `filterWatch.serve` gives up whenever the filter has changed meanwhile. A filter that changes fast enough should keep its lines from new rules for good.
- A route that is reached by `resubmit` is not held, nor any beside a flow that sends DHCP or misses to a controller. That was seen, and the reference admits it.
- A hold for a default route drops all IP in the operator's bridge, which may carry the switch's own management.
- On the kernel's datapath, a SNAP frame that names the type of link frames may leave an entry that takes a link's keep-alives to its twin.
- On the kernel's datapath, an atomic fragment that meets an entry for first fragments may leave a filter with its port's lowest bit set.
- With `userspace-tso-enable`, a line carries no TCP, and nothing says so.
