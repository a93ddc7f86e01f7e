package ovs

import (
	"cmp"
	"slices"

	"github.com/cairn-sdn/cairn/agent/internal/describe"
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
		flow.Table, flow.Priority, flow.Match, flow.Actions = shown.Table, shown.Priority, shown.Match, []*pb.Action{describe.Other("altered")}
	}
	for rest := f.Actions; len(rest) > 0; {
		action, used := ports.names().Action(rest)
		if isRule(f) {
			if exit := ports.describeExit(f.Match, rest); exit != nil {
				flow.Actions = append(flow.Actions, exit...)
				break
			}
			action, used = ports.describeRuleAction(rest, rule.Label(flow.Match.Label))
		}
		flow.Actions, rest = append(flow.Actions, action), rest[used:]
	}
	return describe.Finish(flow, f)
}

// matchesDiffer reports whether two flows with one key on the bridge have two in the view. Some of Cairn's have a match of their own there while they are exact.
func (ports portTable) matchesDiffer(a, b openflow.Flow) bool {
	may := func(f openflow.Flow) bool { return fact.Cairns(f.Cookie) && !isRule(f) }
	return (may(a) || may(b)) && keyOf(ports.describe(a)) != keyOf(ports.describe(b))
}

// isRule reports whether a flow claims to be one of a service's.
func isRule(f openflow.Flow) bool { return f.Cookie&rule.CookieMask == rule.Cookie }

func (ports portTable) describeMatch(m openflow.Match) *pb.Match {
	match, rest := ports.names().Match(m), m
	if match.InPort != "" {
		rest = m.Without(openflow.InPort)
	}
	switch {
	case rest.Equal(fence.Match):
		return &pb.Match{InPort: match.InPort, Label: rule.AnyLabel, Other: "any service's label"}
	case m.Equal(addressed.Match):
		return &pb.Match{Label: rule.AnyLabel, Other: "any service's label, or its address alone"}
	}
	return match
}

func (ports portTable) names() describe.Names {
	return func(n openflow.PortNumber) (string, bool) {
		p, ok := ports.numbered[n]
		return p.Name, ok
	}
}

// describeRuleAction is describe.Names.Action for a flow with a rule's cookie. An action that is not exactly as
// encode writes it is only text, so the controllers see that the rule has been tampered with.
func (ports portTable) describeRuleAction(list []openflow.Action, label rule.Label) (*pb.Action, int) {
	if used := len(sendOn(0)); len(list) >= used {
		n, _ := list[used-1].Output()
		if last, _ := ports.names().Action(list[used-1:]); last.GetOutput() != "" && slices.EqualFunc(list[:used], sendOn(n), openflow.Action.Equal) {
			return last, used
		}
	}
	action, used := ports.names().Action(list)
	if action.GetOutput() != "" || action.GetPopLabel() && !list[0].Equal(openflow.PopMPLS(ipType(label.IPv6()))) {
		return describe.Other(list[0].String()), 1
	}
	return action, used
}
