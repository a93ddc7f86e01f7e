package ovs_test

import (
	"net/netip"
	"testing"

	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

var shared = netip.MustParsePrefix("10.1.0.0/16")

// These are what a trace ends with. A packet that is delivered is parsed anew first.
const dropped, taken = `Datapath actions: drop`, `Datapath actions: [^\n]*recirc`

// local returns the rule of a service that starts and ends at one switch.
func local(from, to string) *pb.Flow {
	exit := rule.Exit{Attachment: rule.Attachment{Port: to}}
	return rule.Rule{Service: 1, Match: rule.Match{Prefix: shared, From: rule.Attachment{Port: from}}, Action: exit.Action()}.Flow()
}

func TestAPortlessRuleTakesNothingFromAnUnknownPortOrABarredOne(t *testing.T) {
	b := newBridge(t)
	b.cable(t, "out")
	a, flows := attach(t, ovs.Config{Socket: b.Socket()}), []*pb.Flow{local("", "out"), rule.Bar(rule.Attachment{Port: "red", VLAN: 7}, shared).Flow()}
	a.Install(flows[:1], nil)
	a.reports(t, flows[0])
	b.fill(t)
	a.Install(append(flows[1:], entrance(2, "")), nil)
	a.reports(t, flows...)
	a.stop()
	b.cable(t, "red")
	b.sends(t, "in_port=red,ip,nw_dst=10.1.0.1", dropped)
	a = attach(t, ovs.Config{Socket: b.Socket()})
	b.sends(t, "in_port=red,ip,nw_dst=10.1.0.1", taken)
	b.sends(t, "in_port=red,dl_vlan=7,ip,nw_dst=10.1.0.1", dropped)
	a.Install([]*pb.Flow{rule.Bar(rule.Attachment{Port: "red"}, shared).Flow()}, flows[1:])
	b.sends(t, "in_port=red,ip,nw_dst=10.1.0.1", dropped)
	b.sends(t, "in_port=red,vlan_tci=0xb000,ip,nw_dst=10.1.0.1", dropped)
	b.sends(t, "in_port=red,dl_vlan=7,ip,nw_dst=10.1.0.1", taken)
}

func TestATenantsRuleGoesIfAnotherPortTookItsNumberWhileNoAgentRan(t *testing.T) {
	b := newBridge(t)
	b.addPort(t, "red", 5)
	a := attach(t, ovs.Config{Socket: b.Socket()})
	a.Install([]*pb.Flow{local("red", "")}, nil)
	a.reports(t, local("red", ""))
	a.stop()
	must.Pass(t, b.Configure(t.Context(), "del-port br0 red"))
	b.addPort(t, "blue", 5)
	attach(t, ovs.Config{Socket: b.Socket()}).await(t, rule.Cookie|1)
}

func TestARealBridgeGivesGuardsBackAsTheyWereGiven(t *testing.T) {
	b := newBridge(t)
	var flows []*pb.Flow
	for _, p := range []netip.Prefix{shared, rule.Everywhere(false), rule.Everywhere(true), netip.MustParsePrefix("2001:db8::1/128")} {
		for _, g := range []rule.Guard{
			rule.Bar(rule.Attachment{Port: "absent"}, p), rule.Bar(rule.Attachment{Port: "a-name-of-over-15-bytes", VLAN: rule.MaxVLAN}, p),
			rule.Admission(rule.MaxService, rule.Attachment{Port: "absent"}, p, 7), rule.Bar(rule.Attachment{Port: "absent", VLAN: rule.AnyVLAN}, p),
			rule.Pass(rule.MaxService, p, 65535), rule.Pass(1, p, 0), rule.Refusal(rule.MaxService, p.Addr().Is6()),
		} {
			flows = append(flows, g.Flow())
		}
	}
	a := attach(t, ovs.Config{Socket: b.Socket()})
	a.Install(flows, nil)
	a.reports(t, flows...)
	a.Install(nil, flows)
	a.await(t, rule.GuardCookie)
}

func TestAnEarlierAgentsRuleIsFittedAndStaysTheSameInTheView(t *testing.T) {
	b := newBridge(t)
	must.Pass(t, b.AddFlow(t.Context(), "cookie=%#x,priority=60016,ip,nw_dst=%s,actions=goto_table:1", rule.Cookie|1, shared))
	a := attach(t, ovs.Config{Socket: b.Socket()})
	b.sends(t, servicePacket, taken)
	a.reports(t, local("", ""))
}

func TestNothingLeavesByAPortThatHasNoGate(t *testing.T) {
	b, a := protected(t)
	a.Fence([]string{})
	b.sends(t, servicePacket, dropped)
	a.Install(nil, []*pb.Flow{eastByNorth.Flow()})
	a.await(t, eastByNorth.Flow().Cookie)
	b.sends(t, servicePacket, dropped)
}

func TestTheIngressFilterFindsATenantsZone(t *testing.T) {
	b := newBridge(t)
	b.cable(t, "red", "blue")
	must.Pass(t, b.AddFlow(t.Context(), "table=250,ip,actions=ct(zone=reg15[0..15],table=2)"))
	a, red := attach(t, ovs.Config{Socket: b.Socket()}), rule.Attachment{Port: "red"}
	a.Install([]*pb.Flow{
		rule.Bar(red, shared).Flow(), rule.Bar(rule.Attachment{Port: "blue"}, shared).Flow(),
		rule.Admission(1, red, shared, 7).Flow(), rule.Admission(2, red, netip.MustParsePrefix("10.1.2.0/24"), 8).Flow(),
	}, nil)
	b.sends(t, "in_port=red,ip,nw_dst=10.1.0.1", `ct\(zone=7\),`)
	b.sends(t, "in_port=red,ip,nw_dst=10.1.2.1", `ct\(zone=8\),`)
	b.sends(t, "in_port=blue,ip,nw_dst=10.1.0.1", `\bct,recirc`)
}
