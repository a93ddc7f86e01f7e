package forwarding_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func eachSeed(t *testing.T, usual uint64, test func(*world, *rand.Rand)) {
	for seed := range seeds(usual) {
		withSeed(t, seed, test)
	}
}

func withSeed(t *testing.T, seed uint64, test func(*world, *rand.Rand)) {
	t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
		t.Parallel()
		rng := rand.New(rand.NewPCG(seed, 1))
		test(newWorld(t, randomNetwork(rng)), rng)
	})
}

// The switches here are worse than agents: they install any change that was ever sent to them, in any
// order and again and again, report late, and lose their tables.
func TestNoOrderOfChangesLoopsOrBypasses(t *testing.T) {
	t.Parallel()
	eachSeedWithTenants(t, 40, 30, func(w *world, rng *rand.Rand) {
		w.run(rng.IntN(5))
		for range 1500 {
			sw, link := rng.IntN(len(w.S)), rng.Uint32N(uint32(w.View.Plan().NumLinks()))
			switch d, draw := w.devices[sw], rng.IntN(200); {
			case draw < 1:
				w.wipe(sw)
			case draw < 4:
				w.cut(link)
			case draw < 12:
				w.raise(link, rng.Uint32N(8))
			case draw < 36:
				w.checkPure(w.decide())
			case draw < 110:
				w.report(sw)
			case len(d.inbox) > 0:
				age := 0
				if draw < 130 {
					age = rng.IntN(len(d.inbox))
				}
				d.force(d.inbox[len(d.inbox)-1-age])
				w.forbid(trace.Loop, trace.Bypass)
			}
		}
		w.outlastFlaps()
		w.settle()
		w.checkSettled()
	})
}

// Links fail and change cost in the view but go on carrying packets, as drained ones do. Each switch
// installs in order, up to some rounds late, and may skip a change.
func TestMovingAPathLosesNoPacket(t *testing.T) {
	t.Parallel()
	var steady atomic.Uint64
	const usual = 30
	eachSeedWithTenants(t, usual, 15, func(w *world, rng *rand.Rand) {
		w.run(3)
		changes, down, first := 0, uint32(0), w.routes()
		rerouted, longest := 0, 0 // These count the rounds on end in which some route is not the first one.
		for round := range 400 {
			// A ring with one link out stays whole.
			if link := rng.Uint32N(uint32(w.View.Plan().NumLinks())); round%32 == 0 {
				w.raise(down, 0)
				w.cut(link)
				down = link
			} else if link != down && rng.IntN(4) == 0 {
				w.raise(link, rng.Uint32N(12))
			}
			w.decide()
			if rerouted++; w.routes() == first {
				rerouted = 0
			}
			longest = max(longest, rerouted)
			for _, sw := range rng.Perm(len(w.S)) {
				if d := w.devices[sw]; len(d.inbox) > 0 && (rng.IntN(2) == 0 || (round+sw)%4 == 0) {
					for _, change := range d.inbox[rng.IntN(len(d.inbox)):] {
						d.install(change)
						w.forbid(trace.Loop, trace.Bypass, trace.BlackHole)
						changes++
					}
					d.inbox = nil
				}
				if rng.IntN(2) == 0 {
					w.report(sw)
				}
			}
		}
		// Now and then a network's services are all so short that no cut touches them, and no cost lasts until a review.
		if changes == 0 && (longest > 64 || steady.Add(1) > tries(usual)/1000) || changes > 0 && longest == 0 {
			w.t.Errorf("%d changes of rules, where a route differed for %d rounds", changes, longest)
		}
	})
}

// The same, but switches stand still for up to 16 s at a time, with their reports, and then take any part of what they were sent.
func TestNoStallOfASwitchLosesAPacket(t *testing.T) {
	t.Parallel()
	test := func(w *world, rng *rand.Rand) {
		w.run(3)
		down, wakes := uint32(0), make([]int, len(w.S))
		for round := range 1500 {
			if link := rng.Uint32N(uint32(w.View.Plan().NumLinks())); rng.IntN(100) == 0 {
				w.raise(down, 0)
				w.cut(link)
				down = link
			} else if link != down && rng.IntN(30) == 0 {
				w.raise(link, rng.Uint32N(12))
			}
			if changes := w.decide(); round%10 == 0 {
				w.checkPure(changes)
			}
			for _, sw := range rng.Perm(len(w.S)) {
				d := w.devices[sw]
				for ; len(d.inbox) > 0 && round >= wakes[sw]; d.inbox = d.inbox[1:] {
					if rng.IntN(8+len(d.inbox)) == 0 {
						wakes[sw] = round + 1 + rng.IntN(400)
						break
					}
					if rng.IntN(4) > 0 {
						d.install(d.inbox[0])
						w.forbid(trace.Loop, trace.Bypass, trace.BlackHole)
					}
				}
				if round >= wakes[sw] || rng.IntN(100) == 0 {
					w.report(sw)
				}
			}
		}
		w.raise(down, 0)
		w.step()
		w.outlastFlaps()
		w.settle()
		w.checkSettled()
	}
	eachSeedWithTenants(t, 30, 6, test)
	withSeed(t, 700147, test)
}

// routes describes the links of every service's route.
func (w *world) routes() (text string) {
	for _, s := range w.View.Plan().Services() {
		r, _ := w.routers.At(w.View).Route(uint32(s.From), uint32(s.To))
		text += fmt.Sprint(r.Links)
	}
	return text
}

// The policies come while paths are moving, and some switches never hear of them.
func TestNewPoliciesHoldWhileAnySwitchOfAPathListens(t *testing.T) {
	t.Parallel()
	for seed := range seeds(40) {
		rng := rand.New(rand.NewPCG(seed, 2))
		network := randomNetwork(rng)
		edit := new(pb.PlanEdit)
		for _, p := range network.Policies {
			edit.Policies = append(edit.Policies, &pb.PlanPolicy{FromRegion: p.FromRegion, ToRegion: p.ToRegion, ViaRole: "firewall"})
		}
		network.Policies = nil
		w := newWorld(t, network)
		for range rng.IntN(100) {
			w.raise(rng.Uint32N(uint32(w.View.Plan().NumLinks())), rng.Uint32N(8))
			w.step()
		}
		for _, d := range w.devices {
			d.deaf = rng.IntN(2) == 0
		}
		w.Commit(w.Change(edit))
		listens := func(sw string) bool { return !w.devices[w.id(sw)].deaf }
		for range 3 * 64 {
			w.step()
			for _, s := range w.View.Plan().Services() {
				if way, fault := w.send(s); fault == trace.Loop || fault == trace.Bypass && slices.ContainsFunc(way.Switches(), listens) {
					t.Fatalf("seed %d: %s: %s by %v", seed, s.Name, fault, way.Switches())
				}
			}
		}
		for _, d := range w.devices {
			d.deaf = false
		}
		w.settle()
		w.checkSettled()
	}
}

// Services move and policies come and go, while switches fall silent at any moment, even before they have
// reported their last change. Packets are sent in at every switch, since an old first rule may still take them.
func TestNoOldRuleEvadesAPolicyPastASwitchThatListens(t *testing.T) {
	t.Parallel()
	eachSeed(t, 40, func(w *world, rng *rand.Rand) {
		w.amidSilences(rng, func() {
			p := w.View.Plan()
			switch draw := rng.IntN(16); draw {
			case 0, 1:
				s := p.Services()[rng.IntN(2)]
				*[]*ident.Switch{&s.From, &s.To}[draw] = ident.Switch(rng.IntN(len(w.S)))
				w.Commit(w.Change(&pb.PlanEdit{Services: []*pb.PlanService{w.service(s.Name, s.Prefix, p.Switch(s.From).Name, p.Switch(s.To).Name)}}))
			case 2:
				policy := &pb.PlanPolicy{FromRegion: fmt.Sprint("r", rng.IntN(2)), ToRegion: fmt.Sprint("r", rng.IntN(2)), ViaRole: "firewall"}
				if slices.ContainsFunc(p.Policies(), func(x plan.Policy) bool { return x.FromRegion == policy.FromRegion && x.ToRegion == policy.ToRegion }) {
					policy.ViaRole = ""
				}
				w.Commit(w.Change(&pb.PlanEdit{Policies: []*pb.PlanPolicy{policy}}))
			case 3, 4:
				w.raise(rng.Uint32N(uint32(p.NumLinks())), rng.Uint32N(8))
			}
		}, func() { w.forbidBypassesPast((*device).listens) })
	})
}

func (d *device) listens() bool { return !d.deaf && d.heard }

// amidSilences plays rounds while switches fall silent and come back. It upsets the world before each, and checks it before the reports.
func (w *world) amidSilences(rng *rand.Rand, upset, check func()) {
	for range 400 {
		upset()
		changes := w.decide()
		w.checkPure(changes)
		for sw, d := range w.devices {
			if change := changes[ident.Switch(sw)]; change != nil && !d.deaf {
				d.install(change)
			}
			d.deaf = d.deaf != (rng.IntN(12) == 0)
		}
		check()
		for sw, d := range w.devices {
			if d.heard, d.inbox = !d.deaf, nil; d.heard {
				w.report(sw)
			}
		}
	}
	for _, d := range w.devices {
		d.deaf = false
	}
	w.step()
	w.settle()
	w.checkSettled()
}

// The cluster is recovered from a backup, which in half of the runs is older than some paths. The switches come back one by
// one, and survey some rounds after they boot. In half of the runs firewalls come and go meanwhile.
func TestARecoveryKeepsWhatWorksAndStopsWhatEvades(t *testing.T) {
	t.Parallel()
	eachSeedWithTenants(t, 120, 30, recovery(0))
}

func TestARecoveryThatLosesRolesStopsWhatEvades(t *testing.T) {
	t.Parallel()
	eachSeedWithTenants(t, 120, 30, recovery(3))
}

func recovery(lostRoles int) func(*world, *rand.Rand) {
	return func(w *world, rng *rand.Rand) {
		stale, replans := rng.IntN(2) == 0, rng.IntN(2) == 0
		w.settle()
		backup := w.View
		if stale {
			for range 6 {
				w.raise(rng.Uint32N(uint32(w.View.Plan().NumLinks())), rng.Uint32N(12))
			}
			w.settle()
		}
		for range lostRoles {
			w.recast(rng)
			w.settle()
		}
		w.checkSettled() // So a service that is down now has no lawful route.
		last, routeless := w.View.Plan(), map[string]bool{}
		for _, s := range last.Services() {
			_, fault := w.send(s)
			routeless[s.Name] = fault == trace.BlackHole
		}
		w.restore(backup)
		recast := false
		for _, id := range rng.Perm(len(w.S)) {
			name := backup.Plan().Switch(ident.Switch(id)).Name
			for _, next := range []func(string){w.bootAgain, w.survey} {
				if next(name); replans {
					w.recast(rng)
				}
				for id := range ident.Switch(len(w.S)) {
					recast = recast || w.View.Plan().Switch(id).Role != last.Switch(id).Role
				}
				for range 1 + rng.IntN(64) {
					w.step()
					w.checkRecovering(recast, routeless)
				}
				w.checkPure(w.decide())
			}
		}
		w.settle()
		w.checkSettled()
	}
}

// recast makes some switch a firewall, or if it is one, takes that role from it.
func (w *world) recast(rng *rand.Rand) {
	sw := w.View.Plan().Switch(ident.Switch(rng.IntN(len(w.S))))
	role := map[bool]string{true: "edge", false: "firewall"}[sw.Role == netfile.Firewall]
	w.Commit(w.Change(&pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{{Name: sw.Name, Region: sw.Region, Role: role}}}))
}

func (w *world) checkRecovering(recast bool, routeless map[string]bool) {
	p := w.View.Plan()
	for _, s := range p.Services() {
		way, fault := w.send(s)
		unheard := len(slices.DeleteFunc(way.Switches(), func(sw string) bool { return !w.devices[w.id(sw)].restored }))
		bound := slices.ContainsFunc(p.Policies(), func(x plan.Policy) bool {
			return x.FromRegion == p.Switch(s.From).Region && x.ToRegion == p.Switch(s.To).Region
		})
		switch {
		case fault == trace.Bypass && unheard == len(way.Switches()): // Nobody listens.
		case fault == trace.BlackHole && bound && (recast || routeless[s.Name]): // Its firewall may be one no more, or it had none.
		case fault == trace.Loop || fault == trace.Bypass || fault == trace.BlackHole:
			w.t.Fatalf("%s: %s by %v", s.Name, fault, way.Switches())
		}
	}
}

// forbidBypassesPast fails the test if a packet for a service's prefix loops, or evades its policy by way of such a switch.
func (w *world) forbidBypassesPast(such func(*device) bool) {
	p := w.View.Plan()
	judge := trace.NewJudge(p)
	for _, s := range p.Services() {
		for sw := range ident.Switch(len(w.S)) {
			packet := trace.Packet{End: trace.End{Switch: p.Switch(sw).Name}, Dst: s.Prefix.Addr()}
			way := trace.Follow(w, packet)[0]
			past := slices.ContainsFunc(way.Switches(), func(name string) bool { return such(w.devices[w.id(name)]) })
			if fault := judge.Fault(packet, way); fault == trace.Loop || fault == trace.Bypass && past {
				w.t.Fatalf("%s: %s by %v", s.Name, fault, way.Switches())
			}
		}
	}
}
