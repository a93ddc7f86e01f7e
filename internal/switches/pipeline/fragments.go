package pipeline

import (
	"math"
	"slices"

	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// A datagram's ports are in its first fragment, and no later one can overwrite them, so the later ones are of no use without it.
// But any program can have a filter's bridge show its flows the port 0 in every fragment, and only a flow there can tell.
// So a first fragment goes to a filter with an odd port and the mark unseen. One of [FilterFlows] matches that port, puts the true
// one back, and marks the fragment as seen. No other is taken back.
var (
	// These take the place of a first fragment's entropy.
	seen, oddPort = markedEntropy.Run(2, 1), markedEntropy.Run(1, 1)
	// ownZone is set in the mark of every packet that a filter is given.
	ownZone = ZoneBits.Run(15, 1)
)

const icmp, tcp, udp, icmpv6, sctp = 1, 6, 17, 58, 132

var (
	versions = []uint16{openflow.TypeIPv4, openflow.TypeIPv6}
	// ported are the protocols that have ports.
	ported = []struct {
		number uint8
		port   openflow.Bits
		id     openflow.FieldID
	}{{tcp, openflow.TCPDstBits, openflow.TCPDst}, {udp, openflow.UDPDstBits, openflow.UDPDst}, {sctp, openflow.SCTPDstBits, openflow.SCTPDst}}
	// unfinished are the protocols that a first fragment may show if it ends within its IP headers: none, and IPv6's extensions.
	unfinished = map[uint16][]uint64{openflow.TypeIPv4: {0}, openflow.TypeIPv6: {0, 43, 44, 51, 59, 60}}
	// icmpOf has each version's. A bridge hides its type and code as it does ports.
	icmpOf = map[uint16]uint8{openflow.TypeIPv4: icmp, openflow.TypeIPv6: icmpv6}
)

func part(version uint16, f openflow.Fragment) match { return match{ofType(version), f.Field()} }

func firstOf(version uint16, protocol uint8) match {
	return part(version, openflow.FirstFragment).With(openflow.Exactly(openflow.IPProtocol, protocol))
}

// notIPFlows do something with every frame that has no IP packet.
func notIPFlows(s Stage, do ...openflow.Action) (flows []openflow.Flow) {
	for _, other := range allBut(ethType, uint64(openflow.TypeIPv4), uint64(openflow.TypeIPv6)) {
		flows = append(flows, s.permit(match{other}, do...))
	}
	return flows
}

// show has a stage look at some bits, after some more actions.
func show(b openflow.Bits, to Stage, first ...openflow.Action) actions {
	return slices.Concat(actions{shown.Load(0), b.MoveTo(shown)}, first, actions{to.next()})
}

func leaveMarked(asSeen uint64) actions {
	return append(actions{seen.Load(asSeen)}, leaveByOutPort()...)
}

// inspectFlows hand a filter only what its rules on ports can judge. A first fragment that is cut short shows the port 0,
// and a packet that is shorter than its IP headers say shows no protocol, and may not even show that it is a fragment.
func inspectFlows() []openflow.Flow {
	flows := notIPFlows(Inspect, Wrapped.next())
	for _, other := range allBut(ethType, wrappers...) {
		flows = append(flows, Wrapped.permit(match{other}, leaveByOutPort()...))
	}
	for _, kind := range wrappers {
		flows = append(flows, Wrapped.permit(match{ethType.Is(kind)}, append(actions{wrapped.Load(1), waiting.Load(1)}, leaveByOutPort()...)...))
	}
	for _, notZero := range allBut(shown, 0) {
		flows = append(flows, Visible.permit(match{notZero}, leaveByOutPort()...))
	}
	for _, version := range versions {
		isIP := ethType.Is(uint64(version))
		flows = append(flows,
			Inspect.permit(part(version, openflow.WholeDatagram).With(isIP), show(openflow.IPProtocolBits, Protocol)...),
			Inspect.permit(append(part(version, openflow.LaterFragment), isIP, takesFragments.Is(1)), leaveMarked(0)...),
			Inspect.permit(append(part(version, openflow.FirstFragment), isIP, takesFragments.Is(1)), show(openflow.IPProtocolBits, Protocol)...))
	}
	return flows
}

func protocolFlows(kernel bool) (flows []openflow.Flow) {
	protocol := shown.Low(openflow.IPProtocolBits.Len())
	for _, version := range versions {
		whole, ofICMP := part(version, openflow.WholeDatagram), leaveByOutPort()
		if kernel {
			ofICMP = slices.Insert(ofICMP, 0, trim())
		}
		flows = append(flows, Protocol.permit(whole.With(protocol.Is(uint64(icmpOf[version]))), ofICMP...))
		for _, other := range allBut(protocol, 0, uint64(icmpOf[version])) {
			flows = append(flows, Protocol.permit(whole.With(other), leaveByOutPort()...))
		}
		special := slices.Clone(unfinished[version])
		take := func(number uint8, do actions) {
			special, flows = append(special, uint64(number)), append(flows, Protocol.permit(firstOf(version, number).With(protocol.Is(uint64(number))), do...))
		}
		take(icmpOf[version], leaveMarked(0))
		for _, p := range ported {
			take(p.number, show(p.port, Visible, seen.Load(0), p.port.Low(1).MoveTo(oddPort), p.port.Low(1).Load(1)))
		}
		slices.Sort(special)
		for _, portless := range allBut(protocol, special...) {
			flows = append(flows, Protocol.permit(part(version, openflow.FirstFragment).With(portless), leaveMarked(1)...))
		}
	}
	return flows
}

// judgedFlows take back what a filter has passed, but for a first fragment whose ports it has not seen.
func judgedFlows() []openflow.Flow {
	flows := notIPFlows(Judged, Claim.next())
	take := func(version uint16, m match) {
		flows = append(flows, Judged.permit(m.With(ethType.Is(uint64(version))), Claim.next()))
	}
	for _, version := range versions {
		take(version, part(version, openflow.WholeDatagram))
		take(version, part(version, openflow.LaterFragment))
		take(version, part(version, openflow.FirstFragment).With(seen.Is(1)))
	}
	// An echo reply has only zeros to hide.
	take(openflow.TypeIPv4, append(firstOf(openflow.TypeIPv4, icmp), seen.Is(0), openflow.Exactly(openflow.ICMPType, uint8(0)), openflow.Exactly(openflow.ICMPCode, uint8(0))))
	return flows
}

// FilterFlows are Cairn's in a filter's bridge. Each hands a first fragment on to the operator's, and losing one only loses those.
var FilterFlows = filterFlows()

// IsFilterFlow reports whether a flow is just one of those, or one that [Needs.Flows] may return.
func IsFilterFlow(f openflow.Flow) bool {
	return IsDerivedFlow(f) || f.Cookie == cookie && slices.ContainsFunc(FilterFlows, f.Equal)
}

func filterFlows() (flows []openflow.Flow) {
	unseen := openflow.Masked(openflow.Mark, 4, ownZone.Mask(), ownZone.Mask()|seen.Mask())
	see := func(m match, shown openflow.Field, first ...openflow.Action) {
		flows = append(flows, openflow.Flow{
			Priority: math.MaxUint16, Cookie: cookie, Match: append(m, unseen, shown), Actions: append(first, seen.Load(1), openflow.Resubmit(0)),
		})
	}
	for _, version := range versions {
		for _, p := range ported {
			see(firstOf(version, p.number), openflow.Masked(p.id, 2, 1, 1), oddPort.MoveTo(p.port))
		}
	}
	const echo, echoV6, replyV6 uint8 = 8, 128, 129
	see(firstOf(openflow.TypeIPv4, icmp), openflow.Exactly(openflow.ICMPType, echo))
	see(firstOf(openflow.TypeIPv6, icmpv6), openflow.Exactly(openflow.ICMPv6Type, echoV6))
	see(firstOf(openflow.TypeIPv6, icmpv6), openflow.Exactly(openflow.ICMPv6Type, replyV6))
	return flows
}
