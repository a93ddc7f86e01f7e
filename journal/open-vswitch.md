# Driving Open vSwitch

## The problem

The agent needs four things from a bridge: its ports, every flow, a way to put frames on a link, and atomic changes. The
usual Go OpenFlow libraries were not available to our builds, and running `ovs-ofctl` for each change would mean parsing its
text. So we wrote a client for the few messages that we need. We chose OpenFlow 1.4 because it is the first version in which
bundles and the flow monitor are standard.

Matches and actions stay as the items that they are on the wire. A bridge in service holds flows with fields that we have never
heard of, and a decoder with one type for each would have to fail or skip them. As raw items they become text, and two flows
that differ in the bridge differ in the view.

## What the real switch taught us

- **The first run connected to nothing.** The monitor request set `OFPFMF_NO_ABBREV`, as the specification says to for one's own
  changes in full. Open vSwitch 3.1 calls that a bad flag, and sends the error with wire version 1, which our client took for a
  broken peer. We now accept an error of any version, and write on a second connection, so that no change is the monitor's own.
  That needs no flag and so no guess about other releases. The alternative, believing our own bundle once it is confirmed, would
  have reported what we asked for instead of what the bridge holds.
- **A bundle is two round trips.** By the specification a refused message leaves its bundle open, so a commit sent straight
  behind would install the rest. We wait for a barrier first. A test on a real bridge has one flow refused when added and one when
  committed, and finds none installed. A bundle of 10,000 rules takes 91 ms (mean of five, on a heavily loaded machine).
- **A path may turn back at its firewall**, and OpenFlow drops an output to the input port. The rule cannot name `IN_PORT`,
  since it does not know where its packets come from. Every rule clears the input port first, with an extension of Open vSwitch.

## 64 bits of label

Open vSwitch holds at most three MPLS labels, and a flow matches only the outermost. A stack would need a look-up for each label,
and still hold only 60 bits. Addresses alone would leave the packet looking like IP, so that a packet with an unknown label could
match a first switch's prefix rule and start again. So we use both: one MPLS label, and 44 bits in the destination address. We did
not build the other two.

The address was first locally administered unicast. That is also what a quarter of random veth addresses look like in those four
bits, which mattered once we wanted to drop our labels without touching anyone else's MPLS. It is now multicast.

## Hosts could skip the firewall

A label says that its packet has passed the firewall, and the last switch believes it. Nothing stopped a host from sending one.
The agent must know which ports are links, and we weighed four sources:

| Source | Why not |
|---|---|
| A list in the configuration | Unsafe until someone fills it in. |
| Ports with keep-alives | They are unsigned, so a host can answer them. |
| Ports with a finished handshake | An agent that restarts without a quorum shakes no hands, and would shut its working links. |
| The plan, by proof | Chosen. Until the agent has read it, the drop flows stay as they are. |

The cost was a query each second while a link worked that the plan lacked. This design left holes, and
[plan-changes.md](plan-changes.md) tells what replaced it.

## Deleted ports

A flow names a port by number, and the number may pass to a new port. Deleting the rules that used it looks right, but a first
switch's packets would then fall to a shorter prefix or to the operator's flows, perhaps round the firewall. They are rewritten
to drop instead.

## Keep-alives

At 100 ms, a one-way failure takes 300 to 400 ms to notice, and so about 415 ms to mend with no delay between sites. We did not
go to 50 ms: frames pass through the same thread of `ovs-vswitchd` as bundles, and two large bundles would then be enough to take
every link down. That is reasoning from the 91 ms above; we did not try it.

## As built

These are the details and figures of the design as it stood at 47547c68.

### Flows that the agent writes

A bridge with a filter has a few more (in `docs/reference/flows.md` at 381e064b). They are in table 0 unless another is named. Leave priorities from 60,000 up to Cairn, there and in tables 252 and 253, and set no limit on those two.
Leave it the groups from `0xca120000` to `0xca12ffff` too.

Each [change of rules](../docs/design/forwarding.md#deciding-the-rules) is one atomic bundle. If the bridge refuses that, the agent writes the removals and
replacements by themselves, since they need no room. A first rule is removed only together with any new ones that overlap it. A rule is reported when the bridge's flow monitor shows it.
Changes keep their order, but a drop, or the removal of a label's rule, goes ahead of all that wait, and cancels the earlier ones for that rule.

A label's low 20 bits travel as one MPLS label. The other 44 are in the destination MAC address, whose first byte ends in 7
(locally administered, multicast). A service therefore carries IP packets, not Ethernet frames.

Neighbouring agents find and watch each other over the link itself. Their [handshakes](../docs/design/switches.md#links) and keep-alives are frames of type `0x88b5` to `01:80:c2:00:00:0e`, sent on every port that has a carrier. Ordinary
bridges do not forward that address, so a link must be a cable or a transparent circuit.

### How other flows are reported

A table that is set to pass its misses on to the next is reported as a flow at priority 180,000 that matches `a miss`. The agent reads those settings each second, over OpenFlow 1.2.

In-band control and port mirrors send packets on by no flow that OpenFlow shows. The agent reports stand-ins for them at priority 180,000, which match `in-band control` or
`selected by a mirror`. `cairnctl trace` cannot follow those, and `audit` counts them as `unfollowed`.

The agent follows the bridge's flow monitor, and holds each table's size against its own copy at every survey and after the monitor has
paused. It lists the tables when it starts. Later it reads again only what is in doubt, in parts of up to 16,384 flows: a table whose size differs, and changed flows that have a
condition on a VLAN priority. A flow whose conditions much of the table shares, such as a default flow, fits in no part. That takes one large listing if its deletion was lost in a pause, and can
if it has a VLAN priority.

Open vSwitch passes no keep-alive while it lists flows, commits a bundle or is swept. So both ends of its links wait at least 5 µs for each of its flows, which is 2 s for 400,000, plus four times the last sweep, up to 2 s.
Lost carrier and BFD are not slowed.

## Details at 0dd39ee7

A flush is `revalidator/purge`, and in user space `dpctl/del-flows` too. What does not fit in a full table is left out of the reports, and offered again for a minute, or until a newer decision leaves it out.
`external_ids:cairn-layout` also records the name of the operator's bridge, and the last VLAN that an appliance got. At a waypoint a packet passes Admit, Sort, Read, Arrive, Inspect, the filter, Admit, Judged, Claim, Read, Choose and Send.
The controllers can shut a link both ways, whatever its tokens. They do so round a switch that has not reported shutting out a revoked neighbour, since it would pass on any header: once its links are down, or 3 s after another has reported.
