package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// Pair after pair fails, so each failover meets what the switches have made of the last.
func TestNoChangeStallsWhileFiveAreConnected(t *testing.T) {
	t.Parallel()
	for seed := range *deliverySeeds {
		t.Run(fmt.Sprint(seed+1), func(t *testing.T) {
			t.Parallel()
			s := deploy(t, seed+1, Reference, []int{20, 200}[seed%2])
			stop := s.Load(400)
			for range 6 {
				pair := s.nodes(s.Rand.Perm(7)[:2])
				pair[0].Pause()
				pick(s.World, []func(...*Node){s.Network.Unplug, s.Network.Isolate})(pair[1])
				s.run(time.Second + s.Within(3*time.Second))
				pair[0].Resume()
				s.Network.Heal()
				s.await("all are back", 2*time.Second, func() bool { return len(where(s.Nodes, (*Node).Fresh)) == 7 })
				s.run(s.Within(promise))
			}
			stop()
			s.converge(10 * time.Second)
			if worst := slices.Max(s.Waits); worst > promise {
				t.Errorf("a change waited for %v, and the p99 is %v", worst, p99Of(s.Waits))
			}
		})
	}
}

// Slow cores have all controllers ask for quiet. The cores then recover, and two carriers fail while the switches still keep it.
func TestCarriersThatFailAfterAnOverloadHoldNoChange(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*Node){
		"crash": (*Node).CutPower,
		"lie": func(n *Node) {
			n.Faulty, n.Doorman = true, doorman{hears: dropsReports.hears, tells: func(m *pb.HomeMessage) { m.RetryAfterMs = 3000 }}
		},
	} {
		for seed := range *deliverySeeds {
			t.Run(fmt.Sprint(name, "/", seed+1), func(t *testing.T) {
				t.Parallel()
				s := deploy(t, seed+1, Reference, 400)
				each(s.Nodes, func(n *Node) { n.CPU, n.EntryTime = &CPU{MessageTime: 400 * time.Microsecond}, 1200*time.Microsecond })
				for _, sw := range s.Switches {
					sw.ReportFlows(0, 1)
					s.After(s.Within(promise), func() { sw.ReportFlows(2, 1) })
				}
				s.converge(10 * time.Second)
				each(s.Nodes, func(n *Node) { n.CPU, n.EntryTime = nil, 0 })
				s.await("all have caught up", 5*time.Second, func() bool { return len(where(s.Nodes, (*Node).Fresh)) == 7 })
				s.run(promise / 2)
				each(s.nodes([]int{1, 3}), fail)
				s.Waits = nil
				for _, sw := range s.Switches {
					sw.ReportFlows(1, 1)
				}
				if s.converge(10 * time.Second); slices.Max(s.Waits) > promise {
					t.Errorf("a change waited for %v", slices.Max(s.Waits))
				}
			})
		}
	}
}
