package forwarding_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/controller/forwarding"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// downFor returns why a service is down, or None.
func (w *world) downFor(name string) (why forwarding.Reason) {
	w.deriver.Statuses(w.View, func(s *forwarding.Status) {
		if s.Service.Name == name && s.State == forwarding.Down {
			why = s.Why
		}
	})
	return why
}

func TestAServiceIsDownWhileAPortThatIsNoLinkLosesItsPackets(t *testing.T) {
	w := bridgedFirewall(t, netfile.Firewall)
	w.put(w.circuit("red", "w", tenants[2], "e", tenants[0]))
	w.settle()
	trait := func(port string, is rule.Trait) *pb.Flow { return rule.PortTrait{Port: port, Trait: is}.Flow() }
	for _, c := range []struct {
		sw   string
		flow *pb.Flow
		want forwarding.Reason
	}{
		{"w", trait("host1", rule.Dark), forwarding.PortDown},
		{"w", trait("host1", rule.Deaf), forwarding.PortDown},
		{"w", trait("host1", rule.Mute), forwarding.None},
		{"e", trait("host0", rule.Mute), forwarding.PortDown},
		{"e", trait("host1", rule.Dark), forwarding.None},
		{"fw", trait("to", rule.CutOff), forwarding.ApplianceDown},
		{"w", trait("host1", rule.ShutAtIngress), forwarding.FilterLacking},
		{"w", trait("", rule.ShutAtIngress), forwarding.FilterLacking},
		{"w", trait("host1", rule.ShutAtWaypoint), forwarding.None},
		{"fw", trait("w", rule.ShutAtWaypoint), forwarding.FilterLacking},
		{"fw", trait("", rule.ShutAtIngress), forwarding.None},
		{"e", &pb.Flow{Priority: 65535, Cookie: rule.TrapCookie, Match: &pb.Match{Other: "eth_type=0x88b5"}}, forwarding.NoMAC},
	} {
		if w.write(c.sw, &pb.RuleChange{Set: []*pb.Flow{c.flow}}); w.downFor("red") != c.want || (w.deriver.Summary().Down == 0) != (c.want == forwarding.None) {
			t.Errorf("with %v at %s it is down for %q, among %+v", c.flow, c.sw, w.downFor("red"), w.deriver.Summary())
		}
		if w.write(c.sw, &pb.RuleChange{Remove: []*pb.Flow{c.flow}}); w.downFor("red") != forwarding.None || w.deriver.Summary().Down > 0 {
			t.Errorf("after %v at %s it stays down", c.flow, c.sw)
		}
	}
}

func TestAServiceIsDownWhileNobodyVouchesForItsPath(t *testing.T) {
	for _, from := range []string{"e", "m"} {
		w := wired(t, "w-m:1 m-e:1")
		w.put(w.circuit("web", from, tenants[2], "e", tenants[0]))
		w.settle()
		for range 6 {
			w.Pass(50 * time.Second)
			w.Commit(w.S[w.id("w")].Report(viewtest.Heartbeat()))
		}
		if why := w.downFor("web"); why != forwarding.Unheard || w.deriver.Summary().Carrying > 0 {
			t.Errorf("from %s it is down for %q, among %+v", from, why, w.deriver.Summary())
		}
		if w.Commit(w.S[w.id("e")].Report(viewtest.Heartbeat())); w.downFor("web") != forwarding.None || w.deriver.Summary().Down > 0 {
			t.Errorf("from %s it stays down", from)
		}
	}
}

// The switch has reported a pass that has since become needless, and not yet that the one which it replaced has gone.
func TestAPassIsRemovedOnlyTogetherWithTheSettingOfItsSuccessor(t *testing.T) {
	w := bridgedFirewall(t, netfile.Firewall, rule.PortTrait{Port: "to", Trait: rule.Appliance}.Flow())
	w.settle()
	id := w.View.Plan().Services()[0].ID
	w.write("fw", &pb.RuleChange{Set: []*pb.Flow{rule.Pass(id, rule.Everywhere(false), 0).Flow()}})
	change := w.decide()[w.id("fw")]
	if !slices.ContainsFunc(change.Set, func(f *pb.Flow) bool { return proto.Equal(f, rule.Pass(id, prefix, 0).Flow()) }) || len(change.Remove) != 1 {
		t.Errorf("the change is %v", change)
	}
}

func TestAllControllersGiveABridgeTheSameBarsAndAdmissions(t *testing.T) {
	const count = 50
	w := bridgedFirewall(t, netfile.Firewall)
	services := []*pb.PlanService{w.service("rest", prefix, "fw", "e")}
	for vlan := range uint16(count) {
		at := plan.Attachment{Port: "host0", VLAN: vlan}
		services = append(services, w.circuit(fmt.Sprint("t", vlan), "fw", at, "e", at))
	}
	w.put(services...)
	for range 8 {
		w.checkPure(w.decide())
		w.deliver()
	}
	bars, zones := 0, map[uint16]bool{}
	for _, g := range w.guards("fw") {
		if g.IsBar() {
			bars++
		} else if g.For != 0 {
			zones[g.Zone] = true
		}
	}
	if bars != count || len(zones) != count {
		t.Errorf("it has %d bars, and admissions to %d zones", bars, len(zones))
	}
}

func TestALinkWithRoomForOneLabelHasABypassAndIsInNone(t *testing.T) {
	w := wired(t, "w-e:1 w-a:2 a-e:2").failOver()
	for _, c := range []struct {
		sw    string
		state forwarding.State
		why   forwarding.Reason
	}{{"w", forwarding.Protected, forwarding.None}, {"a", forwarding.Carrying, forwarding.NoBypass}} {
		trait := []*pb.Flow{rule.PortTrait{Port: "e", Trait: rule.OneLabel}.Flow()}
		w.write(c.sw, &pb.RuleChange{Set: trait})
		w.settle()
		w.checkPure(w.decide())
		w.wantStatus(c.state, c.why)
		w.write(c.sw, &pb.RuleChange{Remove: trait})
		w.settle()
		w.wantStatus(forwarding.Protected, forwarding.None)
	}
}
