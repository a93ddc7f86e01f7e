package forwarding_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// inherit lays a path as an earlier release did: in a form, with the stage 4 as far as the firewall, and with no filter.
func (w *world) inherit(path string, form rule.Label) {
	switches, next := strings.Fields(path), rule.Action{Deliver: true}
	for i, sw := range slices.Backward(switches) {
		match := rule.Match{Label: 1<<37 | rule.Label(len(switches)-i)<<11 | form<<9}
		if form == 0 {
			match.Label |= rule.Label(w.id("fw")+1) << 19
		}
		if i <= slices.Index(switches, "fw") {
			match.Label |= 4 << 33
		}
		if i == 0 {
			match = rule.Match{Prefix: prefix}
		}
		w.write(sw, &pb.RuleChange{Set: []*pb.Flow{rule.Rule{Service: 1, Match: match, Action: next}.Flow()}})
		next = rule.Action{Port: sw, Next: match.Label}
	}
}

func TestAnInheritedPathUnderNoPolicyStays(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-m:1 m-e:1 m-fw:1 fw-e:1")
	w.inherit("w m e", 1)
	if flows := w.run(3 * 64); flows != 0 {
		t.Errorf("%d rules were changed", flows)
	}
	w.want("w m e", trace.Delivered)
}

// Such a path passes its firewall's filter by. Any one of its switches is enough to stop it.
func TestAnInheritedPathUnderAPolicyIsStoppedAtOnceAndLaidAgain(t *testing.T) {
	t.Parallel()
	for form := range rule.Label(4) {
		for _, listens := range []string{"w", "m", "fw", "e"} {
			w := wired(t, "w-m:1 m-fw:1 fw-e:1")
			w.Commit(w.Change(&pb.PlanEdit{Policies: firewalled}))
			w.inherit("w m fw e", form)
			if _, fault := w.send(w.View.Plan().Services()[0]); fault != trace.Bypass {
				t.Fatalf("the inherited path has the fault %q", fault)
			}
			for sw, d := range w.devices {
				d.deaf = sw != int(w.id(listens))
			}
			w.watch(64)
			for _, d := range w.devices {
				d.deaf = false
			}
			w.watch(4)
			w.want("w m fw e", trace.Delivered)
			w.settle()
			w.checkSettled()
		}
	}
}

func TestAFirstSwitchThatIsItsOwnWaypointComesToFilter(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-e:1 w-fw:1")
	w.cast("w", "firewall")
	w.Commit(w.Change(&pb.PlanEdit{Policies: firewalled}))
	w.inherit("w e", 1)
	w.watch(4)
	w.want("w e", trace.Delivered)
	w.checkSettled()
}

// The fourth release moved the service from x to w under one number, and gave the new path the labels of the
// old. Now x, which never heard of that, comes under a policy.
func TestAnInheritedPathIsNotSharedWithAnOldFirstSwitch(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-m:1 m-e:1 m-fw:1 x-m:1")
	w.inherit("x m e", 2)
	w.inherit("w m e", 2)
	w.devices[w.id("x")].deaf = true
	w.Commit(w.Change(&pb.PlanEdit{
		Switches: []*pb.PlanSwitchEdit{{Name: "x", Region: "north", Role: "edge"}},
		Policies: []*pb.PlanPolicy{{FromRegion: "north", ToRegion: "east", ViaRole: "firewall"}},
	}))
	for round := range 3 * 64 {
		w.step()
		if way := trace.Follow(w, trace.Packet{End: trace.End{Switch: "x"}, Dst: prefix.Addr()})[0]; way.Fate == trace.Delivered {
			t.Fatalf("after round %d a packet is delivered by %v", round, way.Switches())
		}
	}
	w.want("w m e", trace.Delivered)
}

// The view shows w dropping, so the inherited rules look spare.
func TestAnInheritedPathThatTheViewDoesNotShowIsStoppedByANewPolicy(t *testing.T) {
	t.Parallel()
	for form := range rule.Label(4) {
		w := wired(t, "w-m:1 m-e:1 m-fw:1")
		w.step()
		w.inherit("w m e", form)
		first, door := w.devices[w.id("w")], rule.Rule{Service: 1, Match: rule.Match{Prefix: prefix}}
		w.Commit(w.S[w.id("w")].Report(viewtest.Set(door.Flow())))
		first.deaf = true
		w.want("w m e", trace.Delivered)
		w.Commit(w.Change(&pb.PlanEdit{Policies: firewalled}))
		w.watch(3 * 64)
	}
}
