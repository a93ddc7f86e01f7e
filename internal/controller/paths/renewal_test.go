package paths_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/paths"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// tags returns those that some switch takes.
func (w *world) tags() (tags []uint64) {
	for _, d := range w.devices {
		for _, r := range d.table.Rules {
			if r.Arrival != nil {
				tags = append(tags, r.Arrival.Tag)
			}
		}
	}
	return tags
}

func (w *world) takesAny(tags []uint64) bool {
	return slices.ContainsFunc(w.tags(), func(tag uint64) bool { return slices.Contains(tags, tag) })
}

// dismiss adds a reader's key, and removes it.
func (w *world) dismiss(seed byte) {
	key := keys.FromSeed[keys.Reader]([32]byte{seed}).Public().Bytes()
	w.edit(&pb.PlanEdit{Access: []*pb.PlanAccess{{Key: key, Role: plan.Reader, Name: "visitor"}}})
	w.edit(&pb.PlanEdit{Access: []*pb.PlanAccess{{Key: key}}})
}

func TestTheEndOfAKeyRenewsEveryTagAndLosesNoPacket(t *testing.T) {
	for name, end := range map[string]func(*world){
		"a reader's": func(w *world) { w.dismiss(1) },
		"three readers'": func(w *world) {
			for seed := range byte(3) {
				w.dismiss(seed + 1)
				w.step(longest)
			}
		},
		"an application's": func(w *world) {
			w.Grant(&pb.PlanGrant{Name: "shop"})
			g := w.View.Plan().GrantNamed("shop").Wire()
			g.Revoked = true
			w.edit(&pb.PlanEdit{Grants: []*pb.PlanGrant{g}})
		},
		"a revoked switch's":  func(w *world) { w.Revoke(w.S[w.id("x")]); w.device("x").mute = true },
		"a replaced switch's": func(w *world) { w.Rekey(w.S[w.id("x")]); w.device("x").restart(true) },
	} {
		t.Run(name, func(t *testing.T) {
			w := laid(t, twoFirewalls+" x-z", "firewall")
			w.edit(&pb.PlanEdit{Services: []*pb.PlanService{
				w.service("main", "11.0.0.0/8", "a", "z", &pb.ServiceConstraints{DiverseFrom: "spare"}),
				w.service("spare", "12.0.0.0/8", "a", "z", &pb.ServiceConstraints{DiverseFrom: "main"}),
				w.service("cheap", "13.0.0.0/8", "a", "z", &pb.ServiceConstraints{MaxCost: 100, AvoidSwitches: []string{"f1"}}),
			}})
			w.settle()
			read := w.tags()
			end(w)
			for range 10 * time.Second / paths.Tick {
				if w.step(paths.Tick); w.down() > 0 {
					t.Fatal("packets are lost")
				}
			}
			if len(w.tags()) != len(read) || w.takesAny(read) {
				t.Errorf("the tags were %x, and are %x", read, w.tags())
			}
		})
	}
}

func TestNoOtherChangeRenewsATag(t *testing.T) {
	w := laid(t, twoFirewalls, "firewall")
	w.dismiss(1)
	w.settle()
	read := w.tags()
	w.Grant(&pb.PlanGrant{Name: "shop"})
	if w.settle(); !slices.Equal(w.tags(), read) {
		t.Errorf("the tags were %x, and are %x", read, w.tags())
	}
}

func TestAServiceThatIsDownKeepsNoFormerTag(t *testing.T) {
	for name, fail := range map[string]func(*world){
		"a cut":          func(w *world) { w.cut[w.link("a", "f1")] = true },
		"a dead ingress": func(w *world) { w.device("a").dead = true },
	} {
		w := laid(t, "a-f1 f1-z", "firewall")
		read := []uint64{w.device("z").table.Rules[0].Arrival.Tag}
		fail(w)
		w.dismiss(1)
		for range 15 * time.Second / longest {
			w.step(longest)
		}
		if w.takesAny(read) {
			t.Errorf("after %s, the tags were %x, and are %x", name, read, w.tags())
		}
		if len(w.device("f1").table.Rules) != 1 {
			t.Errorf("after %s, the waypoint has lost the rule that holds the next leg's room", name)
		}
		clear(w.cut)
		w.device("a").restart(false)
		w.settle()
		w.expect("a f1 z")
	}
}

func TestARenewalStopsNoPathWhoseIngressForwardsWithNoAgent(t *testing.T) {
	w := laid(t, "a-f1 f1-z", "firewall")
	w.device("a").deaf, w.device("a").mute, w.cut[w.link("a", "f1")] = true, true, true
	w.device("f1").faults[segment.Condition{Kind: segment.NoAgent, Port: "a"}] = true
	w.dismiss(1)
	for range time.Minute / longest {
		w.step(longest)
	}
	clear(w.cut) // It was only reported.
	w.expect("a f1 z")
}

func TestAServiceReturnsAfterARecoveryThatLosesARenewal(t *testing.T) {
	w := laid(t, twoFirewalls, "firewall")
	backup := w.View
	w.dismiss(1)
	w.settle()
	lost := w.tags()
	w.restore(backup)
	for _, sw := range []string{"z", "f1", "f2", "a"} {
		w.comeBack(sw)
	}
	w.settle()
	if w.expect("a f1 z"); w.takesAny(lost) {
		t.Errorf("the lost versions' tags were %x, and there are %x", lost, w.tags())
	}
}

func TestARenewalEndsThoughTablesAreFull(t *testing.T) {
	w := laid(t, "a-f1 f1-z", "firewall")
	w.edit(&pb.PlanEdit{Services: []*pb.PlanService{w.service("b", "11.0.0.0/8", "a", "z", nil), w.service("c", "12.0.0.0/8", "a", "z", nil)}})
	w.settle()
	read := w.tags()
	w.device("f1").room, w.device("z").room = 3, 3
	w.dismiss(1)
	if w.settle(); w.takesAny(read) || w.down() > 0 {
		t.Errorf("%d are down; the tags were %x, and are %x", w.down(), read, w.tags())
	}
}

func TestALinesWayBackKeepsToItsPathInARenewal(t *testing.T) {
	for phase := range 8 {
		s := newShop(t, "a-b b-z a-c:20 c-z")
		s.put("first", plan.WithBandwidth("10.0.0.0/8", 60*mega), "a")
		s.settle()
		s.put("line", plan.WithBandwidth(netfile.Line, 60*mega), "a")
		s.settle()
		for range phase {
			s.step(longest)
		}
		s.dismiss(1)
		line, _ := s.View.Service(s.app.ID, "line")
		for range 5 * time.Second / paths.Tick {
			if s.step(paths.Tick); s.way(line.Reversed()) != "z c a" {
				t.Fatalf("the way back is %q", s.way(line.Reversed()))
			}
		}
	}
}
