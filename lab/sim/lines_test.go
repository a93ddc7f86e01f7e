package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/proto/pb"
)

var (
	lineSeed  = flag.Uint64("line-seed", 1, "the first seed that TestALinkDownIsSavedWheneverSomeWayWorks plays")
	lineSeeds = flag.Uint64("line-seeds", 16, "how many it plays")
)

var feignsOverload = doorman{
	hears: func(m *pb.SwitchMessage) { m.Reports, m.Queries, m.Relayed = nil, nil, nil },
	tells: func(m *pb.HomeMessage) { m.RetryAfterMs, m.Credit = 6000, receipt.RestingCredit },
}

var dropsPolls = doorman{hears: func(m *pb.SwitchMessage) { m.Relayed = nil }}

// darken has only one end of a link lose its light, and returns how long the view takes to show that.
func (s scene) darken(p *port, despite string, limit time.Duration) time.Duration {
	s.t.Helper()
	sw, cutAt := p.owner, s.Now()
	p.Light = false
	sw.agent.machine.SetPort(s.clock(), p.Port, sw.newTag())
	sw.agent.flush()
	s.await("the link is down, with "+despite, limit, func() bool {
		said := s.Oracle.Top.View.Port(sw.ID, p.Name)
		return !said.SaysUp()
	})
	return s.Now() - cutAt
}

// spoil gives a switch a line with one or two faults, and names them. Its neighbours' lines stay sound.
func (s scene) spoil(sw *Switch) (names []string) {
	l := &Line{Unreachable: map[*Node]bool{}}
	s.Network.Access.Lines = map[*Switch]*Line{sw: l}
	for range 1 + s.Rand.IntN(2) {
		way := pick(s.World, []string{"up", "down"})
		d := map[string]*Direction{"up": &l.Up, "down": &l.Down}[way]
		fault := pick(s.World, []struct {
			name string
			play func()
		}{
			{"cut " + way, func() { d.Cut = true }},
			{"no datagrams " + way, func() { d.NoDatagrams = true }},
			{"small datagrams " + way, func() { d.Largest = 400 + s.Rand.IntN(900) }},
			{"a narrow line", func() { l.Up.Rate = 16_000 << s.Rand.IntN(4); l.Down.Rate = l.Up.Rate }},
			{"no homes", func() {
				for _, n := range sw.Homes() {
					l.Unreachable[n] = true
				}
			}},
			{"feigned overload", func() {
				for _, n := range sw.Homes()[:2] {
					n.Faulty, n.Doorman = true, feignsOverload
				}
				l.Unreachable[sw.Homes()[2]] = true
			}},
		})
		fault.play()
		names = append(names, fault.name)
	}
	if !l.Up.Cut && !l.Down.Cut && s.Rand.IntN(2) == 0 {
		names = append(names, "no relays")
		for _, n := range where(s.Nodes, func(n *Node) bool { return !n.Faulty }) {
			n.Doorman = dropsPolls
		}
	}
	return names
}

func TestALinkDownIsSavedWheneverSomeWayWorks(t *testing.T) {
	t.Parallel()
	seeds := []uint64{50391, 50831} // Liars kept these from a stream that worked.
	seeds = append(seeds, 940690)   // A restarted agent asked for its ports by datagrams, which it knew to fail.
	for i := range *lineSeeds {
		seeds = append(seeds, *lineSeed+i)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := deploy(t, seed, Reference, 6)
			sw := pick(s.World, s.Switches)
			sw.ReportFlows(0, 1+s.Rand.IntN(2)*5000)
			s.converge(5 * time.Second)
			s.Network.Access.FrameJitter = s.Within(4 * ms)
			faults := s.spoil(sw)
			switch s.run(s.Within(3 * time.Second)); s.Rand.IntN(3) {
			case 0:
				faults = append(faults, "a restart")
				sw.startAgent()
			case 1:
				faults = append(faults, "new flows")
				sw.ReportFlows(0, 100)
			}
			s.run(s.Within(time.Second))
			p := sw.ports[0]
			t.Logf("%d ms with %q", s.darken(p, fmt.Sprintf("%q", faults), 10*time.Second)/ms, faults)
			p.peer.Light = false
			p.peer.owner.agent.machine.SetPort(s.clock(), p.peer.Port, 0)
			p.peer.owner.agent.flush()
			s.converge(time.Minute)
		})
	}
}

func TestALinkDownIsSavedWhileATableCrossesANarrowLine(t *testing.T) {
	t.Parallel()
	for seed := range *deliverySeeds {
		for _, rate := range []int{16_000, 24_000} {
			for _, after := range []time.Duration{200 * ms, 3 * time.Second} {
				s := deploy(t, seed+1, Reference, 6)
				sw := s.Switches[0]
				s.Network.Access.Lines = map[*Switch]*Line{sw: {Up: Direction{Rate: rate}, Down: Direction{Rate: rate}}}
				for _, n := range s.Nodes {
					n.Doorman = dropsPolls
				}
				began := s.Now()
				sw.ReportFlows(0, 20_000)
				s.run(after)
				down := s.darken(sw.ports[0], "a table", 10*time.Second)
				s.await("the table is saved", time.Minute, func() bool { return s.Oracle.Top.View.Stream(sw.ID).Flows == 20_000 })
				t.Logf("%d bytes a second, cut after %v: the link took %v, and the table %v", rate, after, down, s.Now()-began)
			}
		}
	}
}

func TestALinkDownIsSavedBehindATableThatNoStreamCarries(t *testing.T) {
	t.Parallel()
	for seed := range *deliverySeeds {
		for _, flows := range []int{2000, 20_000} {
			for _, after := range []time.Duration{200 * ms, time.Second, 5 * time.Second} {
				s := deploy(t, seed+1, Reference, 6)
				sw := s.Switches[0]
				s.Network.Access.Lines = map[*Switch]*Line{sw: {NoStreams: true}}
				sw.ReportFlows(0, flows)
				s.run(after)
				t.Logf("%d flows, cut after %v: the link took %v", flows, after, s.darken(sw.ports[0], "no streams", 10*time.Second))
				s.await("the table is saved", 10*time.Second, func() bool { return s.Oracle.Top.View.Stream(sw.ID).Flows == int64(flows) })
			}
		}
	}
}

func TestARestartedAgentSoonTriesAStream(t *testing.T) {
	t.Parallel()
	s := deploy(t, 260, Reference, 6)
	sw := s.Switches[0]
	sw.ReportFlows(0, 5000)
	s.converge(5 * time.Second)
	s.Network.Access.Lines = map[*Switch]*Line{sw: {Up: Direction{Rate: 16_000}, Down: Direction{Rate: 16_000, Largest: 858}}}
	for _, n := range s.Nodes {
		n.Doorman = dropsPolls
	}
	sw.startAgent()
	took := s.darken(sw.ports[0], "small datagrams and a restart", time.Minute)
	if took > 4*time.Second {
		t.Errorf("the link-down took %v", took)
	}
}

// The carrier and another home stop while a table is on its way, and more of it follows.
func TestALinkDownIsSavedBehindATableWhoseHomesStop(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{5, 10, 12} { // In these, the retries went to the two alone.
		for _, after := range []time.Duration{40 * ms, 80 * ms} {
			for spared := range 3 {
				s := deploy(t, seed, Reference, 3)
				sw := s.Switches[(seed-1)%3]
				sw.ReportFlows(0, 2000)
				s.run(after)
				each(slices.Delete(slices.Clone(sw.Homes()), spared, spared+1), (*Node).CutPower)
				sw.ReportFlows(2000, 2000)
				s.run(700 * ms)
				s.darken(sw.ports[0], "two homes down", 2*time.Second)
			}
		}
	}
}
