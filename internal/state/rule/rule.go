// Package rule is the form of the flow entries that carry a service.
//
// All are in table 0, and their cookie names the service.
//
//	first switch   prefix  ->  push_label, output   (or nothing, which drops; or goto_table 1)
//	on the way     label   ->  set_label, output
//	waypoint       either  ->  push_label or set_label, goto_table 250; and then one more rule for that label
//	last switch    label   ->  pop_label, goto_table 1
//
// Table 1 is the operator's. It hands packets to hosts, and at a waypoint it filters them. See [FilterTable].
//
// Two things hold for every rule that is ever derived, at whatever version. It gives a packet a label
// of lower rank than the one that it came with. And under a policy it gives on the name of the label's [Waypoint], and
// neither delivers a packet nor changes its stage until that switch's filter has had it. So no mixture of old and
// new rules can make a packet loop, or deliver one that missed its firewall.
package rule

import (
	"net/netip"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// LocalTable is where a service's last switch sends its packets.
	LocalTable = 1
	// IngressPriority is the priority of a first switch's rule, less its prefix's length.
	IngressPriority = 60000
	// LabelPriority is that of the others.
	LabelPriority = 60200
	// Cookie is the upper half of a rule's cookie. The lower is the service's number.
	Cookie uint64 = 0xca12 << 48
	// CookieMask selects the upper half.
	CookieMask uint64 = 0xffffffff << 32
	// ClearInPort is the text of the action after which a flow may output to the port that its packet came
	// in by. A rule always may, and does not show it.
	ClearInPort = "clear_in_port"
)

// Match is what a rule applies to: unlabelled packets for a prefix, or else a label.
type Match struct {
	Prefix netip.Prefix
	Label  Label
}

// Action is what a rule does. The zero Action drops.
type Action struct {
	// Port is where the packet leaves, under the label Next.
	Port string
	Next Label
	// Deliver hands the packet to LocalTable instead.
	Deliver bool
	// Filter hands it to the switch's filter instead, from which it comes back under the label Next, if at all.
	Filter bool
}

// Rule is one of a service's flow entries.
type Rule struct {
	Service uint32
	Match
	Action
}

// Flow returns the rule as a flow entry.
func (r Rule) Flow() *pb.Flow {
	f := &pb.Flow{Priority: r.priority(), Cookie: Cookie | uint64(r.Service)}
	f.Match = &pb.Match{Prefix: evidence.PrefixBytes(r.Prefix), Label: uint64(r.Label)}
	output := &pb.Action{Kind: &pb.Action_Output{Output: r.Port}}
	if r.Filter {
		output.Kind = &pb.Action_GotoTable{GotoTable: FilterTable}
	}
	switch labelled := r.Label != 0; {
	case r.Deliver:
		if labelled {
			f.Actions = []*pb.Action{{Kind: &pb.Action_PopLabel{PopLabel: true}}}
		}
		f.Actions = append(f.Actions, &pb.Action{Kind: &pb.Action_GotoTable{GotoTable: LocalTable}})
	case r.Port == "" && !r.Filter:
	case labelled:
		f.Actions = []*pb.Action{{Kind: &pb.Action_SetLabel{SetLabel: uint64(r.Next)}}, output}
	default:
		f.Actions = []*pb.Action{{Kind: &pb.Action_PushLabel{PushLabel: uint64(r.Next)}}, output}
	}
	return f
}

func (m Match) priority() uint32 {
	if m.Label != 0 {
		return LabelPriority
	}
	return IngressPriority + uint32(m.Prefix.Bits())
}

// MatchOf returns the match of a rule that would have the flow's table, priority and match, if any would.
func MatchOf(f *pb.Flow) (Match, bool) {
	given := f.GetMatch()
	prefix, err := evidence.ParsePrefix(given.GetPrefix())
	m := Match{prefix, Label(given.GetLabel())}
	return m, err == nil && prefix.IsValid() == (m.Label == 0) &&
		f.Table == 0 && f.Priority == m.priority() && given.InPort == "" && given.Other == ""
}

// Parse returns the rule that a flow entry is, if it is exactly one.
func Parse(f *pb.Flow) (Rule, bool) {
	match, ok := MatchOf(f)
	r := Rule{Service: uint32(f.GetCookie()), Match: match}
	if !ok || f.Cookie&CookieMask != Cookie || r.Label != 0 && r.Label.Service() != r.Service {
		return Rule{}, false
	}
	if len(f.Actions) == 0 {
		return r, true
	}
	first, last, pair := f.Actions[0], f.Actions[len(f.Actions)-1], len(f.Actions) == 2
	r.Action = Action{last.GetOutput(), Label(first.GetPushLabel() | first.GetSetLabel()), last.GetGotoTable() == LocalTable, last.GetGotoTable() == FilterTable}
	switch labelled := r.Label != 0; {
	case r.Deliver && labelled:
		return r, pair && first.GetPopLabel()
	case r.Deliver:
		return r, len(f.Actions) == 1
	case r.Port == "" && !r.Filter:
		return r, false
	case labelled:
		return r, pair && first.GetSetLabel() != 0
	}
	return r, pair && first.GetPushLabel() != 0
}
