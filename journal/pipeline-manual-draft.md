# The pipeline

This is a draft of the manual's page. It moves to `docs/reference` when switches use this pipeline.

Cairn forwards in a bridge of its own, which holds the links and the tenants' ports. Your flows live in other bridges, joined to it by patch ports.

```
             your bridge                      your filters' bridge
         hand-over |  | twins              ingress filter |  | waypoint
tenants' ports --- [                Cairn's bridge                 ] --- links
                                                          |  | appliance
```

**Losing a flow only loses packets.** Every flow permits something, no two flows of a table match the same packet, and a packet that matches none is dropped.
A port that Cairn has adopted has a number from 32,768 up, which no other port ever gets. Any other port matches nothing.

## Stages

| Table | Stage | Job |
|--:|---|---|
| 0 | Admit | Takes frames from adopted ports, and hashes the flows of tenants' ports. Joins shared VLANs to their twins. |
| 1 | Sort | Sorts a link's frames: services' if they bear its token, link frames, echoes, and the operator's. |
| 2 | Claim | Says whose a packet is: by its circuit and destination, or by its ticket if a filter or an appliance gave it back. |
| 3 | Start | Does what a service's ingress rule says, or a line's rule at the end of a leg. |
| 4 | Arrive | Takes a packet at the end of its leg, if it bears the leg's tag, and does what the rule there says. |
| 5 | Inspect | Hands a packet to a filter, unless it is a fragment that the filter could not judge. |
| 6 | Visible | Does the same for a packet that has to show a port or a protocol. |
| 7 | Untagged | Delivers a line's frame to an untagged circuit, unless it has a tag. |
| 8 | Read | Reads four more bits of the path, or removes a header that is used up. |
| 9 | Choose | Picks a live link of the adjacency that has been read. |
| 10 | Backup | Wraps a packet whose adjacency has no live link in the hops of a backup. |
| 11 | Send | Stamps a packet with the link's token, and sends it. |

A service's packet takes these ways. A transit switch has no flow of any service.

| At | Stages |
|---|---|
| The ingress | Admit, Claim, Start, Read, Choose, Send |
| A transit switch | Admit, Sort, Read, Choose, Send |
| A waypoint | Admit, Sort, Read, Arrive, Inspect, your filter, Admit, Claim, Read, Choose, Send |
| The egress | Admit, Sort, Read, Arrive |

## On a link

A path is a chain of *legs*, each of which ends at a waypoint or at the egress. A leg's first switch writes all its hops into a Network Service Header (NSH), with a tag that the leg's end demands.

| Header | Bytes | Holds |
|---|--:|---|
| A leg's, round an IP packet | 24 | The service, the tag, and up to 20 hops |
| A leg's, round an Ethernet frame | 38 | The same |
| A backup's | 18 | Up to 15 hops |
| One more, for a longer leg or backup | 38 | Up to 32 hops |

A hop counts twice if it is not one of its switch's first 10 adjacencies, and four times after the first 58.

**Links need an MTU of 1,678.** That carries 1,500 bytes with two VLAN tags, on the longest leg and the longest backup.

Parallel links share the load by flow, in eight parts. In user space the hash leaves out UDP's ports.

## Failover

When an adjacency has no live link, the switch sends the packet round the next switch, or else round the link. It takes only a backup that was laid for the packet's class of constraints.
A backup never skips a waypoint, and a packet on one takes no other.

| Loss with 5,000 services, on Open vSwitch 3.1.0 and 3.5.0 | If the cache is emptied, as the agent does | If not |
|---|---|---|
| A transit switch's link loses its carrier | up to 10 ms | up to 9 ms |
| Its neighbour goes silent | 32 to 40 ms | 34 to 42 ms |
| An ingress switch's link loses its carrier | up to 24 ms | 75 to 143 ms |
| Its neighbour goes silent | 38 to 58 ms | 197 to 283 ms |

`go test ./lab/ovs/trial -run LossAtAFailure -cuts 4` measures these, here in user space on three cores of an AMD EPYC machine.

## Filters

A filter is a bridge of your flows. It passes a packet by sending it back, with the action `in_port`. The port that the packet came by tells the ingress filter from the waypoint's.

```sh
ovs-ofctl add-flow filter 'udp,tp_dst=53,actions=ct(commit,zone=NXM_NX_PKT_MARK[0..15]),in_port'
ovs-ofctl add-flow filter 'udp,tp_src=53,actions=ct(zone=NXM_NX_PKT_MARK[0..15],table=1)'
ovs-ofctl add-flow filter 'table=1,ct_state=+trk+est,actions=in_port'
```

- **Leave the packet's mark alone,** and an IP packet's destination MAC address. They say whose it is. A packet must also stay bound for its service's prefix, unless the policy has a NAT.
- **Name that zone in every `ct`.** Each tenant has its own. A filter with any other zone gets no packets.
- A line's frame comes as the customer sent it. The ingress filter also sees the circuit's VLAN tag.
- A rule on ports judges a datagram's first fragment. One that is too short to show its ports is dropped. If you pass only some ports, pass `ip_frag=later` too.
- A rule on ports does not see IP behind MPLS or a second tag. On a line, pass only the Ethernet types that you mean to.

An appliance must be transparent. It gets each tenant's packets in a VLAN of that tenant's, and must keep the tag and its priority. For lines, turn off its learning of addresses.

## Your own traffic

| Patch port | Carries |
|---|---|
| The hand-over | The services with no port at this end. A packet that a service delivers there has bit 31 of its mark set, and enters no other service. |
| A link's twin | Every frame but Cairn's own. Those have the Ethernet type `0x88b5`, or a destination whose second hex digit is 7. |
| A tenant port's twin | The VLANs that the switch's administrator has named. No service can use them. |

## Limits

| What | Limit |
|---|---|
| Flows for the prefixes that have narrower ones within them | 65,536 at a switch. One /24 under a default route takes 24. Past the limit, the prefixes that need the most are refused. |
| Tenants at a filter; at an appliance | 16,383; 4,094 |
| Link frames that reach the agent | 2,000 a second from each link |
| A line's circuit | No other service may take traffic from it. An untagged circuit delivers no tagged frame. |
| A line on the kernel's datapath | It drops the frames that have a tag besides their circuit's. |
