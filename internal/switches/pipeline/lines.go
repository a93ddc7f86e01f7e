package pipeline

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// A line's frame has to leave as it came, and nothing but its mark goes with it through a filter. So it cannot be given its port's
// source address, and the tags or labels that hide its packet cannot be taken off. Flows of Cairn's in the filter's bridge make up for that:
//
//   - Each of the operator's flows for a port's address has a copy for each line at that port, which asks for the line's mark instead.
//     Two bits of the frame's own address wait in the mark, and it is changed so that it is no port's.
//   - A frame is marked as waiting at the ingress filter, and at either filter if it is wrapped. It is taken back only if a gate has
//     cleared that. A line's gate is written with its copies, so a filter that is loaded anew loses both.
//   - A wrapped frame's gate also clears that it is wrapped, if no rule would judge it differently unwrapped. Otherwise only a flow
//     beside one of the operator's that passes its type by name does, so the frame must come to that flow's table, and meet its conditions.
const lineBits = 7

var (
	// These share the step's place in the mark. The line's own step has the three lowest bits, and all those of ofLine are set.
	keptSource, waiting, wrapped = stepInMark.Run(3, 2), stepInMark.Run(5, 1), stepInMark.Run(6, 1)
	ofLine                       = stepInMark.Run(lineBits, stepBits-lineBits)
	// changedSource is 0 in every [SourceAtFilter].
	changedSource = openflow.EthSrcBits.Run(42, 2)
)

const notAPorts = 3

// lineTicket has the bits of a mark that say which line it is.
var lineTicket = (ZoneBits.Mask() | stepInMark.Mask()) &^ (keptSource.Mask() | waiting.Mask() | wrapped.Mask())

// wrappers are the Ethernet types behind which a frame or an IP packet may lie unread: TRILL, bridged Ethernet, a further tag,
// MPLS, PPPoE, PBB, HSR and NSH.
var wrappers = []uint64{0x22f3, 0x6558, dot1Q, mpls, multicastMPLS, 0x8864, dot1AD, 0x88e7, 0x892f, 0x894f, 0x9100, 0x9200}

func (t Ticket) lineMark() uint64 {
	return ZoneBits.Into(uint64(t.Zone)) | stepInMark.Into(uint64(t.Step)) | ofLine.Mask()
}

func isForLines(f openflow.Flow) bool {
	value, _ := f.Match.Bits(openflow.Mark)
	return value&ofLine.Mask() == ofLine.Mask()
}

// ScreenedLine is one that starts at a port with an ingress filter.
type ScreenedLine struct {
	segment.Circuit
	Ticket Ticket
}

// forSource returns the flows that a frame from an address may match.
func forSource(flows []openflow.Flow, address [6]byte) (some []openflow.Flow) {
	source := binary.BigEndian.Uint64(append(make([]byte, 2), address[:]...))
	for _, f := range flows {
		if value, mask := f.Match.Bits(openflow.EthSrc); source&mask == value {
			some = append(some, f)
		}
	}
	return some
}

// flows takes the operator's that its port's address may match.
//
// A rule that is renewed outlasts its timeout, and its copy must not lapse before it, unless that only loses frames. So a copy that
// drops has no timeout, and one that leaves the verdict to other flows gives its own to the gates.
func (l ScreenedLine) flows(ofPort []openflow.Flow) (flows []openflow.Flow) {
	mark, ticket := l.Ticket.lineMark(), lineTicket
	var own []openflow.Flow
	var lease uint16
	for _, f := range ofPort {
		value, mask := f.Match.Bits(openflow.Mark)
		// A later table may see another tag.
		if (value^mark)&mask&ticket != 0 || f.Table == 0 && l.VLAN != segment.WholePort && !f.Match.Admits(uint16(l.VLAN)) {
			continue
		}
		_, bySource := f.Match.Find(openflow.EthSrc)
		f.Match = f.Match.Without(openflow.EthSrc)
		if own = append(own, f); !bySource {
			continue
		}
		f.Cookie, f.Match = cookie, withMark(f.Match, mark, ticket)
		if drops(f) {
			// The operator's own flow gets a copy of the frame, or its idle timeout would pass under a line's traffic. With no step that is never taken back.
			f.Actions = actions{openflow.Clone(openflow.SetField(openflow.Exactly(openflow.EthSrc, SourceAtFilter(l.Port))), stepInMark.Load(0), openflow.Resubmit(f.Table))}
			f.HardTimeout = 0
		} else if f.HardTimeout != 0 && !passes(f) {
			lease, f.HardTimeout = min(cmp.Or(lease, f.HardTimeout), f.HardTimeout), 0
		}
		flows = append(flows, f)
	}
	for _, f := range append(gates(mark, ticket, own, !isTag(l.VLAN)), gate(mark, ticket, 0)) {
		f.HardTimeout = cmp.Or(f.HardTimeout, lease)
		flows = append(flows, f)
	}
	return flows
}

// withMark adds a condition to any that a match has on the mark.
func withMark(m match, value, mask uint64) match {
	own, ofOwn := m.Bits(openflow.Mark)
	return m.Without(openflow.Mark).With(openflow.Masked(openflow.Mark, 4, own&^mask|value, ofOwn|mask))
}

func drops(f openflow.Flow) bool { return len(f.Actions)+len(f.Others) == 0 && f.Goto == 0 }

func passes(f openflow.Flow) bool {
	return slices.ContainsFunc(f.Actions, openflow.Output(openflow.WhenceItCame).Equal)
}

// reachable returns those of some flows that a frame can meet. A table may be set to hand on what it misses.
func reachable(flows []openflow.Flow) []openflow.Flow {
	tables, reached := map[uint8][]openflow.Flow{}, map[uint8]bool{}
	// floors has the priority of each table's first flow that takes every frame.
	floors := map[uint8]uint16{}
	for _, f := range flows {
		if len(f.Match) == 0 {
			floors[f.Table] = max(floors[f.Table], f.Priority)
		}
	}
	for _, f := range flows {
		if f.Priority >= floors[f.Table] {
			tables[f.Table] = append(tables[f.Table], f)
		}
	}
	var all []openflow.Flow
	var visit func(uint8)
	visit = func(table uint8) {
		if reached[table] {
			return
		}
		reached[table], all = true, append(all, tables[table]...)
		for _, f := range tables[table] {
			visit(f.Goto)
			f.Does(func(a openflow.Action) bool {
				if next, named := a.Table(); named {
					visit(next)
				}
				return false
			})
		}
		if _, missesNone := floors[table]; !missesNone {
			visit(table + 1)
		}
	}
	visit(0)
	return all
}

// gates returns those for the wrapped frames with some mark, which some flows judge. OwnTag says that the tag which they see is the customer's.
func gates(mark, mask uint64, judges []openflow.Flow, ownTag bool) (flows []openflow.Flow) {
	judges = reachable(judges)
	namesType := false
	for _, f := range judges {
		kind, names := f.Match.Number(openflow.EthType)
		if namesType = namesType || names; names && !drops(f) && slices.Contains(wrappers, kind) {
			flows = append(flows, openflow.Flow{
				Table: f.Table, Priority: math.MaxUint16, Cookie: cookie, HardTimeout: f.HardTimeout,
				Match: withMark(f.Match, mark|wrapped.Mask(), mask|waiting.Mask()|wrapped.Mask()), Actions: actions{wrapped.Load(0), openflow.Resubmit(f.Table)},
			})
		}
	}
	switch {
	case len(flows) > 0:
		stillWrapped := gate(mark, mask, 1)
		stillWrapped.Actions = actions{waiting.Load(0), openflow.Resubmit(0)}
		return append(flows, stillWrapped)
	case namesType:
		return nil
	case ownTag && slices.ContainsFunc(judges, func(f openflow.Flow) bool { return f.Match.NamesVLAN() }):
		// A host looks past a tag of VLAN 0, to the one that those flows would have judged.
		for _, tag := range append(namedVLANs(), openflow.InVLAN(0)) {
			flows = append(flows, gate(mark, mask, 1, tag))
		}
		return flows
	}
	return []openflow.Flow{gate(mark, mask, 1)}
}

func gate(mark, mask, isWrapped uint64, more ...openflow.Field) openflow.Flow {
	waits := openflow.Masked(openflow.Mark, 4, mark|waiting.Mask()|wrapped.Into(isWrapped), mask|waiting.Mask()|wrapped.Mask())
	return openflow.Flow{Priority: math.MaxUint16, Cookie: cookie, Match: append(more, waits), Actions: actions{waiting.Load(0), wrapped.Load(0), openflow.Resubmit(0)}}
}
