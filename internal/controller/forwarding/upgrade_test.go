package forwarding_test

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/cli/trace"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// inherit gives m and e the rules of a path that the fourth release laid, with ranks that leave that
// remainder. It returns a change that adds a first rule for the path.
func (w *world) inherit(remainder uint32) (door *pb.RuleChange) {
	set := func(match rule.Match, action rule.Action) *pb.RuleChange {
		return &pb.RuleChange{Set: []*pb.Flow{rule.Rule{Service: 1, Match: match, Action: action}.Flow()}}
	}
	label := func(rank uint32) rule.Label { return 1<<37 | rule.Label(rank+remainder)<<11 | 1<<10 | 0x2a6 }
	w.write("e", set(rule.Match{Label: label(4096)}, rule.Action{Deliver: true}))
	w.write("m", set(rule.Match{Label: label(8192)}, rule.Action{Port: "e", Next: label(4096)}))
	return set(rule.Match{Prefix: prefix}, rule.Action{Port: "m", Next: label(8192)})
}

func TestAnInheritedPathStaysAndIsMended(t *testing.T) {
	w := wired(t, "w-m:1 m-e:1 m-fw:1 fw-e:1")
	w.write("w", w.inherit(0))
	if flows := w.run(3 * 64); flows != 0 {
		t.Errorf("%d rules were changed", flows)
	}
	w.want("w m e", trace.Delivered)
	w.cut(w.linkAt("m", "e"))
	for range 3 * 64 {
		w.step()
		w.forbid(trace.Loop, trace.BlackHole)
	}
	w.want("w m fw e", trace.Delivered)
	w.checkSettled()
}

// The fourth release's ranks have any remainder, so also the one that now stands for the firewall's policy.
func TestAnInheritedRankPassesForNoPolicy(t *testing.T) {
	w := wired(t, "w-m:1 m-e:1 m-fw:1")
	w.step()
	first := w.devices[w.id("w")]
	first.install(w.inherit(uint32(rule.Awaiting(netfile.Firewall))))
	first.deaf, first.unreported = true, nil
	w.want("w m e", trace.Delivered)
	w.Commit(w.Change(&pb.PlanEdit{Policies: firewalled}))
	w.watch(3 * 64)
}

// The fourth release moved the service from x to w under one number, and gave the new path the labels of the
// old. Now x, which never heard of that, comes under a policy.
func TestAnInheritedPathIsNotSharedWithAnOldFirstSwitch(t *testing.T) {
	w := wired(t, "w-m:1 m-e:1 m-fw:1 x-m:1")
	door := w.inherit(0)
	w.write("w", door)
	w.write("x", door)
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
