# A trial of packets and power cuts

A model, as a tester who wrote none of the code, ran the programs of 17bc9f12 on Open vSwitch 3.1.0: in user space with power cuts, and on Linux 6.1 under emulation.

## Finds

| Bug | Takes | Result |
|---|---|---|
| [short-packet-opens-filter](bugs/short-packet-opens-filter.md) | One malformed packet, on the kernel's datapath | A firewall passes forbidden packets, or drops lawful ones, of every tenant. |
| [power-cut-undoes-adoption](bugs/power-cut-undoes-adoption.md) | A power cut soon after `port adopt` | A confirmed ingress filter is off for good. |
| [backup-drops-offloaded-tcp](bugs/backup-drops-offloaded-tcp.md) | A cut at the ingress, on the kernel's datapath | TCP's large packets are all lost on the backup. |
| [later-appliance-reuses-vlans](bugs/later-appliance-reuses-vlans.md) | An appliance added to a firewall in use, and a reboot | A tenant gets another's VLAN there. |
| [reboot-starts-agent-on-unmoved-switch](bugs/reboot-starts-agent-on-unmoved-switch.md) | A reboot before the move | The new agent runs, and gives the wrong advice. |

## Power cuts

`lab/cases/power/drill.sh` has six switches, two of them firewalls, two tenants with one prefix, and a line. Each round cuts two or all seven controllers and a random set of switches, and starts them in a random order.
A cut of all controllers keeps only what their ext4 disk has been given. A switch loses its flows and its state file, and keeps its database. Half the packets are of a kind that the firewalls drop.

| Run | Rounds | With all controllers cut | Packets sent | Delivered | From the last start to packets | To a right status |
|---|--:|--:|--:|--:|--:|--:|
| `SEED=1 FOR=170` | 19 | 14 | 67,488 | 12,583 | 1 s | 4 s |
| `SEED=2 FOR=100 IN_BAND=1`, where one switch has a management network | 7 | 7 | 41,568 | 8,109 | 6 s | 9 s |

The times are the worst. No packet came to another tenant, passed a firewall that should have dropped it, or came twice. The checker was not tried on a planted leak.

## The kernel's datapath

`lab/cases/kernel/lib.sh` runs a case with real controllers and agents in the emulated machine. One takes 100 to 160 s on three cores, and two at once starve each other. BFD was off.

- TCP arrived unchanged by IPv4, IPv6 and a line, with the hosts' offloads on, through a firewall, an ingress filter and `ct`. `service ping` lost none of 24 probes.
- 54 kinds of IP packet crossed IP services, and 82 kinds of frame crossed lines with whole ports and with VLANs, thrice each, also on a backup. Only IPv4 with the protocol 0 was lost.
- With `ct` in the filter, IPv6 fragments came changed, on a line too. That is probably Linux's reassembly, and was not traced.

## Leads

None of these was run.

- The two parsers of the kernel's datapath may differ in more: short TCP, ICMP and IPv6 packets, and a TCP header's own length. The ingress filter should be as open as the waypoint's. A drop that is cached in Cairn's own bridge may stop the tenants who share the hand-over.
- A power cut should likewise undo an appliance's adoption, which leaves the waypoint to its filter alone, and a move, whose old rules are gone too.
- Large packets in a wrapper, on a leg of over 20 hops, and a real card's TSO with Cairn's headers.
- On the kernel's datapath a filter's veth that is down still counts as joined, so paths would stay at it.
- BFD's settings outlast a reboot. A neighbour whose agent is dead may leave its backup for a bridge that has no flows yet.
- `ovs-ctl restart` restores saved flows behind the agent. With the agent stopped, it also turns reassembly back on.
- A rebooted switch gets its adjacencies before its entries, so for a moment it may use a drained parallel link.
- Power cuts amid changes of services, with liars, or on the kernel's datapath.
