// Package describe reports the Open vSwitch bridges that the operator writes: their flows, and what else decides their packets' fate.
// What the view has no words for becomes text, so that flows which differ in the bridge differ in the view.
package describe

import (
	"crypto/sha256"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/foreign"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/internal/switches/pipeline"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Names has those of a bridge's ports.
type Names map[openflow.PortNumber]string

// of returns that of a port, if the view can hold it.
func (names Names) of(n openflow.PortNumber) (string, bool) {
	return names[n], evidence.CheckPort(names[n]) == nil
}

// Flow describes any flow of a bridge, cut to the view's limits.
func (names Names) Flow(bridge foreign.Bridge, f openflow.Flow) *pb.Flow {
	flow := &pb.Flow{Table: uint32(f.Table), Priority: uint32(f.Priority), Cookie: f.Cookie, Match: names.match(bridge, f.Match)}
	for rest := f.Actions; len(rest) > 0; {
		action, used := names.action(rest)
		flow.Actions, rest = append(flow.Actions, action), rest[used:]
	}
	for _, instruction := range f.Others {
		flow.Actions = append(flow.Actions, other(instruction.String()))
	}
	if f.Goto != 0 {
		flow.Actions = append(flow.Actions, &pb.Action{Kind: &pb.Action_GotoTable{GotoTable: uint32(f.Goto)}})
	}
	if last := evidence.MaxActions - 1; len(flow.Actions) > evidence.MaxActions {
		tail, _ := (&pb.Flow{Actions: flow.Actions[last:]}).MarshalVT() // It never fails.
		flow.Actions = append(flow.Actions[:last], other(fmt.Sprintf("%d more %s", len(flow.Actions)-last, digest(tail))))
	}
	return flow
}

func (names Names) match(bridge foreign.Bridge, m openflow.Match) *pb.Match {
	match, said := new(pb.Match), []openflow.FieldID(nil)
	if n, ok := m.Number(openflow.InPort); ok {
		if port, ok := names.of(openflow.PortNumber(n)); ok {
			match.InPort, said = port, append(said, openflow.InPort)
		}
	}
	switch ethType, _ := m.Number(openflow.EthType); uint16(ethType) {
	case openflow.TypeIPv4:
		if match.Prefix = prefixOf(m, openflow.IPv4Dst, netip.IPv4Unspecified()); match.Prefix != nil {
			said = append(said, openflow.EthType, openflow.IPv4Dst)
		}
	case openflow.TypeIPv6:
		if match.Prefix = prefixOf(m, openflow.IPv6Dst, netip.IPv6Unspecified()); match.Prefix != nil {
			said = append(said, openflow.EthType, openflow.IPv6Dst)
		}
	case openflow.TypeMPLS:
		if label, ok := m.Number(openflow.MPLSLabel); ok && label != 0 {
			match.Label, said = label, append(said, openflow.EthType, openflow.MPLSLabel)
		}
	}
	var others []string
	for _, field := range m {
		if !slices.Contains(said, field.ID) {
			others = append(others, field.String())
		}
	}
	slices.Sort(others)
	match.Other = bounded(bridge.Conditions(others...))
	return match
}

// prefixOf returns the destination that a match asks for, or nil if its mask is not a prefix's.
func prefixOf(m openflow.Match, id openflow.FieldID, everywhere netip.Addr) []byte {
	field, ok := m.Find(id)
	if !ok {
		return evidence.PrefixBytes(netip.PrefixFrom(everywhere, 0))
	}
	value, ones, width := field.Data, everywhere.BitLen(), everywhere.BitLen()
	if half := len(value) / 2; field.Masked {
		ones, width = net.IPMask(value[half:]).Size()
		value = value[:half]
	}
	addr, _ := netip.AddrFromSlice(value)
	if width != everywhere.BitLen() || addr.BitLen() != width {
		return nil
	}
	return evidence.PrefixBytes(netip.PrefixFrom(addr, ones))
}

// action describes the first actions of a list as one, and says how many that took.
func (names Names) action(list []openflow.Action) (*pb.Action, int) {
	first := list[0]
	if n, ok := first.Output(); ok {
		if port, ok := names.of(n); ok {
			return &pb.Action{Kind: &pb.Action_Output{Output: port}}, 1
		}
	}
	if first.Equal(openflow.ToListener(pipeline.Listener)) {
		return other(foreign.ToAgent), 1
	}
	if first.Equal(openflow.ForgetInPort()) {
		return other(foreign.ClearInPort), 1
	}
	if slices.ContainsFunc([]uint16{openflow.TypeIPv4, openflow.TypeIPv6, openflow.TypeMPLS}, func(under uint16) bool { return first.Equal(openflow.PopMPLS(under)) }) {
		return &pb.Action{Kind: &pb.Action_PopLabel{PopLabel: true}}, 1
	}
	if label := labelSet(list[1:]); label != 0 && first.Equal(openflow.PushMPLS(openflow.TypeMPLS)) {
		return &pb.Action{Kind: &pb.Action_PushLabel{PushLabel: label}}, 2
	}
	if label := labelSet(list); label != 0 {
		return &pb.Action{Kind: &pb.Action_SetLabel{SetLabel: label}}, 1
	}
	return other(first.String()), 1
}

// labelSet returns the MPLS label that the first action of a list sets, or 0.
func labelSet(list []openflow.Action) (label uint64) {
	if len(list) > 0 {
		if label, sets := list[0].Sets(openflow.MPLSLabel); sets {
			return label
		}
	}
	return 0
}

// other is an action that the view has only as text.
func other(text string) *pb.Action {
	return &pb.Action{Kind: &pb.Action_Other{Other: bounded(text)}}
}

// bounded cuts a text to the view's limit, and ends it with a hash of the whole.
func bounded(text string) string {
	if len(text) <= evidence.MaxText {
		return text
	}
	end := digest([]byte(text))
	return text[:evidence.MaxText-len(end)] + end
}

func digest(b []byte) string {
	sum := sha256.Sum256(b)
	return fmt.Sprintf("...#%x", sum[:16])
}
