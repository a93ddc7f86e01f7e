package bypass_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

var (
	firstSeed = flag.Uint64("seed", 0, "the seed of the first random world")
	seeds     = flag.Uint64("seeds", 48, "how many random worlds to try")
)

// randomNetwork is a ring with chords, some of them in ducts.
func randomNetwork(rng *rand.Rand) *netfile.Network {
	size := 4 + rng.IntN(5)
	n := viewtest.Ring(size, 1)
	for i := range 1 + rng.IntN(size) {
		a := rng.IntN(size)
		b := (a + 1 + rng.IntN(size-1)) % size
		n.Links = append(n.Links, netfile.Link{A: n.Switches[a].Name, APort: fmt.Sprint("a", i), B: n.Switches[b].Name, BPort: fmt.Sprint("b", i)})
	}
	for i := range n.Links {
		n.Links[i].Cost, n.Links[i].Ducts = 1+rng.Uint32N(4), []netfile.Ducts{"", "", "", "x", "y", "y;z"}[rng.IntN(6)]
	}
	return n
}

// upset makes one random thing happen.
func (w *world) upset(rng *rand.Rand) {
	ports := w.ports()
	p := ports[rng.IntN(len(ports))]
	d := &w.devices[p.sw]
	switch l := w.View.Plan().Link(w.link(p)); rng.IntN(16) {
	case 0, 1, 2:
		w.Commit(w.down(p))
	case 3, 4, 5, 6:
		for _, p := range ports {
			if !w.Forwards(p.sw, w.link(p)) && rng.IntN(2) == 0 {
				w.Commit(w.up(p))
			}
		}
	case 7, 8:
		w.carried[p] = !w.carried[p]
	case 9:
		w.drain(p)
	case 10:
		d.deaf = !d.deaf && rng.IntN(2) == 0
	case 11:
		w.storm = !w.storm
	case 12, 13:
		w.Pass(time.Duration(rng.IntN(40_000)) * time.Millisecond)
	case 14:
		wire := &pb.PlanLink{A: uint32(l.A), APort: l.APort + []string{"", "x"}[rng.IntN(2)], B: uint32(l.B), BPort: l.BPort, Floor: l.Floor, Ducts: "z"}
		w.Commit(w.Change(&pb.PlanEdit{Unwire: []*pb.PlanPort{{Switch: uint32(l.A), Port: l.APort}}, Wire: []*pb.PlanLink{wire}}))
	case 15: // Somebody takes a rule's actions away.
		keys := slices.Sorted(maps.Keys(d.flows))
		if f := d.flows[keys[rng.IntN(len(keys))]]; f.Priority == rule.BypassPriority {
			d.install(&pb.RuleChange{Set: []*pb.Flow{{Table: f.Table, Priority: f.Priority, Cookie: f.Cookie, Match: f.Match}}})
		}
	}
}

// canProtect reports whether the links that are up leave a way round a port's link that shares no risk with it.
func (w *world) canProtect(from port) bool {
	p := w.View.Plan()
	risk, reached := p.Risk(w.link(from)), []ident.Switch{from.sw}
	for i := 0; i < len(reached); i++ {
		for _, link := range p.LinksOf(reached[i]) {
			peer, other := p.Link(link).From(reached[i]).Peer, p.Risk(link)
			if w.Forwards(reached[i], link) && !risk.Shares(&other) && !slices.Contains(reached, peer) {
				reached = append(reached, peer)
			}
		}
	}
	return slices.Contains(reached, p.Link(w.link(from)).From(from.sw).Peer)
}

// installOne has a switch take one of its changes and lose those before it. No bypass that works may stop, unless its own
// protection is replaced by one that was whole when it was decided, or is removed.
func (w *world) installOne(sw ident.Switch, rng *rand.Rand) {
	d := &w.devices[sw]
	i := rng.IntN(min(len(d.inbox), 3))
	change := d.inbox[i]
	d.inbox = d.inbox[i+1:]
	whole := slices.DeleteFunc(w.ports(), func(p port) bool { return !w.whole(p) })
	d.install(change)
	for _, p := range whole {
		if w.devices[p.sw].flows[keyOf(rule.Protection{Port: p.name}.Flow())] != nil && !w.whole(p) {
			w.t.Fatalf("%v at switch %d broke the bypass of %v", change, sw, p)
		}
	}
}

// whole reports whether a protection lacks no rule, as far as it can be followed, whichever links are down.
func (w *world) whole(from port) bool {
	protection, ok := rule.ParseProtection(w.devices[from.sw].flows[keyOf(rule.Protection{Port: from.name}.Flow())])
	at := port{from.sw, protection.Via}
	for range int(protection.Hops) - 1 {
		link, planned := w.View.Plan().LinkAt(at.sw, at.name)
		if !planned {
			break
		}
		at.sw = w.View.Plan().Link(link).From(at.sw).Peer
		transit, _ := rule.ParseTransit(w.devices[at.sw].flows[keyOf(rule.Transit{Ring: protection.Ring}.Flow())])
		if at.name = transit.Port; transit.Ring == 0 {
			return false
		}
	}
	return ok
}

// Rounds are also compared with a new planner's.
func TestNoChangeBreaksABypassHoweverLateAndAllComeToRest(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 35))
			w := newWorld(t, randomNetwork(rng))
			for _, p := range w.ports() {
				w.carried[p] = rng.IntN(2) == 0
			}
			for range 500 {
				if rng.IntN(5) == 0 {
					w.upset(rng)
				}
				w.Pass(time.Duration(rng.IntN(200)) * time.Millisecond)
				w.decide()
				for sw := range w.devices {
					d := &w.devices[sw]
					d.stuck = d.stuck && rng.IntN(30) > 0 || rng.IntN(100) == 0
					for !d.stuck && len(d.inbox) > 0 && rng.IntN(3) > 0 {
						w.installOne(ident.Switch(sw), rng)
					}
					if !d.stuck && rng.IntN(2) == 0 {
						w.Commit(w.reportsOf(sw)...)
					}
				}
			}
			w.checkRest()
		})
	}
}

// checkRest lets a world come to rest. Each port must then have a bypass if it needs one and can, and no other rule may be left.
func (w *world) checkRest() {
	for sw := range w.devices {
		w.devices[sw].deaf, w.devices[sw].stuck = false, false
	}
	w.storm = false
	w.run(3 * tick)
	w.Pass(61 * time.Second)
	w.settle()
	protections, rings := 0, map[rule.Ring]bool{}
	for _, p := range w.ports() {
		hops, want := w.tunnel(p), w.carried[p] && w.canProtect(p)
		if want != (hops != nil) || want != w.planner.Protected(p.sw, w.link(p)) {
			if w.Forwards(p.sw, w.link(p)) || want {
				w.t.Fatalf("%v has the bypass %v; want one: %v", p, hops, want)
			}
		}
		protection, _ := rule.ParseProtection(w.devices[p.sw].flows[keyOf(rule.Protection{Port: p.name}.Flow())])
		if protection.Port != "" && w.carried[p] {
			protections++
			rings[protection.Ring] = true
		}
	}
	for _, d := range w.devices {
		for _, f := range d.flows {
			if t, _ := rule.ParseTransit(f); t.Ring != 0 && !rings[t.Ring] {
				w.t.Fatalf("%v is left over", f)
			}
		}
	}
	if has, _ := w.count(); has != protections {
		w.t.Fatalf("%d protections are left over", has-protections)
	}
}
