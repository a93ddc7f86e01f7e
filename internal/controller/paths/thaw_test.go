package paths_test

import (
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/paths"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/lab/workload/gen"
)

var numSwitches = flag.Int("paths.switches", 36_000, "the switches of BenchmarkThaw")

// standing counts the services that are down, that pay more than some costs, and that carry and are not protected.
func (s *storm) standing(least []uint64) (down, dear, exposed int, costs []uint64) {
	f := fabric.New(s.View)
	for i := range s.plan.Services() {
		service, cost := &s.plan.Services()[i], uint64(0)
		if c := f.Terms(service).Current(); c != nil {
			cost = f.Reach(c).Cost
		}
		switch f.Status(service).State {
		case fabric.Stopped:
			down++
		case fabric.Carrying:
			exposed++
		case fabric.Protected:
		}
		if costs = append(costs, cost); least != nil && cost > least[i] {
			dear++
		}
	}
	return down, dear, exposed, costs
}

// BenchmarkThaw plays a national storm on links that are up to 80% full, mends everything, and goes on with a normal day's 300 link
// updates a second. It logs what is left to do. Run it with -benchtime 1x -v, and -paths.services 60000.
func BenchmarkThaw(b *testing.B) {
	made := must(gen.Generate("national", *stormSeed, gen.Overrides{Switches: numSwitches, Services: numServices, Seconds: stormSeconds, Bandwidth: true}))
	for i := range made.Network.Links {
		made.Network.Links[i].Capacity += made.Network.Links[i].Capacity / 4
	}
	for b.Loop() {
		s, rng := newStorm(b, made.Network, 5000), rand.New(rand.NewPCG(*stormSeed, 0))
		s.every = 4
		s.rest("laying", 2*time.Minute)
		down, _, exposed, home := s.standing(nil)
		b.Logf("at first %d are down, and %d not protected", down, exposed)
		from := len(s.ticks)
		s.every = *everyTicks
		for left, now := made.Events, paths.Tick; len(left) > 0; now += paths.Tick {
			for ; len(left) > 0 && left[0].At < now; left = left[1:] {
				s.play(left[0])
			}
			s.tick()
		}
		s.account("the storm", from)
		for sw, dead := range s.dead {
			if dead {
				s.play(workload.Event{Kind: workload.SwitchUp, Switch: s.plan.Switch(s.S[sw].ID).Name})
			}
		}
		for id := range uint32(len(s.cut)) {
			if floor := s.plan.Link(id).Floor; s.cut[id] || s.costs[id] != floor {
				s.cut[id], s.costs[id] = false, floor
				s.tellLink(id)
			}
		}
		for since := 10; since <= 60; since += 10 {
			from = len(s.ticks)
			for range 10 * time.Second / paths.Tick {
				for range 300 * paths.Tick / time.Second {
					s.tellLink(rng.Uint32N(uint32(len(s.cut))))
				}
				s.tick()
			}
			s.account("  10 s more", from)
			down, away, exposed, _ := s.standing(home)
			b.Logf("after %d s: %d are down, %d on dearer paths and %d not protected; %d links are held down", since, down, away, exposed, len(s.View.Unsteady()))
		}
	}
}
