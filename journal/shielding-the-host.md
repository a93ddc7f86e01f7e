# Keeping the switch's Linux off adopted ports

**The problem.** A tester's customer, on an adopted port with no service, reached a daemon of the switch, gave it a default route, and had it route packets to another tenant. In user space Open vSwitch reads a device by a packet socket, which only copies. The fix had to hold on both datapaths, from the boot on, for a device that is made anew, and for ports that were adopted before.

## Options

| Option | Result |
|---|---|
| Per-device sysctls: `arp_ignore`, `disable_ipv6`, `forwarding` | Not tried. None stops IPv4 for a local address, and a new device has the defaults. |
| Have Open vSwitch install a policer, which it would restore by itself | Not tried. A policer has a burst, and on the kernel's datapath it comes before the bridge. |
| A filter of tc | Not tried. Open vSwitch manages a port's ingress qdisc for its policer, and the filter dies with the device. |
| A `netdev` ingress chain alone, which the tester's control used | It drops every protocol. But it would starve the kernel's datapath, and on older kernels, such as Debian's 6.1, it can neither precede its device nor outlast it. |
| `inet` and `arp` tables alone, by the device's name | They outlast a device, and the kernel's datapath takes its frames before them. But a Linux bridge or a macvlan on a tapped device gets frames first. |
| **Both** | Chosen. The names are the floor on both datapaths. The ingress chain is added for tapped devices that exist. |

The tables are compared with what they should be, and replaced in one transaction only if they differ. Counting the ruleset's generations would have been shorter, but two programs that both mend would then rewrite for ever. The tables are read before the database, so the agent never undoes what `port adopt` has just written.

## Who writes them

The first plan gave the agent no capability, and left the tables to `port adopt` and a unit at the boot. But Linux shows nftables only to `CAP_NET_ADMIN`, so that agent could not have told whether a port is open. Nor would anything have mended a `nft flush ruleset`, which a reload of Debian's `nftables.service` does, or closed the ports of an upgraded switch before its next boot. The agent already has the database's socket, by which it can put any device into a bridge. So it has the capability.

The commands and the agent may run in another network namespace than `ovs-vswitchd`, as in all our tests. They find the daemon's by its control socket's peer. If they may not look there, they use their own, and only if that has the device `cairn`. Otherwise they could close an unrelated `eth0`.

A tester then had a Linux bridge flood its frames out of a member that had been adopted. So such a member is refused, and a fourth table, of the family `bridge`, closes that way out for ports that are adopted already.

## What is left

- In user space a macvlan in a container can still send by an adopted device. An egress hook cannot tell its frames from those of Open vSwitch's packet socket, and the device is in another namespace.
- A VLAN device that the operator has built on an adopted device is found only once it exists. At a boot it is closed when the agent starts.
- With no agent running, a flush of all tables opens the ports. The switch is then reported as unheard.
- An agent of 17bc9f12 reports nothing of this, so `audit` cannot tell of its switch.
- The order of `cairn-shield.service` is untested under a real systemd.

**Tested** with real frames in `agent/internal/layout`: a tenant's port, a link, an appliance's, an alias and an internal port on the build machine's kernel; and under Debian's 6.1 on both datapaths, also with a VLAN device, a port under one, and a bond.
