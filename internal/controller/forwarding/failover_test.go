package forwarding_test

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// The switches install any change that was ever sent to them, in any order and whatever it expects, report late, and lose
// their tables. After each change, every service's packets are followed under every set of failures at once.
func TestNoFailuresBypassesOrOldRulesLoopAPacketOrSpareItItsFirewall(t *testing.T) {
	t.Parallel()
	var tunnels atomic.Int64
	t.Cleanup(func() {
		if !t.Failed() && tunnels.Load() == 0 {
			t.Error("no packet took a bypass")
		}
	})
	eachSeedWithTenants(t, 40, 12, func(w *world, rng *rand.Rand) {
		failOver := &pb.RuleChange{Set: []*pb.Flow{rule.BypassEnd(), rule.BypassStray()}}
		for _, d := range w.devices {
			d.force(failOver)
		}
		w.run(rng.IntN(10))
		for range 1500 {
			sw, link := rng.IntN(len(w.S)), rng.Uint32N(uint32(w.View.Plan().NumLinks()))
			switch d, draw := w.devices[sw], rng.IntN(200); {
			case draw < 1:
				w.wipe(sw)
				d.force(failOver)
			case draw < 5:
				w.cut(link)
			case draw < 15:
				w.raise(link, rng.Uint32N(8))
			case draw < 45:
				w.Pass(time.Duration(rng.IntN(300)) * time.Millisecond)
				w.checkPure(w.decide())
			case draw < 120:
				w.report(sw)
			case len(d.inbox) > 0:
				sent := d.inbox[len(d.inbox)-1:]
				if draw < 140 {
					sent = d.inbox
				}
				d.force(sent[rng.IntN(len(sent))])
				for _, s := range w.View.Plan().Services() {
					x := explorer{w, s, map[packet]bool{}, &tunnels}
					x.follow(packet{sw: s.From, Match: rule.Match{Prefix: s.Prefix, From: rule.Attachment(s.In)}})
				}
			}
		}
	})
}

// packet is one as a switch looks it up among the services' rules.
type packet struct {
	sw ident.Switch
	rule.Match
	// passed counts the roles of its policy whose filters have had it, in their order.
	passed int
}

// explorer follows a service's packets on every way that they could take. It shares no code with package trace.
type explorer struct {
	*world
	service plan.Service
	// onWay has the look-ups so far, and is true for those on the way that is being followed.
	onWay   map[packet]bool
	tunnels *atomic.Int64
}

func (x explorer) flow(sw ident.Switch, like *pb.Flow) *pb.Flow {
	return x.devices[sw].flows[string(fact.AppendFlowKey(nil, 0, like))]
}

func (x explorer) follow(p packet) {
	again, seen := x.onWay[p]
	if again {
		x.t.Fatalf("%s loops at %+v", x.service.Name, p)
	}
	flow := x.flow(p.sw, rule.Rule{Match: p.Match}.Flow())
	if seen || flow == nil {
		return
	}
	r, _ := rule.Parse(flow)
	if p.Label != 0 && r.Next != 0 && r.Next.Rank() >= p.Label.Rank() {
		x.t.Fatalf("the rank does not fall at %+v", r)
	}
	roles, _ := x.routers.Graph(x.View.Plan()).Policy(uint32(x.service.From), uint32(x.service.To))
	switch x.onWay[p] = true; {
	case r.Deliver && (p.sw != x.service.To || p.passed < len(roles) || plan.Attachment(r.Exit().Attachment) != x.service.Out):
		x.t.Fatalf("%s is delivered as %+v", x.service.Name, p)
	case r.Filter:
		next := packet{p.sw, rule.Match{Label: r.Next}, p.passed}
		if p.passed < len(roles) && x.View.Plan().Switch(p.sw).Role == netfile.Roles[roles[p.passed]] {
			next.passed++
		}
		x.follow(next)
	case r.Next != 0:
		x.checkTunnel(p.sw, r.Port)
		for anywhere := range ident.Switch(len(x.devices)) { // Old rules under a ring's label could lead there.
			x.follow(packet{anywhere, rule.Match{Label: r.Next}, p.passed})
		}
	}
	x.onWay[p] = false
}

// checkTunnel checks that a port's bypass has only flows that count its hops and leave the service's label alone, and passes no switch twice.
func (x explorer) checkTunnel(head ident.Switch, port string) {
	flow := x.flow(head, rule.Protection{Port: port}.Flow())
	protection, ok := rule.ParseProtection(flow)
	passed, via := []ident.Switch{head}, protection.Via
	for flow != nil {
		at := passed[len(passed)-1]
		link, planned := x.View.Plan().LinkAt(at, via)
		if at = x.View.Plan().Link(link).From(at).Peer; !ok || !planned || slices.Contains(passed, at) {
			x.t.Fatalf("%+v leads by %v to %v", protection, passed, flow)
		}
		if passed = append(passed, at); len(passed) > int(protection.Hops) {
			x.tunnels.Add(1)
			return
		}
		var transit rule.Transit
		flow = x.flow(at, rule.Transit{Ring: protection.Ring}.Flow())
		transit, ok = rule.ParseTransit(flow)
		via = transit.Port
	}
}
