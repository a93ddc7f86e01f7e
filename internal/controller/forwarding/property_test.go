package forwarding_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/cli/trace"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func eachSeed(t *testing.T, seeds uint64, test func(*world, *rand.Rand)) {
	for seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 1))
			test(newWorld(t, randomNetwork(rng)), rng)
		})
	}
}

// The switches here are worse than agents: they install any change that was ever sent to them, in any
// order and again and again, report late, and lose their tables.
func TestNoOrderOfChangesLoopsOrBypasses(t *testing.T) {
	eachSeed(t, 40, func(w *world, rng *rand.Rand) {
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
				d.install(d.inbox[len(d.inbox)-1-age])
				w.forbid(trace.Loop, trace.Bypass)
			}
		}
		w.settle()
		w.checkSettled()
	})
}

// Links fail and change cost in the view but go on carrying packets, as drained ones do. Each switch
// installs in order, up to some rounds late, and may skip a change.
func TestMovingAPathLosesNoPacket(t *testing.T) {
	eachSeed(t, 30, func(w *world, rng *rand.Rand) {
		w.run(3)
		changes, down := 0, uint32(0)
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
		if changes == 0 {
			w.t.Error("no path moved")
		}
	})
}

// The policies come while paths are moving, and some switches never hear of them.
func TestNewPoliciesHoldWhileAnySwitchOfAPathListens(t *testing.T) {
	for seed := range uint64(40) {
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
