package forwarding_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/cli/change"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// orderAtRandom has an application put services with every kind of constraint. Some of the puts are refused.
func (w *world) orderAtRandom(rng *rand.Rand, net *netfile.Network) {
	a := w.Grant(&pb.PlanGrant{Name: "a"})
	anywhere := func() string { return net.Switches[rng.IntN(len(net.Switches))].Name }
	for n := range 12 {
		l, from, to := net.Links[rng.IntN(len(net.Links))], anywhere(), anywhere()
		c := []*pb.ServiceConstraints{
			nil, {AvoidSwitches: []string{anywhere()}}, {AvoidLinks: []string{l.A + ":" + l.APort}}, {AvoidDucts: []string{string(l.Ducts)}},
			{MaxCost: 4 + rng.Uint64N(8)}, {DiverseFrom: fmt.Sprint("twin", n)},
		}[n%6]
		puts := []*pb.Operation{putWith(fmt.Sprint(n), fmt.Sprintf("11.%d.0.0/16", n), from, to, c)}
		if c == nil {
			puts[0].Put.To.Port = "host"
		} else if c.DiverseFrom != "" {
			puts = append(puts, putWith(c.DiverseFrom, fmt.Sprintf("12.%d.0.0/16", n), from, to, &pb.ServiceConstraints{DiverseFrom: fmt.Sprint(n)}))
		}
		a.Write(puts...)
	}
}

func deskName(s plan.Service) string {
	if s.Owner == 0 {
		return s.Name
	}
	return "a/" + s.Name
}

// cabling is what the desk would read of the view, if the client finds those switches crowded.
func (w *world) cabling(crowded ...string) *change.Cabling {
	p := w.View.Plan()
	var network client.Network
	for id := range uint32(p.NumLinks()) {
		l := p.Link(id)
		a, b := w.View.Port(l.A, l.APort), w.View.Port(l.B, l.BPort)
		network.Links = append(network.Links, &client.Link{
			A: p.Switch(l.A).Name, APort: l.APort, B: p.Switch(l.B).Name, BPort: l.BPort, Up: fact.Joined(&a, &b), Cost: a.Cost, PlanCost: a.PlanCost,
		})
	}
	fences := client.Fences{Crowded: map[string]bool{}}
	for _, sw := range crowded {
		fences.Crowded[sw], network.Switches = true, append(network.Switches, &client.Switch{Name: sw})
	}
	var written []plan.Service
	for s := range w.View.Services() {
		if s.Name = deskName(s); s.Owner != 0 {
			written = append(written, s)
		}
	}
	return change.CablingOf(p, network, fences, client.AsOf{Time: time.UnixMicro(w.View.Time())}, written...)
}

func proposeAtRandom(rng *rand.Rand, net *netfile.Network, base *plan.Plan, now time.Time) (*change.Proposal, error) {
	d, l, sw := change.NewDraft(base), net.Links[rng.IntN(len(net.Links))], net.Switches[rng.IntN(len(net.Switches))]
	switch rng.IntN(8) {
	case 0:
		return change.Drain(base, now, l.Ends()[0], time.Hour, "")
	case 1:
		return change.Drain(base, now, netfile.Port{Switch: sw.Name}, time.Hour, "")
	case 2:
		d.Unwire(l.Ends()[0])
	case 3:
		l.Cost, l.Ducts = l.Cost+rng.Uint32N(2), net.Links[0].Ducts
		d.Wire(l)
	case 4:
		d.Wire(netfile.Link{A: l.A, APort: "host", B: l.B, BPort: "host", Cost: 1})
	case 5:
		d.Revoke(sw.Name)
	case 6:
		d.SetSwitch(netfile.Switch{Name: sw.Name, Region: "r1", Role: netfile.Edge})
	case 7:
		d.SetPolicy(netfile.Policy{FromRegion: "r0", ToRegion: "r0", Via: netfile.Firewall})
	}
	return d.Finish("")
}

// foretell returns the services that the preview of a change names, or the guard of a drain.
func foretell(p *change.Proposal, now time.Time) (names []string) {
	if !p.Change.OnCall {
		return must.Get(change.EffectOf(p, now)).Stopped
	}
	objection, _ := errors.AsType[change.Objection](change.CheckDrain(p, now))
	for _, harm := range objection.Harms {
		var name string
		if _, err := fmt.Sscanf(harm, "stopped: %s", &name); err == nil {
			names = append(names, name)
		}
	}
	return names
}

func TestTheDeskNamesEveryServiceThatTheControllersThenStop(t *testing.T) {
	t.Parallel()
	stops := 0
	for seed := range seeds(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			rng := rand.New(rand.NewPCG(seed, 47))
			net := randomNetwork(rng)
			for i := range net.Links {
				net.Links[i].Ducts = netfile.Ducts(fmt.Sprint(i - rng.IntN(4)/3*rng.IntN(i+1)))
			}
			w := newWorld(t, net)
			w.orderAtRandom(rng, net)
			w.run(8) // So that the cuts meet paths that are laid.
			for range rng.IntN(3) {
				w.cut(rng.Uint32N(uint32(len(net.Links))))
			}
			w.settle()
			carried := slices.DeleteFunc(slices.Collect(w.View.Services()), func(s plan.Service) bool { return !w.arrives(s) })
			now := time.UnixMicro(w.View.Time())
			p, err := proposeAtRandom(rng, net, w.View.Plan(), now)
			if errors.Is(err, change.ErrEmpty) {
				return
			}
			must.Pass(t, err)
			p.Cabling = w.cabling()
			named := foretell(p, now)
			w.Commit(w.Change(must.Get(p.Change.Edit())))
			for sw, d := range w.devices {
				d.deaf = p.Next.Switch(ident.Switch(sw)).Revoked
			}
			w.settle()
			for _, s := range carried {
				// Either half of a pair may be the one that stops, and a path within a drained switch stays.
				sure := s.DiverseFrom() == "" && s.From != s.To
				// A pair that had one path, and still has one, may have changed which half takes it.
				partner, paired := w.View.Partner(s)
				swapped := paired && !slices.Contains(carried, partner) && w.arrives(partner)
				stopped, told := !w.arrives(s) && !swapped, slices.Contains(named, deskName(s))
				if stopped != told && (stopped || sure) {
					t.Errorf("after %v, %s stops: %v; the desk named %v", change.Describe(p), deskName(s), stopped, named)
				}
				if stopped {
					stops++
				}
			}
		})
	}
	if t.Logf("%d services stopped", stops); stops == 0 {
		t.Error("the changes did no harm")
	}
}

func TestTheGuardOfADrainKnowsThatACrowdedSwitchGetsNoRules(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-e:1 w-m:1 m-e:1")
	w.settle()
	crowd := new(pb.RuleChange)
	for i := range uint32(9000) {
		crowd.Set = append(crowd.Set, &pb.Flow{Priority: rule.FencePriority, Cookie: rule.StampCookie, Match: &pb.Match{Other: fmt.Sprint(i)}})
	}
	w.write("m", crowd)
	now := time.UnixMicro(w.View.Time())
	p := must.Get(change.Drain(w.View.Plan(), now, netfile.Port{Switch: "w", Name: "e"}, time.Hour, ""))
	p.Cabling = w.cabling("m")
	named := foretell(p, now)
	w.Commit(w.Change(must.Get(p.Change.Edit())))
	if w.settle(); w.deriver.Summary().Down != 1 || len(named) != 1 {
		t.Errorf("%d services stop, and the guard named %v", w.deriver.Summary().Down, named)
	}
}

func TestThePreviewNamesAServiceThatANarrowerGrantStops(t *testing.T) {
	t.Parallel()
	w, put := inTransit(t), putWith("x", "11.0.0.0/8", "m", "e", nil)
	put.Put.From.Port = "w"
	w.Grant(&pb.PlanGrant{Name: "a", Sites: []*pb.PlanSite{{Switch: "e"}, {Switch: "m", Port: "w"}}}).Write(put)
	d := change.NewDraft(w.View.Plan())
	d.Grant(&pb.PlanGrant{Name: "a", Sites: []*pb.PlanSite{{Switch: "e"}, {Switch: "m"}}})
	p := must.Get(d.Finish(""))
	p.Cabling = w.cabling()
	if named := foretell(p, time.UnixMicro(w.View.Time())); !p.BearsOnRoutes() || !slices.Equal(named, []string{"a/x"}) {
		t.Errorf("the desk named %v", named)
	}
}
