package forwarding_test

import (
	"fmt"
	"net/netip"
	"runtime"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/controller/forwarding"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// wired has a service from w to e, and no policy. Its links are written "a-b:cost".
func wired(t *testing.T, links string) *world { return newWorld(t, wiring(t, links)) }

func wiring(t *testing.T, links string) *netfile.Network {
	net := &netfile.Network{Services: []netfile.Service{{Name: "web", Prefix: prefix, From: "w", To: "e"}}}
	for link := range strings.FieldsSeq(links) {
		var l netfile.Link
		if _, err := fmt.Sscan(strings.NewReplacer("-", " ", ":", " ").Replace(link), &l.A, &l.B, &l.Cost); err != nil {
			t.Fatal(err)
		}
		l.APort, l.BPort = l.B, l.A
		net.Links = append(net.Links, l)
		for _, name := range []string{l.A, l.B} {
			sw := netfile.Switch{Name: name, Region: "west", Role: netfile.Edge}
			switch name {
			case "e":
				sw.Region = "east"
			case "fw":
				sw.Role = netfile.Firewall
			}
			if !slices.ContainsFunc(net.Switches, func(s netfile.Switch) bool { return s.Name == name }) {
				net.Switches = append(net.Switches, sw)
			}
		}
	}
	return net
}

var firewalled = []*pb.PlanPolicy{{FromRegion: "west", ToRegion: "east", ViaRole: "firewall"}}

// write changes a switch's flows as its driver or its operator would.
func (w *world) write(sw string, change *pb.RuleChange) {
	w.devices[w.id(sw)].install(change)
	w.report(int(w.id(sw)))
}

func (w *world) fromWest() trace.Way {
	return trace.Follow(w, trace.Packet{End: trace.End{Switch: "w"}, Dst: prefix.Addr()})[0]
}

// filtered reports whether a packet was handed to the filter of a switch that is now a firewall.
func (w *world) filtered(way trace.Way) bool {
	return slices.ContainsFunc(way.Steps, func(s trace.Step) bool {
		r, _ := rule.Parse(s.Flow())
		return r.Filter && w.View.Plan().Switch(w.id(s.Switch)).Role == netfile.Firewall
	})
}

// watch runs some rounds, and fails the test if after any a packet from w for the prefix skips the firewall.
func (w *world) watch(rounds int) {
	w.t.Helper()
	for round := range rounds {
		w.step()
		if way := w.fromWest(); way.Fate == trace.Delivered && !w.filtered(way) {
			w.t.Fatalf("after round %d a packet is delivered by %v", round, way.Switches())
		}
	}
}

func TestAnyOneSwitchOfAPathEnforcesANewPolicy(t *testing.T) {
	t.Parallel()
	for _, deaf := range []string{"w", "w m", "w e", "m e"} {
		w := wired(t, "w-m:1 m-e:1 m-fw:1")
		w.run(3)
		w.want("w m e", trace.Delivered)
		for name := range strings.FieldsSeq(deaf) {
			w.devices[w.id(name)].deaf = true
		}
		w.Commit(w.Change(&pb.PlanEdit{Policies: firewalled}))
		w.watch(3 * 64)
		for _, d := range w.devices {
			d.deaf = false
		}
		w.settle()
		w.want("w m fw m e", trace.Delivered)
		w.checkSettled()
	}
}

func TestAFullTableKeepsNoDropOut(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-e:1 w-fw:1 fw-e:1")
	w.run(3)
	w.devices[w.id("w")].full, w.devices[w.id("e")].deaf = true, true
	more := w.service("more", netip.MustParsePrefix("10.9.0.0/24"), "w", "e")
	w.Commit(w.Change(&pb.PlanEdit{Policies: firewalled, Services: []*pb.PlanService{more}}))
	w.step()
	w.watch(64)
}

func TestAnOldDoorDropsUntilTheNewOneIsIn(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-e:1 w-fw:1 fw-e:1")
	direct := func(port string) *pb.RuleChange {
		return &pb.RuleChange{Set: []*pb.Flow{{Priority: 1, Match: &pb.Match{}, Actions: []*pb.Action{{Kind: &pb.Action_Output{Output: port}}}}}}
	}
	w.write("w", direct("e"))
	w.write("e", direct("host"))
	w.Commit(w.Change(&pb.PlanEdit{Policies: firewalled}))
	w.watch(3)
	w.Commit(w.Change(&pb.PlanEdit{Services: []*pb.PlanService{w.service("web", netip.MustParsePrefix("10.0.0.0/8"), "w", "e")}}))
	w.watch(8)
	w.want("w fw e", trace.Delivered)
}

func TestAPatchThatIsNeverInstalledGivesWayToTheRoute(t *testing.T) {
	t.Parallel()
	trap := &pb.Flow{Priority: 65535, Cookie: rule.TrapCookie, Match: &pb.Match{Other: "eth_type=0x88b5"}}
	for rounds, flows := range map[int][]*pb.Flow{2: {trap}, 64 + 7: nil} {
		w := wired(t, "w-m:10 m-e:10 m-r:6 r-e:6 w-e:21")
		w.write("r", &pb.RuleChange{Set: flows})
		w.devices[w.id("r")].deaf = true
		w.run(3)
		w.want("w m e", trace.Delivered)
		w.cut(w.linkAt("m", "e"))
		w.run(rounds)
		w.want("w e", trace.Delivered)
	}
}

func TestAPathKeepsOffAShutGate(t *testing.T) {
	t.Parallel()
	part := func(priority uint32, port string, actions ...*pb.Action) []*pb.Flow {
		match := &pb.Match{Label: rule.AnyLabel, InPort: port, Other: "any service's label"}
		return []*pb.Flow{{Priority: priority, Cookie: rule.FenceCookie, Match: match, Actions: actions}}
	}
	gate := func(port string) []*pb.Flow {
		return part(65534, port, &pb.Action{Kind: &pb.Action_Other{Other: rule.Admit}})
	}
	w := wired(t, "w-m:10 m-e:10 w-e:10")
	w.write("e", &pb.RuleChange{Set: append(part(65533, ""), gate("m")...)})
	w.settle()
	w.want("w m e", trace.Delivered)
	w.write("e", &pb.RuleChange{Set: gate("w")})
	w.settle()
	w.want("w e", trace.Delivered)
	w.write("e", &pb.RuleChange{Remove: gate("w")})
	w.checkPure(w.decide())
	w.run(2)
	w.want("w m e", trace.Delivered)
}

func TestARuleWithAnUnknownActionIsRemovedWithItsService(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-m:1 m-e:1")
	w.run(3)
	for _, f := range w.devices[w.id("m")].flows {
		f = proto.CloneOf(f)
		f.Actions[1].Kind = &pb.Action_Other{Other: "output:2"}
		w.write("m", &pb.RuleChange{Set: []*pb.Flow{f}})
		break
	}
	w.Commit(w.Change(&pb.PlanEdit{Services: []*pb.PlanService{{Name: "web"}}}))
	w.settle()
	w.checkSettled()
}

func liveHeap() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

func TestFalseRulesTakeBoundedMemory(t *testing.T) {
	for name, serviceOf := range map[string]func(uint32) uint32{
		"of other services": func(i uint32) uint32 { return 2 + i },
		"of a true service": func(uint32) uint32 { return 1 },
	} {
		t.Run(name, func(t *testing.T) {
			w := wired(t, "w-e:1 e-thief:1")
			w.run(3)
			var flows []*pb.Flow
			for i := range uint32(100_000) {
				flows = append(flows, rule.Rule{Service: serviceOf(i), Match: rule.Match{Label: rule.NewLabel(serviceOf(i), false, rule.Cleared, i, 0)}}.Flow())
			}
			for some := range slices.Chunk(flows, 10_000) {
				w.write("thief", &pb.RuleChange{Set: some})
				w.checkPure(w.decide())
			}
			before, fresh := liveHeap(), new(forwarding.Deriver)
			fresh.Derive(w.round, w.routers.At(w.View))
			if grown := liveHeap() - before; grown > 8<<20 {
				t.Errorf("a deriver holds %d MiB", grown>>20)
			}
			runtime.KeepAlive(fresh)
			w.write("thief", &pb.RuleChange{Remove: flows[100:]})
			w.checkPure(w.decide())
			w.settle()
			w.checkSettled()
		})
	}
}
