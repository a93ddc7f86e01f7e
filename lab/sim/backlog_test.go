package sim

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/lab/kit/known"
)

// With cores to spare, only the protocol's own waits remain.
func TestNoChangeWaitsOutABackOffAfterAnOutage(t *testing.T) {
	t.Parallel()
	seeds := []uint64{7, 10, 13} // In these, a switch that had waited for under 3 s sat out its timer.
	for seed := range *deliverySeeds {
		seeds = append(seeds, seed+1)
	}
	for _, seed := range seeds {
		for _, crash := range []bool{true, false} {
			s := deploy(t, seed, Reference, 100)
			if crash {
				each(s.Nodes, (*Node).Kill)
			} else {
				s.Network.Isolate(s.Nodes[:3]...)
			}
			stop := s.Load(50)
			s.run(8 * time.Second)
			stop()
			s.Network.Heal()
			revive(s.Nodes)
			s.await("five are connected", 2*time.Second, func() bool { return len(where(s.Nodes, (*Node).Fresh)) >= 5 })
			s.converge(promise)
		}
	}
}

// A fortieth of the reference storm meets slow cores.
func TestTheBacklogOfAnOutageIsSavedWithinThePromise(t *testing.T) {
	t.Parallel()
	s := deploy(t, 1, Reference, 300)
	each(s.Nodes, (*Node).Kill)
	for range 1250 {
		s.After(s.Within(10*time.Second), func() { pick(s.World, s.Switches).Report() })
	}
	s.run(10 * time.Second)
	for _, n := range s.Nodes {
		n.CPU, n.EntryTime = &CPU{MessageTime: 200 * time.Microsecond}, 600*time.Microsecond
	}
	revive(s.Nodes)
	s.await("five are connected", 2*time.Second, func() bool { return len(where(s.Nodes, (*Node).Fresh)) >= 5 })
	back := s.Now()
	s.converge(10 * time.Second)
	known.Bug(t, "backlog-after-outage", "the last change's wait for five connected controllers, beyond the promise", s.Now()-back-promise, time.Second)
}

func TestALeaderPilesUpNoBlocksWhileItHasNoQuorum(t *testing.T) {
	t.Parallel()
	for name, outage := range map[string]func(s scene, three []*Node){
		"three are dead": func(s scene, three []*Node) {
			each(three, (*Node).Kill)
			s.run(20 * time.Second)
			three[0].Start()
		},
		"one of them runs, and waits to be vouched for": func(s scene, three []*Node) {
			each(three, (*Node).CutPower)
			three[0].Start()
			s.run(20 * time.Second)
			three[0].Vouch()
		},
	} {
		s := stage(t, Config{Seed: 1}).boot()
		before := s.Oracle.Top.Header.Height
		outage(s, where(s.Nodes, func(n *Node) bool { return n != s.Leader() })[3:])
		s.await("five are fresh", 10*time.Second, func() bool { return len(where(s.Nodes, (*Node).Fresh)) == 5 })
		s.save(10 * time.Second)
		if blocks := s.Oracle.Top.Header.Height - before; blocks > 40 {
			t.Errorf("%s: the first reports after the outage came after %d blocks", name, blocks)
		}
	}
}

// A quarter of the reference storm is crowd enough for stale controllers to ask for quiet.
func TestAQuietCrowdsBacklogIsSavedWithinThePromiseAfterALongOutage(t *testing.T) {
	t.Parallel()
	const switches = 3000
	s := stage(t, Config{Seed: 1, Switches: switches, Agents: true})
	s.run(3 * time.Second)
	s.await("the agents settle", 10*time.Second, s.settled)
	stop := s.Load(switches * 5 / 16) // A third are links, with two updates each.
	s.run(time.Second)
	each(s.Nodes[4:], (*Node).Kill)
	s.run(12 * time.Second)
	revive(s.Nodes)
	back := s.Now()
	s.run(promise)
	stop()
	waiting := 0
	for _, sw := range s.Switches {
		for _, at := range sw.changed {
			if at < back {
				waiting++
			}
		}
	}
	if waiting > 0 {
		t.Errorf("%d changes from the outage still wait", waiting)
	}
}
