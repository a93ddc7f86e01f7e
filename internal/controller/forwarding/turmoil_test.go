package forwarding_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/forwarding"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Links, ducts, drains, roles and services change, switches stall and lose their tables, and the cluster is recovered, all
// at once. The status must never claim more than the reported flows do. Afterwards all must be protected, and nothing left over.
func TestTurmoilLeavesTheStatusTrueAndNothingUndone(t *testing.T) {
	t.Parallel()
	eachSeed(t, 8, func(w *world, rng *rand.Rand) {
		w.failOver().run(rng.IntN(20))
		backup, wakes := w.View, make([]int, len(w.S))
		var skipper, reader forwarding.Deriver
		for round := range 800 {
			switch sw := rng.IntN(len(w.S)); {
			case w.devices[sw].restored && rng.IntN(4) == 0:
				w.comeBack(sw)
			case slices.ContainsFunc(w.devices, func(d *device) bool { return d.restored }):
			case rng.IntN(400) == 0 && backup.Plan().Hash() == w.View.Plan().Hash():
				w.restore(backup)
			case rng.IntN(30) == 0:
				backup = w.View
			case rng.IntN(40) == 0:
				wakes[sw] = round + rng.IntN(300)
			case rng.IntN(8) == 0:
				w.upset(rng)
			}
			w.checkPure(w.decide())
			if rng.IntN(20) == 0 {
				w.checkPure(skipper.Derive(w.round, w.routers.At(w.View)))
			}
			if rng.IntN(4) == 0 {
				w.checkStatuses(&reader)
			}
			for sw, d := range w.devices {
				if round < wakes[sw] || d.restored || rng.IntN(3) == 0 {
					continue
				}
				for ; len(d.inbox) > 0; d.inbox = d.inbox[1:] {
					d.install(d.inbox[0])
				}
				w.report(sw)
			}
			w.forbid(trace.Loop)
		}
		w.calm()
		w.checkSettled()
		w.checkStatuses(&reader)
		w.checkAllProtected()
	})
}

func (w *world) comeBack(sw int) {
	name := w.View.Plan().Switch(ident.Switch(sw)).Name
	w.devices[sw].inbox, w.devices[sw].unreported = nil, nil
	w.bootAgain(name)
	w.survey(name)
}

func (w *world) upset(rng *rand.Rand) {
	p := w.View.Plan()
	sw, link := rng.IntN(len(w.S)), rng.Uint32N(uint32(p.NumLinks()))
	l := p.Link(link)
	port := &pb.PlanPort{Switch: uint32(l.A), Port: l.APort}
	switch rng.IntN(24) {
	case 0, 1, 2, 3:
		w.cut(link)
	case 4:
		w.wipe(sw)
		w.devices[sw].force(&pb.RuleChange{Set: []*pb.Flow{rule.BypassEnd(), rule.BypassStray()}})
	case 5:
		again := &pb.PlanLink{A: uint32(l.A), APort: l.APort, B: uint32(l.B), BPort: l.BPort, Floor: 1 + rng.Uint32N(4), Ducts: fmt.Sprint("d", rng.IntN(3))}
		w.Commit(w.Change(&pb.PlanEdit{Unwire: []*pb.PlanPort{port}, Wire: []*pb.PlanLink{again}}))
	case 6:
		if rng.IntN(3) == 0 {
			port.Port = ""
		}
		w.Commit(w.Change(&pb.PlanEdit{Drains: []*pb.PlanDrain{{Target: port, Until: w.View.Time() + 1e6 + rng.Int64N(8e6), Reason: "work"}}}))
	case 7:
		w.recast(rng)
	case 8:
		s := p.Services()[rng.IntN(len(p.Services()))]
		w.Commit(w.Change(&pb.PlanEdit{Services: []*pb.PlanService{w.service(s.Name, s.Prefix, p.Switch(s.From).Name, p.Switch(ident.Switch(sw)).Name)}}))
	case 9:
		w.Pass(time.Duration(rng.IntN(20_000)) * time.Millisecond)
	default:
		w.raise(link, rng.Uint32N(8))
	}
}

// calm ends all faults, and lets all that lingers run out.
func (w *world) calm() {
	for sw, d := range w.devices {
		if d.restored {
			w.comeBack(sw)
		}
	}
	for link := range uint32(w.View.Plan().NumLinks()) {
		w.raise(link, 0)
	}
	for range 3 {
		w.step()
		w.outlastFlaps()
		w.settle()
	}
}

// reported returns the view's flow in the place of another, or nil.
func (w *world) reported(sw ident.Switch, like *pb.Flow) *pb.Flow {
	key := fact.AppendFlowKey(nil, sw, like)
	value, has := w.View.Tree().Get(key)
	if !has {
		return nil
	}
	f, _, _ := fact.DecodeDatedFlow(key, value)
	return f
}

const noLink = ^uint32(0)

// cross returns where a port leads, if its link is up and is not the failed one.
func (w *world) cross(sw ident.Switch, port string, failed uint32) (ident.Switch, bool) {
	link, planned := w.View.Plan().LinkAt(sw, port)
	if !planned || link == failed {
		return 0, false
	}
	l := w.View.Plan().Link(link).From(sw)
	near, far := w.View.Port(sw, port), w.View.Port(l.Peer, l.PeerPort)
	return l.Peer, fact.Joined(&near, &far)
}

// tunnel follows a port's protection, and returns where its packets come out.
func (w *world) tunnel(sw ident.Switch, port string, failed uint32, visit func(ident.Switch, rule.Ring)) (ident.Switch, bool) {
	protection, _ := rule.ParseProtection(w.reported(sw, rule.Protection{Port: port}.Flow()))
	at, ok := w.cross(sw, protection.Via, failed)
	for hops := protection.Hops; ok && hops > 1; hops-- {
		visit(at, protection.Ring)
		transit, _ := rule.ParseTransit(w.reported(at, rule.Transit{Ring: protection.Ring}.Flow()))
		at, ok = w.cross(at, transit.Port, failed)
	}
	return at, ok
}

// survives reports whether the reported flows deliver a service lawfully if one more link fails.
func (w *world) survives(s plan.Service, failed uint32) bool {
	at, match, lawful := s.From, rule.Match{Prefix: s.Prefix}, !slices.ContainsFunc(w.View.Plan().Policies(), func(x plan.Policy) bool {
		return x.FromRegion == w.View.Plan().Switch(s.From).Region && x.ToRegion == w.View.Plan().Switch(s.To).Region
	})
	for {
		flow := w.reported(at, rule.Rule{Match: match}.Flow())
		if flow == nil {
			return false
		}
		r, _ := rule.Parse(flow)
		switch match = (rule.Match{Label: r.Next}); {
		case r.Deliver:
			return at == s.To && lawful
		case r.Filter:
			lawful = lawful || w.View.Plan().Switch(at).Role == netfile.Firewall
			continue
		}
		next, ok := w.cross(at, r.Port, failed)
		if !ok {
			next, ok = w.tunnel(at, r.Port, failed, func(ident.Switch, rule.Ring) {})
		}
		if at = next; !ok {
			return false
		}
	}
}

func (w *world) checkStatuses(reader *forwarding.Deriver) {
	lesser := map[string]forwarding.Status{}
	reader.Statuses(w.View, func(s *forwarding.Status) { lesser[s.Service.Name] = *s })
	for _, s := range w.View.Plan().Services() {
		status, unprotected := lesser[s.Name]
		if (!unprotected || status.State == forwarding.Carrying) && !w.survives(s, noLink) {
			w.t.Fatalf("%s does not arrive, and its status is %+v", s.Name, status)
		}
		for link := range uint32(w.View.Plan().NumLinks()) {
			if !unprotected && !w.survives(s, link) {
				w.t.Fatalf("%s counts as protected, and would not survive a cut of %+v", s.Name, w.View.Plan().Link(link))
			}
		}
	}
}

// checkAllProtected also checks that no switch holds a part of a bypass that nothing needs.
func (w *world) checkAllProtected() {
	w.t.Helper()
	w.deriver.Statuses(w.View, func(s *forwarding.Status) {
		if s.State == forwarding.Carrying && s.Why != forwarding.Spur {
			w.t.Errorf("%s stays unprotected: %+v", s.Service.Name, *s)
		}
	})
	needed := map[string]bool{}
	for sw, d := range w.devices {
		for _, f := range d.flows {
			if r, ok := rule.Parse(f); ok && r.Port != "" {
				needed[fmt.Sprint(sw, " ", r.Port)] = true
				w.tunnel(ident.Switch(sw), r.Port, noLink, func(at ident.Switch, ring rule.Ring) { needed[fmt.Sprint(int(at), ring)] = true })
			}
		}
	}
	for sw, d := range w.devices {
		for _, f := range d.flows {
			if f.Cookie&rule.CookieMask == rule.BypassCookie && !needed[fmt.Sprint(sw, " ", f.Match.InPort)] && !needed[fmt.Sprint(sw, f.Match.Label)] {
				w.t.Fatalf("switch %d keeps %v", sw, f)
			}
		}
	}
}

// One switch reports flows that it lacks, under the labels of real rings, and acknowledges times to come.
func TestFalseBypassesEndWithTheirSwitchsRevocation(t *testing.T) {
	t.Parallel()
	eachSeed(t, 4, func(w *world, rng *rand.Rand) {
		w.failOver().settle()
		// The router still has a route from a revoked switch to itself, which nobody can lay.
		thief := slices.DeleteFunc(rng.Perm(len(w.S)), func(sw int) bool {
			return slices.ContainsFunc(w.View.Plan().Services(), func(s plan.Service) bool { return int(s.From) == sw && s.To == s.From })
		})[0]
		rings, links := []rule.Ring{rule.MaxRing}, w.View.Plan().LinksOf(ident.Switch(thief))
		for _, d := range w.devices {
			for _, f := range d.flows {
				if transit, ok := rule.ParseTransit(f); ok {
					rings = append(rings, transit.Ring)
				}
			}
		}
		slices.Sort(rings)
		port := func() string { return w.View.Plan().Link(links[rng.IntN(len(links))]).From(ident.Switch(thief)).Port }
		for range 200 {
			ring := rings[rng.IntN(len(rings))]
			w.Commit(w.S[thief].Report(
				viewtest.Set(rule.Transit{Ring: ring, Port: port(), Head: ident.Switch(rng.Uint32() >> rng.IntN(32))}.Flow()),
				viewtest.Set(rule.Protection{Port: port(), Via: port(), Ring: ring, Hops: uint8(rng.IntN(256))}.Flow()),
				&pb.Observation{Kind: &pb.Observation_Acknowledged{Acknowledged: w.View.Time() + rng.Int64N(2)<<40}},
			))
			w.checkPure(w.decide())
			w.deliver()
			w.forbid(trace.Loop, trace.Bypass, trace.BlackHole)
		}
		w.Revoke(w.S[thief])
		w.devices[thief] = &device{deaf: true}
		w.run(1200)
		w.checkSettled()
		w.checkPure(w.decide())
	})
}
