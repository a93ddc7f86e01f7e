package paths_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/controller/paths"
	"github.com/cairn-sdn/cairn/internal/query/census"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// lined returns a settled world with a line from a to z.
func lined(t *testing.T, links string, policies ...netfile.Policy) *world {
	n := network(links)
	n.Policies = policies
	w := newWorld(t, n, 1)
	w.edit(&pb.PlanEdit{Services: []*pb.PlanService{w.line("line", nil)}})
	w.settle()
	return w
}

func (w *world) line(name string, c *pb.ServiceConstraints) *pb.PlanService {
	return &pb.PlanService{Name: name, Line: true, From: uint32(w.id("a")), FromPort: name, To: uint32(w.id("z")), ToPort: name, ToVlan: 7, Constraints: c}
}

func (w *world) expectBothWays(there, back string) {
	w.tb.Helper()
	if w.expect(there); w.way(w.pay().Reversed()) != back {
		w.tb.Fatalf("the way back is %q, and not %q", w.way(w.pay().Reversed()), back)
	}
}

func TestALinePassesTheFirewallOfEitherDirectionsPolicyBothWays(t *testing.T) {
	for _, policy := range []netfile.Policy{{FromRegion: "north", ToRegion: "south", Via: "firewall"}, {FromRegion: "south", ToRegion: "north", Via: "firewall"}} {
		w := lined(t, twoFirewalls+" a-z", policy)
		w.expectBothWays("a f1 z", "z f1 a")
		for _, way := range w.pay().Directions() {
			if filtered := w.plane().send(probeOf(way)).filtered; len(filtered) != 1 {
				t.Fatalf("under %v, %+v is filtered at %v", policy, way, filtered)
			}
		}
		w.device("f1").dead = true
		w.settle()
		w.expectBothWays("a f2 z", "z f2 a")
	}
}

func TestALineWhosePoliciesDisagreeIsStopped(t *testing.T) {
	w := lined(t, twoFirewalls, netfile.Policy{FromRegion: "north", ToRegion: "south", Via: "firewall"})
	w.edit(&pb.PlanEdit{Policies: []*pb.PlanPolicy{{FromRegion: "south", ToRegion: "north", ViaRole: "core"}}})
	w.step(paths.Tick)
	w.expectBothWays("", "")
	if s := fabric.New(w.View).Status(w.pay()); s.Breach != lawful.PoliciesDiffer {
		t.Fatalf("the status is %+v", s)
	}
}

func TestALineIsDownIfEitherDirectionIs(t *testing.T) {
	w := lined(t, "a-b b-z a-c c-z")
	w.expectStatus(fabric.Protected, fabric.None, "", "")
	z := w.device("z")
	delete(z.decided, fabric.IngressOf(new(w.pay().Reversed())).Key)
	z.install()
	w.expectStatus(fabric.Stopped, fabric.NotLaid, "z", "")
	info := must(census.New().Take(t.Context(), w.View, new(pb.ServicesQuestion)))
	if info.Services != 1 || info.Down != 1 || len(info.Listed) != 1 || info.Listed[0].Switch != "z" || info.Listed[0].Prefix != netfile.Line || info.Listed[0].InForce {
		t.Fatalf("the census says %v", info)
	}
}

func TestADrainMovesADiversePairOfLinesWithNoLoss(t *testing.T) {
	w := lined(t, "a-b b-z a-c:11 c-z a-d:12 d-z")
	w.edit(&pb.PlanEdit{Services: []*pb.PlanService{
		w.line("line", &pb.ServiceConstraints{DiverseFrom: "spare"}), w.line("spare", &pb.ServiceConstraints{DiverseFrom: "line"}),
	}})
	w.settle()
	w.expectBothWays("a b z", "z b a")
	w.edit(&pb.PlanEdit{Drains: []*pb.PlanDrain{{Target: &pb.PlanPort{Switch: uint32(w.id("b"))}, Until: w.View.Time() + 1e9, Reason: "work"}}})
	for range 50 {
		w.step(paths.Tick)
		for s := range w.View.Services() {
			if w.way(s) == "" || w.way(s.Reversed()) == "" {
				t.Fatalf("%s goes %q, and back %q", s.Name, w.way(s), w.way(s.Reversed()))
			}
		}
	}
	w.expectBothWays("a d z", "z d a")
}

// writeLine puts or removes a line, or a pair of them. Each name has ports of its own.
func (t *trial) writeLine() {
	k := t.rng.IntN(len(t.apps))
	spec := func(name string) *pb.ServiceSpec {
		if s, has := t.View.Service(t.apps[k].ID, name); has && t.rng.IntN(2) == 0 {
			spec := t.View.Plan().Spec(s)
			spec.Constraints = t.constraints()
			return spec
		}
		end := func(side string) *pb.ServiceEnd {
			return &pb.ServiceEnd{Switch: t.name(), Port: fmt.Sprint(name, side, k), Vlan: t.rng.Uint32N(2)}
		}
		return &pb.ServiceSpec{Name: name, Prefix: netfile.Line, From: end("a"), To: end("z"), Constraints: t.constraints()}
	}
	var operations []*pb.Operation
	switch name := fmt.Sprint("line", t.rng.IntN(3)); t.rng.IntN(8) {
	case 0:
		operations = []*pb.Operation{viewtest.Remove(name)}
	case 1, 2:
		a, b := spec("east"), spec("west")
		if t.rng.IntN(3) > 0 {
			b.From.Switch, b.To.Switch = a.To.Switch, a.From.Switch
		}
		a.Constraints.DiverseFrom, b.Constraints.DiverseFrom = b.Name, a.Name
		operations = []*pb.Operation{{Put: a}, {Put: b}}
	default:
		operations = []*pb.Operation{{Put: spec(name)}}
	}
	t.commit(time.Millisecond, t.apps[k].Sign(operations...))
	t.trace("application %d writes %v", k+1, operations)
}

// checkTwin is for a line at rest, of which one direction delivers with no backup.
func (t *trial) checkTwin(p *plane, s plan.Service, there *trip) {
	back := p.send(probeOf(s.Reversed()))
	slices.Reverse(back.switches)
	slices.Reverse(back.filtered)
	if t.tally["lines at rest"]++; back.out == nil || !slices.Equal(there.switches, back.switches) || !slices.Equal(there.filtered, back.filtered) {
		t.violate("parted", "%+v goes %v, filtered at %v, and back by %v and %v", s, there.switches, there.filtered, back.switches, back.filtered)
	}
	if t.now().partner(s) != nil {
		t.tally["paired lines at rest"]++
	}
	if there.out.Circuit.VLAN == segment.WholePort {
		t.tally["whole ports"]++
	}
}

func TestLinesKeepAllPromisesAndOnePath(t *testing.T) {
	total := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*numSeeds; seed++ {
		trial, moving := newTrial(t, seed), census.New()
		trial.lines = true
		for range 8 {
			trial.writeLine()
		}
		trial.note()
		trial.observe = func(v *view.View) {
			if q := (&pb.ServicesQuestion{Application: "one"}); v.Version()%50 == 0 && !proto.Equal(must(moving.Take(t.Context(), v, q)), must(census.New().Take(t.Context(), v, q))) {
				trial.violate("census", "a moving one differs from a new one")
			}
		}
		if found := trial.play(); found != "" {
			t.Errorf("-paths.seed %d: %s", seed, found)
		}
		for what, n := range trial.tally {
			total[what] += n
		}
	}
	if t.Log(total); *numSeeds > 10 && min(total["lines at rest"], total["paired lines at rest"], total["whole ports"]) == 0 {
		t.Error("some kind of line never came to rest")
	}
}
