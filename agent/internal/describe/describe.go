// Package describe turns the flows of an operator's Open vSwitch bridge into those of the view. What the view has no words for
// becomes text, so that flows which differ in the bridge differ in the view.
package describe

import (
	"crypto/sha256"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/internal/switches/pipeline"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Names returns that of a port, if the view can hold it.
type Names func(openflow.PortNumber) (string, bool)

// Flow describes any flow.
func (names Names) Flow(f openflow.Flow) *pb.Flow {
	flow := &pb.Flow{Table: uint32(f.Table), Priority: uint32(f.Priority), Cookie: f.Cookie, Match: names.Match(f.Match)}
	for rest := f.Actions; len(rest) > 0; {
		action, used := names.Action(rest)
		flow.Actions, rest = append(flow.Actions, action), rest[used:]
	}
	return Finish(flow, f)
}

// Finish adds a flow's other instructions to a description that has its actions, and cuts that to the view's limit.
func Finish(flow *pb.Flow, f openflow.Flow) *pb.Flow {
	for _, instruction := range f.Others {
		flow.Actions = append(flow.Actions, Other(instruction.String()))
	}
	if f.Goto != 0 {
		flow.Actions = append(flow.Actions, &pb.Action{Kind: &pb.Action_GotoTable{GotoTable: uint32(f.Goto)}})
	}
	if last := evidence.MaxActions - 1; len(flow.Actions) > evidence.MaxActions {
		tail, _ := (&pb.Flow{Actions: flow.Actions[last:]}).MarshalVT() // It never fails.
		flow.Actions = append(flow.Actions[:last], Other(fmt.Sprintf("%d more %s", len(flow.Actions)-last, digest(tail))))
	}
	return flow
}

// Match describes one.
func (names Names) Match(m openflow.Match) *pb.Match {
	match, said := new(pb.Match), []openflow.FieldID(nil)
	if n, ok := m.Number(openflow.InPort); ok {
		if port, ok := names(openflow.PortNumber(n)); ok {
			match.InPort, said = port, append(said, openflow.InPort)
		}
	}
	switch ethType, _ := m.Number(openflow.EthType); uint16(ethType) {
	case openflow.TypeIPv4:
		if match.Prefix = PrefixOf(m, openflow.IPv4Dst, netip.IPv4Unspecified()); match.Prefix != nil {
			said = append(said, openflow.EthType, openflow.IPv4Dst)
		}
	case openflow.TypeIPv6:
		if match.Prefix = PrefixOf(m, openflow.IPv6Dst, netip.IPv6Unspecified()); match.Prefix != nil {
			said = append(said, openflow.EthType, openflow.IPv6Dst)
		}
	case openflow.TypeMPLS:
		if low, ok := m.Number(openflow.MPLSLabel); ok && low != 0 {
			match.Label, said = low, append(said, openflow.EthType, openflow.MPLSLabel)
			if address, ok := m.Number(openflow.EthDst); ok && HighBits(address) != 0 {
				match.Label, said = low|HighBits(address), append(said, openflow.EthDst)
			}
		}
	}
	var others []string
	for _, field := range m {
		if !slices.Contains(said, field.ID) {
			others = append(others, field.String())
		}
	}
	slices.Sort(others)
	match.Other = Bounded(strings.Join(others, ","))
	return match
}

// PrefixOf returns the destination that a match asks for, or nil if its mask is not a prefix's.
func PrefixOf(m openflow.Match, id openflow.FieldID, everywhere netip.Addr) []byte {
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

// Action describes the first actions of a list as one, and says how many that took.
func (names Names) Action(list []openflow.Action) (*pb.Action, int) {
	first := list[0]
	if n, ok := first.Output(); ok {
		if port, ok := names(n); ok {
			return &pb.Action{Kind: &pb.Action_Output{Output: port}}, 1
		}
	}
	if first.Equal(openflow.ToListener(pipeline.Listener)) {
		return Other(rule.ToAgent), 1
	}
	if first.Equal(openflow.ForgetInPort()) {
		return Other(rule.ClearInPort), 1
	}
	if slices.ContainsFunc([]uint16{openflow.TypeIPv4, openflow.TypeIPv6, openflow.TypeMPLS}, func(under uint16) bool { return first.Equal(openflow.PopMPLS(under)) }) {
		return &pb.Action{Kind: &pb.Action_PopLabel{PopLabel: true}}, 1
	}
	if label, used := LabelSet(list[1:]); used > 0 && first.Equal(openflow.PushMPLS(openflow.TypeMPLS)) {
		return &pb.Action{Kind: &pb.Action_PushLabel{PushLabel: label}}, 1 + used
	}
	if label, used := LabelSet(list); used > 0 {
		return &pb.Action{Kind: &pb.Action_SetLabel{SetLabel: label}}, used
	}
	return Other(first.String()), 1
}

// LabelSet returns the label that the first actions of a list set, and how many they are.
func LabelSet(list []openflow.Action) (label uint64, used int) {
	if len(list) == 0 {
		return 0, 0
	}
	low, ok := list[0].Sets(openflow.MPLSLabel)
	if !ok || low == 0 {
		return 0, 0
	}
	if len(list) > 1 {
		if address, ok := list[1].Sets(openflow.EthDst); ok && HighBits(address) != 0 {
			return low | HighBits(address), 2
		}
	}
	return low, 1
}

// Other is an action that the view has only as text.
func Other(text string) *pb.Action {
	return &pb.Action{Kind: &pb.Action_Other{Other: Bounded(text)}}
}

// Bounded cuts a text to the view's limit, and ends it with a hash of the whole.
func Bounded(text string) string {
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

// A label of package ovs has its low MPLSBits in an MPLS label, and the rest in the destination address, round the mark at MarkShift.
const (
	MPLSBits  = 20
	MarkShift = 40
)

// HighBits returns the part of such a label that an address holds, or 0.
func HighBits(address uint64) uint64 {
	if address>>MarkShift&0xf != pipeline.Mark {
		return 0
	}
	return (address>>(MarkShift+4)<<MarkShift | address%(1<<MarkShift)) << MPLSBits
}
