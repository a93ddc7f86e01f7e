package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A switch with 750 links boots with no flows, and learns 1,300 in 1.5 s. The leader is as slow as it may be, and its successor mute.
func TestALargeSwitchRebootsWithinThePromise(t *testing.T) {
	t.Parallel()
	const edges, links = 150, 750
	for seed := range *deliverySeeds {
		network := viewtest.Ring(edges+1, 0)
		for i := range links {
			network.Links = append(network.Links, netfile.Link{A: "s0", APort: fmt.Sprint("e", i), B: fmt.Sprint("s", 1+i%edges), BPort: fmt.Sprint("w", i), Cost: viewtest.Floor})
		}
		s := stage(t, Config{Seed: seed + 1, Switches: edges + 1, Agents: true, Network: network})
		s.run(2 * time.Second)
		hub := s.Switches[0]
		hub.ReportFlows(0, 100)
		for _, p := range hub.ports {
			p.toggle()
		}
		s.converge(5 * time.Second)
		gang := NewGang(s.Nodes[:2]...)
		gang.Lie(s.Nodes[0], lieOf(workload.Creep))
		gang.Lie(s.Nodes[1], lieOf(workload.Mute))
		for i := range 600 {
			s.After(time.Duration(i)*5*ms, func() { pick(s.World, s.Switches[1:]).ReportFlows(0, 1) })
		}
		s.run(time.Second)
		s.Waits = nil
		queries := 0
		each(s.Nodes[2:], func(n *Node) { n.Doorman = doorman{hears: func(m *pb.SwitchMessage) { queries += len(m.Queries) }} })
		clear(hub.flows)
		for _, p := range hub.ports {
			p.Light, p.peer.Light = true, true
			p.peer.owner.agent.machine.SetPort(s.clock(), p.peer.Port, 0)
			s.After(0, p.peer.owner.agent.flush)
		}
		hub.startAgent()
		for _, p := range hub.ports {
			hub.agent.machine.SetPort(s.clock(), p.Port, hub.newTag())
		}
		for i := range uint32(1300) {
			s.After(time.Duration(i)*1500*ms/1300, func() { hub.ReportFlows(i, 1) })
		}
		s.run(1500 * ms)
		if s.converge(10 * time.Second); slices.Max(s.Waits) > promise || queries > links/10 { // Their answers would overflow its socket.
			t.Errorf("seed %d: a change waited for %v, and there were %d queries", seed+1, slices.Max(s.Waits), queries)
		}
	}
}

// The same switch ends 6,000 services, whose rules the view still has from before its reboot, and which are laid again once its links are up.
// The leader has had time to find its longest delay.
func TestAHubOfServicesRebootsWithinThePromise(t *testing.T) {
	t.Parallel()
	const edges, links, services = 30, 750, 6000
	usualRule := string(make([]byte, 62))
	network := viewtest.Ring(edges+1, 0)
	for i := range links {
		network.Links = append(network.Links, netfile.Link{A: "s0", APort: fmt.Sprint("e", i), B: fmt.Sprint("s", 1+i%edges), BPort: fmt.Sprint("w", i), Cost: viewtest.Floor})
	}
	for seed := range *deliverySeeds {
		s := stage(t, Config{Seed: seed + 1, Switches: edges + 1, Agents: true, Network: network})
		hub := s.Switches[0]
		layRules := func() {
			rules := flowReport(1<<20, services).Observations
			for i := range rules {
				rules[i] = viewtest.Set(evidence.EntryFlow(fmt.Sprint("rule", i), usualRule))
			}
			hub.agent.setFlows(rules...)
			delete(hub.changed, hub.tags) // No time is promised for them.
		}
		gang := NewGang(s.Nodes[:2]...)
		s.run(time.Second)
		layRules()
		for _, p := range hub.ports {
			p.toggle()
		}
		s.converge(5 * time.Second)
		s.run(10 * time.Second) // Its first boot's loans are paid back.
		gang.Lie(s.Nodes[0], lieOf(workload.Creep))
		gang.Lie(s.Nodes[1], lieOf(workload.Mute))
		for i := range 300 {
			s.After(time.Duration(i)*20*ms, func() { pick(s.World, s.Switches[1:]).ReportFlows(0, 1) })
		}
		s.run(4 * time.Second)
		s.Waits = nil
		hub.powerOn()
		hub.ReportFlows(2000, 100) // It has learnt these by the time that it has shaken hands.
		for i := range uint32(1300) {
			s.After(time.Duration(i)*1500*ms/1300, func() { hub.ReportFlows(i, 1) })
		}
		s.After(600*ms, layRules)
		s.run(1500 * ms)
		if s.converge(10 * time.Second); slices.Max(s.Waits) > promise {
			t.Errorf("seed %d: a change waited for %v", seed+1, slices.Max(s.Waits))
		}
	}
}

// powerOn starts a switch with no flows, and gives light to its links, each of which is timed.
func (s *Switch) powerOn() {
	w := s.world
	clear(s.flows)
	for _, p := range s.ports {
		p.Light, p.peer.Light = true, true
		p.peer.owner.agent.machine.SetPort(w.clock(), p.peer.Port, 0)
		w.After(0, p.peer.owner.agent.flush)
	}
	s.startAgent()
	for _, p := range s.ports {
		s.agent.machine.SetPort(w.clock(), p.Port, s.newTag())
	}
}
