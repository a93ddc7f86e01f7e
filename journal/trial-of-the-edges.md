# A trial of the edges

A model that wrote none of the code tried to break [the shield](shielding-the-host.md), [the carrying of a port's settings](carrying-settings.md) and [lines at filters](lines-at-filters.md).
It used the real programs and real frames, with Open vSwitch 3.1 in user space, on a busy machine. Each find has a case, whose control is right.

## Finds

| Case | Harm | In 17bc9f12 |
|---|---|---|
| [untagged-rule-stops-all-lines](bugs/untagged-rule-stops-all-lines.md) | One rule for one port stops every line at a filtered port. | No |
| [mixed-port-loses-fourth-ct](bugs/mixed-port-loses-fourth-ct.md) | A service in a VLAN drops all, and counts as carrying. | No |
| [going-back-leaves-twin-dark](bugs/going-back-leaves-twin-dark.md) | The operator's groups never use a link again. | No |
| [priority-tag-hides-vlan](bugs/priority-tag-hides-vlan.md) | A barred VLAN passes a filter. | Yes |
| [linux-bridge-floods-adopted-port](bugs/linux-bridge-floods-adopted-port.md) | Another machine's packets come to a customer. | Yes |
| [idle-rule-lapses-under-line](bugs/idle-rule-lapses-under-line.md) | A rule that drops expires under traffic. | The rule never bound a line. |
| [shared-vlans-oversize-drops-others](bugs/shared-vlans-oversize-drops-others.md) | A shared VLAN's frames cost a line nearly all of its own. | Yes |
| [adoption-deletes-ports-qdisc](bugs/adoption-deletes-ports-qdisc.md) | A port loses its rate limit, with no word. | Yes |

## What held

| Trial | Result |
|---|---|
| Three switches from 17bc9f12's agent to the new one, back, and forward again. They had twins, both filters, and the appliance of 17bc9f12's manual. | Streams of 500 packets a second, on a line and an IP service, lost none. Barred packets stayed barred. Only the service with four `ct` actions in a VLAN stopped. |
| 31 kinds of frame under 6 stacks of tags, on a whole port and in a VLAN of a mixed one. They met no rule, each filter, a learning appliance, and that with a filter, with the waypoint at the first switch and at the second. | No frame changed, but for the priority tag at an appliance, as the manual says. No barred datagram passed, as a fragment, behind IPv6's extensions, in SNAP or under labels. One exception is among the leads. |
| A port's rules with `conjunction`, `ct` and a second table, `sample`, queues, and matches on ARP, ICMPv6, TCP's flags, MPLS and a tag's priority | All were copied. The verdicts of the first two were checked with frames. |
| A tag of 802.1ad on a mixed port, also while the untagged service was down | Dropped |
| An agent with no `CAP_NET_ADMIN` | It forwarded, and `audit` named each port. |
| An agent that only reports | It wrote no table, and logged no error. |
| A port's `qos` and policer through an adoption | Kept |
| An upgrade with 400 lines at a port that has 500 rules | Another service lost none of 4,000 packets. |

The first control of the idle rule failed through the script: its packets came in bursts, and a busy machine parted those by more than the timeout. It now sends one stream.

## After the authors' fixes

Seven of the eight cases were then right, all but `going-back-leaves-twin-dark`. The frames of the second trial fared as before, and four `ct` actions passed on a mixed port.
The upgrade's streams lost up to 63% in one run, beside three other trials on the same cores, where the earlier release lost probes too. Run alone, a plain restart, the upgrade and the way back lost none.

## Leads

- Copies number a port's lines times its rules, with no limit. With 400 and 500 the filter had 200,910 flows, and the agent reached 700 MiB. An application that orders lines can raise that.
- Under controllers of 17bc9f12, a new agent's lost ingress filter does not show in `service status`, which counts its services as carrying. It was seen once, and has no case.
- SNAP with the OUI 00-00-f8 hides an IP packet from both filters. Linux does not take such a frame, and other hosts were not tried.
- A copy of `mod_vlan_vid` or `mod_vlan_pcp` always pushes a tag, where the rule of OpenFlow 1.0 pushes one only if there is none.
- Services with no port share a device of the operator's bridge, where nothing measures their frames.
- A device with an address is adopted with no word, and the address stops working. The manual says so, but it may be the switch's way to its controllers.
- A program that reads a device for all protocols, as `dhclient` and `lldpd` do, should still hear a tenant, as `tcpdump` does.
- Not tried: the kernel's datapath, `move`, a boot under systemd, and VLAN devices and bonds, which the machine's kernel lacks.
