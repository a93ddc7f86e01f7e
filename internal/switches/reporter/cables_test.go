package reporter_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
)

// yard is a world whose cables are moved about, with a watch on every gate.
type yard struct {
	*world
	// boxes is the enrolled switches, a spare and a host.
	boxes []*node
	// rightAt is when each port was last seen to deserve a gate, and restartAt when each agent last started or left.
	rightAt   map[socket]time.Time
	restartAt map[*node]time.Time
}

type socket struct {
	*node
	port string
}

// TestRandomCabling demands, under any order of events, that a gate opens only for the planned neighbour
// that fences, that it shuts in time, and that the view comes to agree with the cables.
func TestRandomCabling(t *testing.T) {
	for seed := range uint64(*histories) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			y := &yard{world: fencedRow(t, 4, seed), rightAt: map[socket]time.Time{}, restartAt: map[*node]time.Time{}}
			y.start()
			spare, host := y.stranger(), y.stranger()
			y.boxes = append(slices.Clone(y.nodes), spare)
			y.fibres = append(y.fibres, &fibre{ends: [2]*node{spare, host}, port: [2]string{"1", "1"}})
			spare.start()
			y.onGates = y.checkOpenings
			y.watch()
			for _, f := range y.fibres {
				f.loss, f.copies, f.jitter = float64(seed%2)*0.05, 0.1, time.Duration(seed%3)*10*time.Millisecond
			}
			for range 25 {
				y.randomEvent()
				y.run([]time.Duration{0, time.Millisecond, 20 * time.Millisecond, 300 * time.Millisecond, time.Second, 12 * time.Second}[y.random.IntN(6)])
			}
			y.calm()
			y.checkView()
		})
	}
}

func (y *yard) randomEvent() {
	f, g := y.fibres[y.random.IntN(len(y.fibres))], y.fibres[y.random.IntN(len(y.fibres))]
	n, end := y.boxes[y.random.IntN(len(y.boxes))], y.random.IntN(2)
	event := y.random.IntN(11)
	y.Logf("%s: event %d at switch %d; stale %v", y.now.Format("04:05.000"), event, slices.Index(y.boxes, n), y.stale)
	switch event {
	case 0, 1:
		y.swap(f, end, g, y.random.IntN(2))
	case 2, 3:
		y.mend(y.random.IntN(len(y.nodes) - 1))
	case 4:
		f.setCut(!f.cut)
	case 5:
		f.deaf[end] = y.random.IntN(3) == 0
	case 6, 7:
		if y.restartAt[n] = y.now; y.random.IntN(3) > 0 {
			n.leave()
		}
		n.stop()
		n.reportOnly = y.random.IntN(6) == 0
		y.after(time.Duration(y.random.ExpFloat64()*float64(2*time.Second)), func() { y.resume(n) })
	case 8:
		// The bridge restarts under a running agent, or none, and loses its gates.
		for _, light := range []bool{false, true} {
			if light {
				n.gates = nil
			}
			n.eachFibre(func(f *fibre, end int) {
				n.do(func(m *reporter.Machine) {
					m.SetPort(y.now, reporter.Port{Name: f.port[end], Light: light && f.lit()}, 0)
				})
			})
		}
	case 9:
		y.restartAt[n] = y.now
		n.setDead(true)
		n.setDead(false)
	case 10:
		y.loseQuorum(!y.stale, y.random.IntN(2) == 0)
	}
}

func (y *yard) resume(n *node) {
	if n.machine == nil {
		if y.restartAt[n] = y.now; n.reportOnly {
			n.gates = nil
		}
		n.start()
	}
}

// swap exchanges two ends, with or without a loss of light, unless that would cable a switch to itself.
func (y *yard) swap(f *fibre, i int, g *fibre, j int) {
	if f == g || f.ends[1-i] == g.ends[j] || g.ends[1-j] == f.ends[i] {
		return
	}
	if y.random.IntN(2) == 0 || f.cut || g.cut {
		f.setCut(true)
		g.setCut(true)
		defer f.setCut(false)
		defer g.setCut(false)
	}
	exchange(f, i, g, j)
}

// mend puts a planned link's cable back.
func (y *yard) mend(link int) {
	f, i := y.cableAt(socket{y.nodes[link], "east"})
	g, j := y.cableAt(socket{y.nodes[link+1], "west"})
	y.swap(f, 1-i, g, j)
}

func (y *yard) cableAt(s socket) (*fibre, int) {
	for _, f := range y.fibres {
		for end := range 2 {
			if s == (socket{f.ends[end], f.port[end]}) {
				return f, end
			}
		}
	}
	panic("every port has a cable")
}

// working returns what is at the far end of a cable, if frames pass both ways and an agent runs there.
func (y *yard) working(s socket) (far socket, ok bool) {
	f, end := y.cableAt(s)
	far = socket{f.ends[1-end], f.port[1-end]}
	return far, f.lit() && f.deaf == [2]bool{} && far.machine != nil
}

func (y *yard) planned(s, far socket) bool {
	i, j := slices.Index(y.nodes, s.node), slices.Index(y.nodes, far.node)
	return i >= 0 && j >= 0 && (s.port == "east" && far.port == "west" && j == i+1 || s.port == "west" && far.port == "east" && j == i-1)
}

func (y *yard) deserves(s socket) bool {
	far, ok := y.working(s)
	return ok && y.planned(s, far) && !far.reportOnly
}

func (y *yard) sockets() (all []socket) {
	for _, n := range y.nodes {
		n.eachFibre(func(f *fibre, end int) { all = append(all, socket{n, f.port[end]}) })
	}
	return all
}

// inTime reports whether a gate may still outlast its neighbour: by the keep-alives of both ends, or a restart's grace as well.
func (y *yard) inTime(s socket) bool {
	restarted := func(n *node) bool {
		return (n == s.node || y.planned(s, socket{n, "east"}) || y.planned(s, socket{n, "west"})) && y.now.Sub(y.restartAt[n]) <= grace+2*lapse
	}
	return y.now.Sub(y.rightAt[s]) <= 2*lapse || slices.ContainsFunc(y.nodes, restarted)
}

func (y *yard) watch() {
	for _, s := range y.sockets() {
		switch open := s.machine != nil && slices.Contains(s.gates, s.port); {
		case y.deserves(s):
			y.rightAt[s] = y.now
		case open && !y.inTime(s):
			y.Fatalf("the gate at port %s of switch %d has been wrong for %v", s.port, s.id, y.now.Sub(y.rightAt[s]))
		}
	}
	y.after(5*time.Millisecond, y.watch)
}

// checkOpenings allows only for a handshake that had been made before the neighbour went.
func (y *yard) checkOpenings(n *node, gates []reporter.Gate) {
	for _, g := range gates {
		port := g.Port
		s := socket{n, port}
		if far, _ := y.working(s); !slices.Contains(n.gates, port) && !y.deserves(s) &&
			y.now.Sub(y.rightAt[s]) > 2*lapse && (!y.planned(s, far) || !y.inTime(s)) {
			y.Fatalf("%s: switch %d opens a gate at port %s, which has been wrong for %v", y.now.Format("04:05.000"), n.id, port, y.now.Sub(y.rightAt[s]))
		}
	}
}

// calm ends all faults but those of the cables, and one agent's.
func (y *yard) calm() {
	for _, f := range y.fibres {
		f.loss = 0
	}
	y.loseQuorum(false, false)
	y.run(grace)
	for _, n := range y.boxes {
		y.resume(n)
	}
	if y.random.IntN(2) == 0 {
		y.nodes[y.random.IntN(len(y.nodes))].stop()
	}
	y.run(time.Minute)
}

func (y *yard) checkView() {
	for _, s := range y.sockets() {
		if s.machine == nil {
			continue
		}
		said := y.View().Port(s.id, s.port)
		theirs := y.View().Port(said.Peer.Switch, said.Peer.Name)
		far, ok := y.working(s)
		switch up := fact.Joined(&said, &theirs); {
		case up != (ok && !far.offline), up && (said.Peer.Switch != far.id || said.Peer.Name != far.port):
			y.Errorf("port %s of switch %d leads to port %s of switch %d, working: %v; the view has %+v, up: %v", s.port, s.id, far.port, far.id, ok, said, up)
		case slices.Contains(s.gates, s.port) != (y.deserves(s) && !s.reportOnly):
			y.Errorf("switch %d has gates at %q, and port %s deserves one: %v", s.id, s.gates, s.port, y.deserves(s))
		case count(s.problems, reporter.ErrStolenKey) > 0:
			y.Errorf("switch %d raised a false alarm: %v", s.id, s.problems)
		}
	}
}
