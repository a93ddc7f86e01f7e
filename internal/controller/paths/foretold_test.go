package paths_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/cli/change"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func putUnder(name, prefix, from, to string, c *pb.ServiceConstraints) *pb.Operation {
	o := viewtest.Put(name, prefix, from, to)
	o.Put.Constraints = c
	return o
}

// orderEveryKind has the application a put services with every kind of constraint. Some of the puts are refused.
func (w *world) orderEveryKind(n *netfile.Network) {
	app := w.Grant(&pb.PlanGrant{Name: "a", Sites: []*pb.PlanSite{{}, {Port: segment.HandOver}}})
	for i := range 12 {
		l, from, to := pick(w.rng, n.Links...), pick(w.rng, n.Switches...).Name, pick(w.rng, n.Switches...).Name
		c := []*pb.ServiceConstraints{
			nil, {AvoidSwitches: []string{pick(w.rng, n.Switches...).Name}}, {AvoidLinks: []string{l.A + ":" + l.APort}}, {AvoidDucts: []string{"d1"}},
			{MaxCost: 40 + w.rng.Uint64N(100)}, {DiverseFrom: fmt.Sprint("twin", i)},
		}[i%6]
		puts := []*pb.Operation{putUnder(fmt.Sprint(i), fmt.Sprintf("11.%d.0.0/16", i), from, to, c)}
		if c == nil {
			puts[0].Put.To.Port, puts[0].Put.ToMac = "host", "02:00:00:00:00:01"
		} else if c.DiverseFrom != "" {
			puts = append(puts, putUnder(c.DiverseFrom, fmt.Sprintf("12.%d.0.0/16", i), from, to, &pb.ServiceConstraints{DiverseFrom: fmt.Sprint(i)}))
		}
		w.commit(time.Millisecond, app.Sign(puts...))
	}
}

// cabling is what cairnctl would read of the view.
func (w *world) cabling(conditions map[string]client.Conditions) *change.Cabling {
	p := w.View.Plan()
	var n client.Network
	for _, l := range w.links() {
		a, b := w.View.Port(l.A, l.APort), w.View.Port(l.B, l.BPort)
		n.Links = append(n.Links, &client.Link{
			A: p.Switch(l.A).Name, APort: l.APort, B: p.Switch(l.B).Name, BPort: l.BPort, Up: fact.Joined(&a, &b), Cost: a.Cost, PlanCost: a.PlanCost, Floor: l.Floor,
		})
	}
	var written []plan.Service
	for s := range w.View.Services() {
		if s.Name = "a/" + s.Name; s.Owner != 0 {
			written = append(written, s)
		}
	}
	return change.CablingOf(p, n, conditions, client.AsOf{Time: time.UnixMicro(w.View.Time())}, written...)
}

// hinder gives one switch a fault, or none has any. It returns the conditions that a client would read.
func (w *world) hinder(n *netfile.Network) map[string]client.Conditions {
	conditions := map[string]client.Conditions{}
	for _, sw := range n.Switches {
		conditions[sw.Name] = client.Conditions{Forwards: true}
	}
	l := pick(w.rng, n.Links...)
	fault := pick(w.rng, client.Fault{}, client.Fault{}, client.Fault{Kind: "gate_shut", Port: l.APort}, client.Fault{Kind: "no_room", Port: l.APort})
	if kind, is := map[string]segment.ConditionKind{"gate_shut": segment.GateShut, "no_room": segment.NoRoom}[fault.Kind]; is {
		w.device(l.A).faults[segment.Condition{Kind: kind, Port: fault.Port}] = true
		conditions[l.A] = client.Conditions{Forwards: true, Faults: []client.Fault{fault}}
	}
	return conditions
}

func (w *world) proposeAtRandom(n *netfile.Network) (*change.Proposal, error) {
	base, now := w.View.Plan(), time.UnixMicro(w.View.Time())
	d, l, sw := change.NewDraft(base), pick(w.rng, n.Links...), pick(w.rng, n.Switches...)
	switch w.rng.IntN(8) {
	case 0:
		return change.Drain(base, now, l.Ends()[0], time.Hour, "")
	case 1:
		return change.Drain(base, now, netfile.Port{Switch: sw.Name}, time.Hour, "")
	case 2:
		d.Unwire(l.Ends()[0])
	case 3:
		l.Ducts = "d1"
		d.Wire(l)
	case 4:
		d.Wire(netfile.Link{A: l.A, APort: "host", B: l.B, BPort: "host", Cost: 1})
	case 5:
		d.Revoke(sw.Name)
	case 6:
		d.SetSwitch(netfile.Switch{Name: sw.Name, Region: "b", Role: netfile.Edge})
	case 7:
		d.SetPolicy(netfile.Policy{FromRegion: "a", ToRegion: "a", Via: netfile.Firewall})
	}
	return d.Finish("")
}

// foretell returns the services that the preview of a change names, or the guard of a drain.
func (w *world) foretell(p *change.Proposal) (names []string) {
	now := time.UnixMicro(w.View.Time())
	if !p.Change.OnCall {
		return must(change.EffectOf(p, now)).Stopped
	}
	objection, _ := errors.AsType[change.Objection](change.CheckDrain(p, now, byRoutes))
	for _, harm := range objection.Harms {
		var name string
		if _, err := fmt.Sscanf(harm, "stopped: %s", &name); err == nil {
			names = append(names, name)
		}
	}
	return names
}

// carries reports whether a service's packets arrive, and by no revoked switch or link that loses headers.
func (w *world) carries(s plan.Service) bool {
	loses := func(sw *device, port string) bool {
		return sw.faults[segment.Condition{Kind: segment.GateShut, Port: port}] || sw.faults[segment.Condition{Kind: segment.NoRoom, Port: port}]
	}
	trip := w.plane().send(probeOf(s))
	return trip.out != nil && !w.View.Plan().Switch(s.From).Revoked && !slices.ContainsFunc(trip.links, func(l plan.Link) bool {
		return loses(w.devices[l.A], l.APort) || loses(w.devices[l.B], l.BPort) || w.View.Plan().Switch(l.A).Revoked || w.View.Plan().Switch(l.B).Revoked
	})
}

func TestAPreviewNamesEveryServiceThatTheControllersThenStop(t *testing.T) {
	t.Parallel()
	stops := 0
	for seed := *firstSeed; seed < *firstSeed+8**numSeeds; seed++ {
		n := randomNetwork(rand.New(rand.NewPCG(seed, 47)))
		w := newWorld(t, n, seed)
		w.orderEveryKind(n)
		conditions := w.hinder(n)
		w.settle()
		for range w.rng.IntN(3) {
			w.cut[wireOf(pick(w.rng, w.links()...))] = true
		}
		w.settle()
		carried := slices.DeleteFunc(slices.Collect(w.View.Services()), func(s plan.Service) bool { return !w.carries(s) })
		p, err := w.proposeAtRandom(n)
		if errors.Is(err, change.ErrEmpty) {
			continue
		}
		must(p, err).Cabling = w.cabling(conditions)
		named, wired := w.foretell(p), w.links()
		w.edit(must(p.Change.Edit()))
		for _, l := range w.links() { // A new link has no cable yet.
			w.cut[wireOf(l)] = w.cut[wireOf(l)] || !slices.Contains(wired, l)
		}
		for _, d := range w.devices {
			d.dead = p.Next.Switch(d.id).Revoked
		}
		w.settle()
		for _, s := range carried {
			// Either half of a pair may be the one that stops, and a path within a drained switch stays.
			sure := s.DiverseFrom() == "" && s.From != s.To
			// A pair that had one path, and still has one, may have changed which half takes it.
			partner, paired := w.View.Partner(s)
			swapped := paired && !slices.Contains(carried, partner) && w.carries(partner)
			stopped, told := !w.carries(s) && !swapped, slices.Contains(named, "a/"+s.Name)
			if stopped != told && (stopped || sure) {
				t.Errorf("seed %d: after %v, %s stops: %v; the preview named %v", seed, change.Describe(p), s.Name, stopped, named)
			}
			if stopped {
				stops++
			}
		}
	}
	if t.Logf("%d services stopped", stops); stops == 0 {
		t.Error("the changes did no harm")
	}
}

// The operators' flows may bring packets from a to m, on their way to the firewall, and hand them over there.
func TestAHandOverIsLostWithTheChangeThatForbidsItAndThePreviewSaysSo(t *testing.T) {
	t.Parallel()
	leave := []*pb.PlanSite{{}, {Switch: "m", Port: segment.HandOver}}
	policy := func(from string, via netfile.Role) func(*change.Draft) {
		return func(d *change.Draft) { d.SetPolicy(netfile.Policy{FromRegion: from, ToRegion: "south", Via: via}) }
	}
	firewalled := func(regions ...string) (policies []netfile.Policy) {
		for _, from := range regions {
			policies = append(policies, netfile.Policy{FromRegion: from, ToRegion: "south", Via: netfile.Firewall})
		}
		return policies
	}
	for name, c := range map[string]struct {
		policies []netfile.Policy
		sites    []*pb.PlanSite
		forbid   func(*change.Draft)
	}{
		"a new policy":     {nil, nil, policy("north", netfile.Firewall)},
		"a longer policy":  {firewalled("north", "middle"), nil, policy("north", "firewall;core")},
		"another own one":  {firewalled("north", "middle"), nil, policy("middle", netfile.Core)},
		"a narrower grant": {firewalled("north"), leave, func(d *change.Draft) { d.Grant(&pb.PlanGrant{Name: "a", Sites: leave[:1]}) }},
	} {
		for _, hears := range []string{"m", "z"} {
			n := network("a-m m-f f-z m-z")
			n.Switches[1].Region, n.Policies = "middle", c.policies
			w := newWorld(t, n, 1)
			app := w.Grant(&pb.PlanGrant{Name: "a", Sites: c.sites})
			w.commit(time.Millisecond, app.Sign(viewtest.Put("short", "11.0.0.0/8", "m", "z")))
			w.settle()
			s, _ := w.View.Service(app.ID, "short")
			if !w.carries(s) {
				t.Fatalf("%s: it is not laid", name)
			}
			d := change.NewDraft(w.View.Plan())
			c.forbid(d)
			p := must(d.Finish(""))
			p.Cabling = w.cabling(nil)
			if named := w.foretell(p); !p.BearsOnRoutes() || !slices.Equal(named, []string{"a/short"}) {
				t.Errorf("%s: the preview named %v", name, named)
			}
			w.edit(must(p.Change.Edit()))
			for _, d := range w.devices {
				d.deaf = d.id != w.id(hears)
			}
			if w.tick(); w.carries(s) {
				t.Errorf("%s: it still carries, though %s listens", name, hears)
			}
		}
	}
}

func byRoutes() (change.Crossers, error) { return nil, nil }

func (w *world) outlastOverbooking() {
	for range 2 {
		w.settle()
		w.report(time.Minute, 1)
	}
	w.settle()
}
