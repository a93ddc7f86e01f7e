package forwarding_test

import (
	"maps"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/forwarding"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// killAgent leaves a bridge forwarding, with its links down in the view and their gates open.
func (w *world) killAgent(sw string) {
	p := w.View.Plan()
	for _, link := range p.LinksOf(w.id(sw)) {
		l := p.Link(link)
		w.write(p.Switch(l.A).Name, &pb.RuleChange{Set: []*pb.Flow{rule.TokenGate(l.APort)}})
		w.write(p.Switch(l.B).Name, &pb.RuleChange{Set: []*pb.Flow{rule.TokenGate(l.BPort)}})
		w.cut(link)
	}
	w.devices[w.id(sw)].deaf = true
}

func TestAPathLeavesASwitchThoughItsEndsHaveNoAgent(t *testing.T) {
	t.Parallel()
	drain := func(w *world) { w.Commit(w.Change(&pb.PlanEdit{Drains: []*pb.PlanDrain{w.drainOf("m", "")}})) }
	fail := func(w *world) { w.cut(w.linkAt("m", "x")); w.cut(w.linkAt("m", "y")) }
	for _, lose := range []func(*world){drain, fail} {
		for _, dead := range [][]string{{"w"}, {"e"}, {"w", "e"}} {
			w := wired(t, "w-x:1 x-m:1 m-y:1 y-fw:1 fw-e:1 x-a:2 a-y:2 x-b:5 b-y:5")
			w.Commit(w.Change(&pb.PlanEdit{Policies: firewalled}))
			a := w.Grant(&pb.PlanGrant{Name: "a"})
			w.avoiding(a, "a")
			w.run(8)
			for _, sw := range dead {
				w.killAgent(sw)
			}
			lose(w)
			w.runPurely(4)
			w.want("w x a y fw e", trace.Delivered)
			w.wantWay(a, "x", "w x b y fw e")
		}
	}
}

func TestAPathIsKeptOffADrainedLinkThoughItsFirstSwitchHasNoAgent(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-x:1 x-m:1 m-e:1")
	w.settle()
	w.killAgent("w")
	w.Commit(w.Change(&pb.PlanEdit{Drains: []*pb.PlanDrain{w.drainOf("m", "")}}))
	w.runPurely(64)
	w.want("w x", trace.Unmatched)
	w.Commit(w.Change(&pb.PlanEdit{Undrain: []*pb.PlanPort{w.drainOf("m", "").Target}}))
	w.runPurely(4)
	w.want("w x m e", trace.Delivered)
}

func TestAPathOutlastsItsPolicyUntilAnotherIsReady(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-fw:1 fw-e:1")
	w.demand("firewall")
	w.settle()
	w.killAgent("e")
	w.demand("")
	w.runPurely(200)
	w.want("w fw e", trace.Delivered)
}

func TestARepairThatWaitsLongRunsOutOfNoLabels(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-m:1 m-e:1 w-a:5 a-e:5")
	w.settle()
	w.devices[w.id("a")].full = true
	w.Commit(w.Change(&pb.PlanEdit{Unwire: []*pb.PlanPort{{Switch: uint32(w.id("m")), Port: "e"}}}))
	w.run(int(35 * time.Second / forwarding.Tick))
	w.devices[w.id("a")].full = false
	w.runPurely(4)
	w.want("w a e", trace.Delivered)
}

// Every label names the firewall, so the last switch needs a new rule, and has room only for the old.
func TestAPathGetsAnotherFirewallThoughItsLastTableIsFull(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-fw:1 fw-x:1 w-m:5 m-x:5 x-e:1").failOver()
	w.cast("m", "firewall")
	w.demand("firewall")
	w.settle()
	last := w.devices[w.id("e")]
	room := len(last.flows)
	w.cut(w.linkAt("fw", "w"))
	w.cut(w.linkAt("fw", "x"))
	for range 8 * time.Second / forwarding.Tick {
		if change := w.decide()[w.id("e")]; change != nil {
			trial := device{flows: maps.Clone(last.flows)}
			if trial.install(change); len(trial.flows) > room {
				last.inbox = []*pb.RuleChange{{Barrier: change.Barrier}}
			}
		}
		w.deliver()
	}
	w.want("w m x e", trace.Delivered)
}
