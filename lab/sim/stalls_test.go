package sim

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/workload"
)

var (
	siegeRate   = flag.Int("siege.rate", 500, "reports a second in the sieges, which is also the promised rate")
	siegeLength = flag.Duration("siege.length", 3*time.Second, "how long the lies last in the sieges")
)

// siege is a cluster at its promised rate, whose gang lies at full strength.
type siege struct {
	scene
	gang *Gang
	// signed holds when each report was signed that no honest controller has committed, and waits how long the others took.
	signed map[ident.Hash]time.Duration
	waits  []time.Duration
}

// besiege makes a gang of the nodes at those places. The first switch is left idle, as its key may be stolen.
func besiege(t *testing.T, liars ...int) *siege {
	t.Helper()
	s := &siege{scene: stage(t, Config{Seed: 1, Switches: *siegeRate / 5, Rate: *siegeRate}), signed: map[ident.Hash]time.Duration{}}
	var nodes []*Node
	for _, i := range liars {
		nodes = append(nodes, s.Nodes[i])
	}
	s.gang = NewGang(nodes...)
	s.gang.Fierce = true
	for _, n := range where(s.Nodes, func(n *Node) bool { return !n.Faulty }) {
		n.Watch = s.committed
	}
	s.boot()
	s.report()
	s.run(1500 * time.Millisecond)
	s.waits = nil
	return s
}

func (s *siege) report() {
	sw := pick(s.World, s.Switches[1:])
	before := sw.Pending()
	if sw.Report(); sw.Pending() > before {
		s.signed[sw.pending[before].ID] = s.Now()
	}
	s.After(s.Within(2*time.Second/time.Duration(*siegeRate)), s.report)
}

func (s *siege) committed(e *replica.Effects) {
	for _, c := range e.Commits {
		for _, b := range c.Blocks {
			for _, id := range cert.EntryIDs(b.Entries) {
				if at, ok := s.signed[id]; ok {
					s.waits = append(s.waits, s.Now()-at)
					delete(s.signed, id)
				}
			}
		}
	}
}

// endure has the whole gang tell a lie. It checks that they acted in those ways, and that the
// promise held. Reports that still wait count with their age.
func (s *siege) endure(kind workload.LieKind, acts ...string) {
	s.t.Helper()
	for _, n := range where(s.Nodes, func(n *Node) bool { return n.Faulty }) {
		s.gang.Lie(n, lieOf(kind))
	}
	s.run(*siegeLength)
	for _, act := range acts {
		if s.gang.Acts()[string(kind)+"/"+act] == 0 {
			s.t.Errorf("the attack never took place: no %s in %v", act, s.gang.Acts())
		}
	}
	for _, at := range s.signed {
		s.waits = append(s.waits, s.Now()-at)
	}
	slices.Sort(s.waits)
	p99 := s.waits[len(s.waits)*99/100]
	s.t.Logf("%d reports, p99 %v, longest %v, term %d, %v", len(s.waits), p99, slices.Max(s.waits), s.Oracle.Top.Header.Term, s.gang.Acts())
	if p99 > promise {
		s.t.Errorf("p99 is %v:%s", p99, s.Summary())
	}
}

func (s *siege) wantHonestLeader() {
	s.t.Helper()
	if s.Leader().Faulty {
		s.t.Errorf("%v still leads", s.Leader())
	}
}

func TestALeaderThatKeepsPeersInCatchUpIsDeposed(t *testing.T) {
	t.Parallel()
	for name, liars := range map[string][]int{"alone": {0}, "with its successor": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := besiege(t, liars...)
			s.endure(workload.Outrun, "run")
			s.wantHonestLeader()
		})
	}
}

func TestAStolenKeyDeposesNoHonestLeader(t *testing.T) {
	t.Parallel()
	s := besiege(t, 5, 6)
	s.gang.Steal(s.Switches[0])
	s.endure(workload.Jam, "boot")
	s.wantTerm(1)
	if boots := s.Oracle.Top.View.Position(s.Switches[0].ID).Boot; boots < 4 {
		t.Errorf("the thief got only to boot %d", boots)
	}
}

func TestRivalsDoNotExcuseALeaderThatPostdatesItsCuts(t *testing.T) {
	t.Parallel()
	for name, liars := range map[string][]int{"with its successor": {0, 1}, "with a follower": {0, 4}} {
		for _, rivals := range []string{"rejoin", "report"} {
			t.Run(name+", rival "+rivals+"s", func(t *testing.T) {
				t.Parallel()
				s := besiege(t, liars...)
				for _, n := range s.Nodes {
					n.JobTime = 3 * time.Millisecond
				}
				if rivals == "report" {
					s.gang.Steal(s.Switches[0])
				}
				s.endure(workload.Postdate, "cut", rivals)
				s.wantHonestLeader()
			})
		}
	}
}

// The oracle fails the run if the restarted controller blames an honest peer.
func TestPaddingGetsNoHonestControllerBlamed(t *testing.T) {
	t.Parallel()
	s := besiege(t, 0)
	absent := s.Nodes[3]
	absent.Kill()
	s.endure(workload.Pad, "cut", "batch")
	absent.Start()
	s.awaitVote(absent, 2*time.Second)
}

func TestLyingLanesDeposeNoHonestLeader(t *testing.T) {
	t.Parallel()
	for kind, act := range map[workload.LieKind]string{
		workload.Partial: "batch", workload.Rival: "batch", workload.Phantom: "ack", workload.Gaps: "batch",
		workload.Echo: "batch", workload.Stuff: "empty", workload.Behind: "ack",
	} {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			s := besiege(t, 3, 6)
			s.endure(kind, act)
			s.wantTerm(1)
			s.wantConvicted()
		})
	}
}

func TestALeaderThatCutsTooFastOrOutOfOrderOrFreezesTimeIsDeposed(t *testing.T) {
	t.Parallel()
	for _, kind := range []workload.LieKind{workload.Rush, workload.Shuffle, workload.Freeze} {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			s := besiege(t, 0, 1)
			s.endure(kind, "cut")
			s.wantHonestLeader()
			s.wantConvicted()
		})
	}
}

// While a liar says that it is behind, each lane is held to the promised rate, and a thief can use that up in honest lanes.
func TestAStolenKeyCannotClogHonestLanes(t *testing.T) {
	t.Parallel()
	s := besiege(t, 5, 6)
	s.Switches[0].flood(s.Nodes)
	s.endure(workload.Behind, "ack")
	if s.wantTerm(1); slices.Max(s.waits) > 200*time.Millisecond {
		t.Errorf("a report waited for %v", slices.Max(s.waits))
	}
}
