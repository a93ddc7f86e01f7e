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
// A service may instead start and end at a port and a VLAN. See [Attachment].
//
// Two things hold for every rule that is ever derived, at whatever version. It gives a packet a label
// of lower rank than the one that it came with. And under a policy it gives on the name of the label's [Waypoint], and
// neither delivers a packet nor changes its stage until that switch's filter has had it. So no mixture of old and
// new rules can make a packet loop, or deliver one that missed its firewall.
package rule

import (
	"net/netip"
	"slices"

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
	// From narrows a prefix to one tenant's packets.
	From Attachment
}

// Action is what a rule does. The zero Action drops.
type Action struct {
	// Port is where the packet leaves, under the label Next.
	Port string
	Next Label
	// Deliver hands the bare packet over instead: by Port, or with none to LocalTable. See [Exit].
	Deliver bool
	// Filter hands it to the switch's filter instead, from which it comes back under the label Next, if at all.
	Filter bool
	vlan   uint16
	mac    MAC
}

// Rule is one of a service's flow entries.
type Rule struct {
	Service uint32
	Match
	Action
}

// Flow returns the rule as a flow entry.
func (r Rule) Flow() *pb.Flow {
	if r.Label != 0 && r.Match == (Match{Label: r.Label}) && r.Port != "" && !r.Deliver && !r.Filter {
		return r.transit()
	}
	f := &pb.Flow{Priority: r.priority(), Cookie: Cookie | uint64(r.Service)}
	f.Match = &pb.Match{Prefix: evidence.PrefixBytes(r.Prefix), Label: uint64(r.Label), InPort: r.From.Port}
	if r.From.Port != "" {
		f.Match.Other = VLANCondition(r.From.VLAN)
	}
	switch labelled := r.Label != 0; {
	case r.Deliver && labelled:
		f.Actions = append([]*pb.Action{{Kind: &pb.Action_PopLabel{PopLabel: true}}}, r.Exit().actions()...)
	case r.Deliver:
		f.Actions = r.Exit().actions()
	case r.Port == "" && !r.Filter:
		return f
	case labelled:
		f.Actions = []*pb.Action{{Kind: &pb.Action_SetLabel{SetLabel: uint64(r.Next)}}, r.onward()}
	default:
		f.Actions = []*pb.Action{{Kind: &pb.Action_PushLabel{PushLabel: uint64(r.Next)}}, r.onward()}
	}
	if r.From.VLAN != 0 {
		f.Actions = slices.Insert(f.Actions, 0, other(PopVLAN))
	}
	return f
}

// transit returns the flow of the commonest kind of rule, in one piece of memory. A round makes tens of thousands.
func (r Rule) transit() *pb.Flow {
	all := new(struct {
		flow    pb.Flow
		match   pb.Match
		list    [2]*pb.Action
		actions [2]pb.Action
		label   pb.Action_SetLabel
		output  pb.Action_Output
	})
	all.match.Label, all.label.SetLabel, all.output.Output = uint64(r.Label), uint64(r.Next), r.Port
	all.actions[0].Kind, all.actions[1].Kind, all.list = &all.label, &all.output, [...]*pb.Action{&all.actions[0], &all.actions[1]}
	all.flow.Priority, all.flow.Cookie, all.flow.Match, all.flow.Actions = LabelPriority, Cookie|uint64(r.Service), &all.match, all.list[:]
	return &all.flow
}

func (a Action) onward() *pb.Action {
	if a.Filter {
		return gotoTable(FilterTable)
	}
	return output(a.Port)
}

func gotoTable(table uint32) *pb.Action {
	return &pb.Action{Kind: &pb.Action_GotoTable{GotoTable: table}}
}

func (m Match) priority() uint32 {
	switch {
	case m.Label != 0:
		return LabelPriority
	case m.From.Port != "":
		return AttachedPriority + uint32(m.Prefix.Bits())
	}
	return IngressPriority + uint32(m.Prefix.Bits())
}

// MatchOf returns the match of a rule that would have the flow's table, priority and match, if any would.
func MatchOf(f *pb.Flow) (Match, bool) {
	given := f.GetMatch()
	prefix, err := evidence.ParsePrefix(given.GetPrefix())
	m, ok := Match{Prefix: prefix, Label: Label(given.GetLabel())}, given.GetInPort() == "" && given.GetOther() == ""
	if m.Label == 0 && given.GetInPort() != "" {
		m.From.Port = given.InPort
		m.From.VLAN, ok = VLANOf(given.Other)
	}
	return m, ok && err == nil && prefix.IsValid() == (m.Label == 0) && f.Table == 0 && f.Priority == m.priority()
}

// Parse returns the rule that a flow entry is, if it is exactly one.
func Parse(f *pb.Flow) (Rule, bool) {
	match, ok := MatchOf(f)
	r := Rule{Service: uint32(f.GetCookie()), Match: match}
	if !ok || f.Cookie&CookieMask != Cookie || r.Label != 0 && r.Label.Service() != r.Service {
		return Rule{}, false
	}
	actions := f.Actions
	if len(actions) == 0 {
		return r, true
	}
	if r.From.VLAN != 0 {
		if actions = actions[1:]; f.Actions[0].GetOther() != PopVLAN || len(actions) == 0 {
			return r, false
		}
	}
	r.Action, ok = actionOf(actions, r.Label != 0)
	return r, ok
}

func actionOf(actions []*pb.Action, labelled bool) (Action, bool) {
	first, last := actions[0], actions[len(actions)-1]
	next := first.GetPushLabel()
	if labelled {
		next = first.GetSetLabel()
	}
	if next != 0 {
		a := Action{Port: last.GetOutput(), Next: Label(next), Filter: last.GetGotoTable() == FilterTable}
		return a, len(actions) == 2 && (a.Port != "" || a.Filter)
	}
	if labelled {
		actions = actions[1:]
	}
	exit, ok := ExitOf(actions)
	return exit.Action(), ok && first.GetPopLabel() == labelled
}
