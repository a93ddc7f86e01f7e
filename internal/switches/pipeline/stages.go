package pipeline

import "github.com/cairn-sdn/cairn/internal/switches/openflow"

// Stage is a table of the bridge.
type Stage uint8

// The stages, which [Stages] describes.
const (
	Admit Stage = iota
	Sort
	Claim
	Start
	Arrive
	Inspect
	Visible
	Untagged
	Read
	Choose
	Backup
	Send
	Fresh
	Legible
	Judged
	Protocol
	Fit
	Reread
	Dot1Q
	Bare
	Mask
	Spare
	Wrapped
)

// Stages has the name and the job of every table, by its number.
var Stages = [...]struct{ Name, Job string }{
	Admit:    {"Admit", "Takes frames from adopted ports, and hashes the flows of tenants' ports. Joins shared VLANs to their twins."},
	Sort:     {"Sort", "Sorts a link's frames: services' if they bear its token, link frames, echoes, and the operator's."},
	Claim:    {"Claim", "Says whose a packet is: by its circuit and destination, or by its ticket if a filter or an appliance gave it back."},
	Start:    {"Start", "Does what a service's ingress rule says, or a line's rule at the end of a leg."},
	Arrive:   {"Arrive", "Takes a packet at the end of its leg, if it bears the leg's tag, and does what the rule there says. Hands a probe to the agent."},
	Inspect:  {"Inspect", "Hands a packet to a filter, unless it is a fragment that the filter could not judge."},
	Visible:  {"Visible", "Does the same for a first fragment that has to show a port."},
	Untagged: {"Untagged", "Delivers a line's frame to an untagged circuit, unless it has a tag."},
	Read:     {"Read", "Reads four more bits of the path, or removes a header that is used up."},
	Choose:   {"Choose", "Picks a live link of the adjacency that has been read."},
	Backup:   {"Backup", "Wraps a packet whose adjacency has no live link in the hops of a backup, and ends its protection if it has a `max_cost`. During a false alarm of BFD, a flow that lapses in 2 s keeps it on the link."},
	Send:     {"Send", "Stamps a packet with the link's token, and sends it."},
	Fresh:    {"Fresh", "Passes an IP packet on to Start, unless a service has delivered it and a LAN has flooded it back."},
	Legible:  {"Legible", "Passes an IP packet from Claim to Fresh, unless it shows no protocol. The bridge may then have misread its destination too."},
	Judged:   {"Judged", "Passes what a filter gave back on to Claim, unless it is a first fragment whose ports the filter did not see."},
	Protocol: {"Protocol", "Hands a whole datagram or a first fragment to a filter, unless it lacks the headers that the filter needs."},
	Fit:      {"Fit", "Sends a frame, unless it is too large for its port. In user space such a frame would cost others theirs."},
	Reread:   {"Reread", "Has a frame's headers read anew, for a waypoint once its circuit's tag is off, or for Dot1Q."},
	Dot1Q:    {"Dot1Q", "Takes a tagged frame from a port that also has untagged traffic, unless its tag is one of 802.1ad."},
	Bare:     {"Bare", "Takes a priority tag off a line's frame that is bound for an appliance, and drops one that has another tag behind that."},
	Mask:     {"Mask", "Scrambles the addresses of a line's frame for an appliance, and restores them when it is back."},
	Spare:    {"Spare", "Gives a line's tagged frame a spare tag, so that the kernel's datapath can put a leg's header before it."},
	Wrapped:  {"Wrapped", "Hands a line's frame with no IP packet to a filter, and marks it if one may lie behind its type."},
}

func (s Stage) String() string { return Stages[s].Name }

// permit returns one of the stage's flows.
func (s Stage) permit(match openflow.Match, do ...openflow.Action) openflow.Flow {
	return openflow.Flow{Table: uint8(s), Cookie: cookie, Match: match, Actions: do}
}

// next is the action that goes on to the stage.
func (s Stage) next() openflow.Action { return openflow.Resubmit(uint8(s)) }

// cookie marks the flows. Those of a rule have its service's number in the low bits.
const cookie uint64 = 0xca12 << 48

// The registers. A field is named once in a match, so each thing that is matched has one to itself.
var (
	// ethType is a copy of the frame's, since only a copy can be matched under a mask.
	ethType = openflow.Register(0).Low(16)
	// outPort is where the packet is to leave.
	outPort = openflow.Register(1).Low(16)
	// takenAs is the length of the prefix whose claim has taken the packet, or one of the values for lines.
	takenAs = openflow.Register(2).Low(8)
	// code is what has been read of a hop, and failed is the hop that has no live link.
	code   = openflow.Register(3).Low(16)
	failed = openflow.Register(4).Low(16)
	// lookingAhead is set while the hop after the failed one is read.
	lookingAhead = openflow.Register(5).Low(1)
	// startsLeg says that this switch has put the packet on its leg. Only the kernel's datapath has it, and no flow matches both it and lookingAhead.
	startsLeg = openflow.Register(5).Run(1, 1)
	// takesFragments is [Filter.Fragments], and shown is the port or protocol that [Visible], [Protocol] or [Legible] looks at.
	takesFragments = openflow.Register(6).Low(1)
	shown          = openflow.Register(7).Low(16)
	// These name the leg by which a line's frame has arrived.
	legName, tagLow, tagHigh = openflow.Register(9), openflow.Register(10), openflow.Register(11).Low(16)
	// applianceTag is the one that a frame is to bear at the appliance, or that it bore when that gave it back.
	applianceTag = openflow.Register(12).Low(16)
	// progress says which flows of [Reread], [Bare] or [Mask] a frame is to meet, and returning says that it comes from the appliance.
	progress, returning = openflow.Register(13).Low(4), openflow.Register(14).Low(1)
	// spare says whether a frame has the tag that [Spare] adds. No flow matches both it and returning.
	spare = openflow.Register(14).Run(1, 2)
	// tooLarge is what [Fit] looks at.
	tooLarge = openflow.Register(15).Low(1)

	// These are never matched.

	// entropy is the hash of the packet's flow, while it has no header to hold that.
	entropy = openflow.Register(8).Low(entropyBits)
	// resume is the cursor just after the failed hop.
	resume = openflow.Register(8).Run(8, cursorBits)
	// lastResort is the link to use if none is live and no backup takes the packet.
	lastResort = openflow.Register(8).Run(16, 16)
)

// The values of takenAs for a line's frame, at its ingress, once it has lost its circuit's tag there, and at the end of a leg.
// The last two are for the ingress and for a leg's end too, after [Spare].
const asLine, asUntaggedLine, asArrivedLine, asEnteredLine, asPassingLine = 0xfe, 0xfd, 0xff, 0xfc, 0xfb

// leave sends the packet out of a port. Every port is protected, and only a packet with no in-port gets past that.
func leave(port openflow.PortNumber) actions {
	return actions{openflow.ForgetInPort(), openflow.Output(port)}
}

// leaveByOutPort is leave for the port that an earlier stage has named.
func leaveByOutPort() actions { return actions{openflow.ForgetInPort(), outPort.Output()} }

type (
	actions = []openflow.Action
	match   = openflow.Match
)

func from(port openflow.PortNumber) openflow.Field { return openflow.Exactly(openflow.InPort, port) }

func ofType(ethType uint16) openflow.Field { return openflow.Exactly(openflow.EthType, ethType) }
