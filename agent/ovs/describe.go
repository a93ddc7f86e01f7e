package ovs

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// describe turns any flow of a bridge into one for the view. What the view has no words for becomes
// text, so that flows which differ in the bridge differ in the view.
func (ports portTable) describe(f openflow.Flow) *pb.Flow {
	if flow := cmp.Or(ports.describeFilter(f), ports.describeGuard(f), ports.describeDoor(f), ports.describeSentry(f)); flow != nil {
		return flow
	}
	if isRule(f) {
		f = plain(f)
	}
	if isFencePart(f) && (len(f.Actions) > 0 || !f.Match.Equal(departed.Match)) {
		f = withoutTokens(f)
		if flow := ports.describeFence(f); flow != nil {
			return flow
		}
	}
	flow := &pb.Flow{Table: uint32(f.Table), Priority: uint32(f.Priority), Cookie: f.Cookie, Match: ports.describeMatch(f.Match)}
	if shown, exact := ports.describeBypass(f); shown != nil {
		if shown.Cookie = f.Cookie; exact {
			return shown
		}
		flow.Table, flow.Priority, flow.Match, flow.Actions = shown.Table, shown.Priority, shown.Match, []*pb.Action{otherAction("altered")}
	}
	for rest := f.Actions; len(rest) > 0; {
		action, used := ports.describeAction(rest)
		if isRule(f) {
			if exit := ports.describeExit(f.Match, rest); exit != nil {
				flow.Actions = append(flow.Actions, exit...)
				break
			}
			action, used = ports.describeRuleAction(rest, rule.Label(flow.Match.Label))
		}
		flow.Actions, rest = append(flow.Actions, action), rest[used:]
	}
	for _, instruction := range f.Others {
		flow.Actions = append(flow.Actions, otherAction(instruction.String()))
	}
	if f.Goto != 0 {
		flow.Actions = append(flow.Actions, &pb.Action{Kind: &pb.Action_GotoTable{GotoTable: uint32(f.Goto)}})
	}
	if last := evidence.MaxActions - 1; len(flow.Actions) > evidence.MaxActions {
		tail, _ := (&pb.Flow{Actions: flow.Actions[last:]}).MarshalVT() // It never fails.
		flow.Actions = append(flow.Actions[:last], otherAction(fmt.Sprintf("%d more %s", len(flow.Actions)-last, digest(tail))))
	}
	return flow
}

// matchesDiffer reports whether two flows with one key on the bridge have two in the view. Some of Cairn's have a match of their own there while they are exact.
func (ports portTable) matchesDiffer(a, b openflow.Flow) bool {
	may := func(f openflow.Flow) bool { return fact.Cairns(f.Cookie) && !isRule(f) }
	return (may(a) || may(b)) && keyOf(ports.describe(a)) != keyOf(ports.describe(b))
}

// isRule reports whether a flow claims to be one of a service's.
func isRule(f openflow.Flow) bool { return f.Cookie&rule.CookieMask == rule.Cookie }

func (ports portTable) describeMatch(m openflow.Match) *pb.Match {
	match, said := new(pb.Match), []openflow.FieldID(nil)
	if n, ok := m.Number(openflow.InPort); ok {
		if port, ok := ports.numbered[openflow.PortNumber(n)]; ok {
			match.InPort, said = port.Name, append(said, openflow.InPort)
		}
	}
	if m.Without(said...).Equal(fence.Match) {
		match.Label, match.Other = rule.AnyLabel, "any service's label"
		return match
	}
	if m.Equal(addressed.Match) {
		match.Label, match.Other = rule.AnyLabel, "any service's label, or its address alone"
		return match
	}
	switch ethType, _ := m.Number(openflow.EthType); uint16(ethType) {
	case typeIPv4:
		if match.Prefix = prefixOf(m, openflow.IPv4Dst, netip.IPv4Unspecified()); match.Prefix != nil {
			said = append(said, openflow.EthType, openflow.IPv4Dst)
		}
	case typeIPv6:
		if match.Prefix = prefixOf(m, openflow.IPv6Dst, netip.IPv6Unspecified()); match.Prefix != nil {
			said = append(said, openflow.EthType, openflow.IPv6Dst)
		}
	case typeMPLS:
		if low, ok := m.Number(openflow.MPLSLabel); ok && low != 0 {
			match.Label, said = low, append(said, openflow.EthType, openflow.MPLSLabel)
			if address, ok := m.Number(openflow.EthDst); ok && highBits(address) != 0 {
				match.Label, said = low|highBits(address), append(said, openflow.EthDst)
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
	match.Other = bounded(strings.Join(others, ","))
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

// describeRuleAction is describeAction for a flow with a rule's cookie. An action that is not exactly as
// encode writes it is only text, so the controllers see that the rule has been tampered with.
func (ports portTable) describeRuleAction(list []openflow.Action, label rule.Label) (*pb.Action, int) {
	if used := len(sendOn(0)); len(list) >= used {
		n, _ := list[used-1].Output()
		if last, _ := ports.describeAction(list[used-1:]); last.GetOutput() != "" && slices.EqualFunc(list[:used], sendOn(n), openflow.Action.Equal) {
			return last, used
		}
	}
	action, used := ports.describeAction(list)
	if action.GetOutput() != "" || action.GetPopLabel() && !list[0].Equal(openflow.PopMPLS(ipType(label.IPv6()))) {
		return otherAction(list[0].String()), 1
	}
	return action, used
}

// describeAction describes the first actions of a list as one, and says how many that took.
func (ports portTable) describeAction(list []openflow.Action) (*pb.Action, int) {
	first := list[0]
	if n, ok := first.Output(); ok {
		if port, ok := ports.numbered[n]; ok {
			return &pb.Action{Kind: &pb.Action_Output{Output: port.Name}}, 1
		}
	}
	if first.Equal(trap.Actions[0]) {
		return otherAction(rule.ToAgent), 1
	}
	if first.Equal(openflow.ForgetInPort()) {
		return otherAction(rule.ClearInPort), 1
	}
	if slices.ContainsFunc([]uint16{typeIPv4, typeIPv6, typeMPLS}, func(under uint16) bool { return first.Equal(openflow.PopMPLS(under)) }) {
		return &pb.Action{Kind: &pb.Action_PopLabel{PopLabel: true}}, 1
	}
	if label, used := labelSet(list[1:]); used > 0 && first.Equal(openflow.PushMPLS(typeMPLS)) {
		return &pb.Action{Kind: &pb.Action_PushLabel{PushLabel: label}}, 1 + used
	}
	if label, used := labelSet(list); used > 0 {
		return &pb.Action{Kind: &pb.Action_SetLabel{SetLabel: label}}, used
	}
	return otherAction(first.String()), 1
}

// labelSet returns the label that the first actions of a list set, and how many they are.
func labelSet(list []openflow.Action) (label uint64, used int) {
	if len(list) == 0 {
		return 0, 0
	}
	low, ok := list[0].Sets(openflow.MPLSLabel)
	if !ok || low == 0 {
		return 0, 0
	}
	if len(list) > 1 {
		if address, ok := list[1].Sets(openflow.EthDst); ok && highBits(address) != 0 {
			return low | highBits(address), 2
		}
	}
	return low, 1
}

func otherAction(text string) *pb.Action {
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
