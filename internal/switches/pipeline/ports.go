package pipeline

import (
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

const (
	// Listener is the number under which [openflow.Conn.Watch] gets the link frames.
	Listener = 0xca12
	// LinkFrameType is the Ethernet type of link frames and echoes.
	LinkFrameType uint16 = 0x88b5
	// A link hands the agent at most so many frames a second, and so many at once. Its meter has its port's number.
	linkFrameRate, linkFrameBurst = 2000, 1000

	// hashGroup gives a packet its entropy, on the way to [Claim].
	hashGroup openflow.GroupID = 1
)

var (
	// LinkFrameAddress is the destination of link frames, which no standard bridge forwards.
	LinkFrameAddress = [6]byte{0x01, 0x80, 0xc2, 0x00, 0x00, 0x0e}
	// EchoAddress is the destination of a link frame that the far bridge is to send back by itself, if it bears the link's token.
	EchoAddress = [6]byte{Mark, 0xca, 0x12}

	// delivered is set in the mark of a packet that a service gives to the operator's bridge, and keeps it from entering another.
	delivered = openflow.MarkBits.Run(31, 1)
)

func hashing() openflow.Group {
	buckets := make([]openflow.Bucket, 1<<entropyBits)
	for hash := range buckets {
		buckets[hash].Actions = actions{entropy.Load(uint64(hash)), Claim.next()}
	}
	return openflow.Select(hashGroup, buckets...)
}

func (l Link) carries() bool { return l.Number != 0 && len(l.Admit) > 0 }

func (l Link) meter() openflow.Meter {
	return openflow.Meter{ID: openflow.MeterID(l.Number), Rate: linkFrameRate, Burst: linkFrameBurst}
}

// sortFor hands a frame to [Sort], which sends it to that port if it is the operator's.
func sortFor(port openflow.PortNumber) actions {
	return actions{openflow.EthTypeBits.MoveTo(ethType), outPort.Load(uint64(port)), Sort.next()}
}

func (l Link) flows() []openflow.Flow {
	const noTwin = openflow.NoLivePort // An output to that does nothing, and is not logged.
	admit := Admit.permit(match{from(l.Number)}, sortFor(noTwin)...)
	var flows []openflow.Flow
	if l.Twin != 0 {
		admit.Actions, flows = sortFor(l.Twin), []openflow.Flow{
			Admit.permit(match{from(l.Twin), openflow.InVLAN(0)}, append(l.TwinMTU.measure(false), sortFor(l.Number)...)...),
			Admit.permit(match{from(l.Twin), anyTag}, append(l.TwinMTU.measure(true), sortFor(l.Number)...)...),
		}
	}
	if len(l.Note) > 0 {
		admit.Actions = slices.Insert(admit.Actions, 0, openflow.Note(l.Note))
	}
	sorted := func(kind uint16, to openflow.Field) match {
		return match{from(l.Number), ethType.Is(uint64(kind)), openflow.InVLAN(0), to}
	}
	toAgent := Sort.permit(sorted(LinkFrameType, openflow.Exactly(openflow.EthDst, LinkFrameAddress)), openflow.ToListener(Listener))
	toAgent.Others = []openflow.Instruction{openflow.Metered(l.meter().ID)}
	flows = append(flows, admit, toAgent)
	if !l.carries() {
		return flows
	}

	stamp := openflow.SetField(openflow.Exactly(openflow.EthSrc, l.Stamp))
	flows = append(flows, Send.permit(match{outPort.Is(uint64(l.Number))}, slices.Insert(l.MTU.leave(l.Number, false), 0, stamp)...))
	flows = append(flows, l.MTU.linkFlows(l.Number)...)
	for i, token := range l.Admit {
		if slices.Contains(l.Admit[:i], token) {
			continue
		}
		hasToken, isMarked := openflow.Exactly(openflow.EthSrc, token), address{}.with(marked, Mark).field()
		flows = append(flows,
			Sort.permit(sorted(openflow.TypeNSH, isMarked).With(hasToken), nextHop()...),
			Sort.permit(sorted(openflow.TypeMPLS, isMarked).With(hasToken), nextHop()...),
			Sort.permit(sorted(LinkFrameType, openflow.Exactly(openflow.EthDst, EchoAddress)).With(hasToken),
				append(actions{openflow.SetField(openflow.Exactly(openflow.EthDst, LinkFrameAddress)), stamp}, leave(l.Number)...)...))
	}
	return flows
}

// twinFlows pass between a link and its twin whatever has neither Cairn's mark nor the type of link frames.
func twinFlows() (flows []openflow.Flow) {
	for _, kind := range allBut(ethType, uint64(LinkFrameType)) {
		for _, unmarked := range allBut(marked, Mark) {
			unmarked.ID = openflow.EthDst
			flows = append(flows, Sort.permit(match{kind, unmarked, tooLarge.Is(0)}, leaveByOutPort()...))
		}
	}
	return flows
}

// link returns the one with a name. It admits nothing if the table has shut it.
func (c *Compiler) link(name string) Link {
	l := c.sw.Links[name]
	for _, m := range c.sw.Table.Members {
		if len(m.Ports) == 0 && slices.Contains(c.sw.Adjacencies[m.Adjacency], name) {
			l.Admit = nil
		}
	}
	return l
}

// portParts are the flows that the adopted ports have, whatever the rules.
func (c *Compiler) portParts() (parts []Part) {
	for _, name := range slices.Sorted(maps.Keys(c.sw.Links)) {
		parts = append(parts, Part{[]string{name}, c.link(name).flows()})
	}
	for _, name := range slices.Sorted(maps.Keys(c.sw.Ports)) {
		p := c.sw.Ports[name]
		parts = append(parts, Part{[]string{name}, append(c.tenantFlows(name), p.MTU.edgeFlows(p.Number)...)})
	}
	return parts
}

// patchFlows take packets from the hand-over and the filters.
func (c *Compiler) patchFlows() (flows []openflow.Flow) {
	filters := []openflow.PortNumber{c.sw.Waypoint.Filter.Port, c.sw.Handover.Screen.Port}
	for _, p := range c.sw.Ports {
		filters = append(filters, p.Screen.Port)
	}
	if n := c.sw.Handover.Number; n != 0 {
		flows = c.sw.Handover.admitFlows(c.checksTags(""), delivered.Is(0))
	}
	for _, n := range slices.Compact(slices.Sorted(slices.Values(filters))) {
		if n != 0 {
			flows = append(flows, Admit.permit(match{from(n)}, markedEntropy.MoveTo(entropy), openflow.EthTypeBits.MoveTo(ethType), Judged.next()))
		}
	}
	return flows
}
