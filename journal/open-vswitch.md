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
