package sim

import (
	"flag"
	"os"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/proto/pb"
)

var transcript = flag.Bool("transcript", false, "print what happens in each scenario")

func TestMain(m *testing.M) {
	debug.SetGCPercent(300)
	m.Run()
}

// scene is a world whose broken promises fail a test.
type scene struct {
	*World
	t testing.TB
}

// stage founds a cluster. Its controllers start once time runs.
func stage(t testing.TB, config Config) scene {
	t.Helper()
	if *transcript {
		config.Transcript = os.Stdout
	}
	w, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	return scene{w, t}
}

// boot runs until all vote under the first leader, and the switches have booted.
func (s scene) boot() scene {
	s.t.Helper()
	s.await("the cluster starts", time.Second, func() bool { return s.Saved() && every(s.Members(), (*Node).Fresh) })
	for _, sw := range s.Switches {
		sw.Slowest = 0
	}
	return s
}

// settle runs until no controller has anything pending, and all have the same head.
func (s scene) settle() scene {
	s.t.Helper()
	s.await("the cluster settles", time.Second, func() bool {
		return every(s.Members(), func(n *Node) bool { return n.Status.Pending == 0 && n.Head.Header == s.Oracle.Top.Header })
	})
	return s
}

func (s scene) run(d time.Duration) {
	s.t.Helper()
	if err := s.Run(d); err != nil {
		s.t.Fatal(err)
	}
}

// await runs until something is so.
func (s scene) await(what string, limit time.Duration, done func() bool) {
	s.t.Helper()
	ok, err := s.RunUntil(limit, done)
	if err != nil {
		s.t.Fatal(err)
	}
	if !ok {
		s.t.Fatalf("not within %v: %s%s", limit, what, s.Summary())
	}
}

// save has every switch report, and waits until all is saved.
func (s scene) save(limit time.Duration) {
	s.t.Helper()
	for _, sw := range s.Switches {
		sw.Report()
	}
	s.await("every report is saved", limit, s.Saved)
}

// slowest returns the longest that a report has waited, or has been waiting.
func (s scene) slowest() time.Duration { return longestWait(s.Switches) }

func (s scene) convicted() []*Node {
	return where(s.Members(), func(n *Node) bool { return s.Oracle.Top.View.Standing(n.Signer.ID).Convicted })
}

func (s scene) wantTerm(term uint64) {
	s.t.Helper()
	if got := s.Oracle.Top.Header.Term; got != term {
		s.t.Errorf("the newest block is of term %d, not %d", got, term)
	}
}

// sent counts the messages of some kinds that nodes send from now on, and pass a test if there is one.
func (s scene) sent(kinds Kinds, test func(*pb.PeerMessage) bool) *int {
	count := new(int)
	s.Network.Filter = func(_, _ *Node, m *pb.PeerMessage) *pb.PeerMessage {
		if KindOf(m)&kinds != 0 && (test == nil || test(m)) {
			*count++
		}
		return m
	}
	return count
}

// offences counts what a node holds against its peers from now on.
func offences(n *Node) *int {
	count := new(int)
	n.Watch = func(e *replica.Effects) { *count += len(e.Offences) }
	return count
}

func (s scene) wantConvicted(want ...*Node) {
	s.t.Helper()
	if got := s.convicted(); !slices.Equal(got, want) {
		s.t.Errorf("%v are convicted, not %v", got, want)
	}
}

// awaitVote waits until a node has caught up and sends a vote.
func (s scene) awaitVote(n *Node, limit time.Duration) {
	s.t.Helper()
	votes := n.Status.Votes
	s.await(n.String()+" votes", limit, func() bool { return n.Fresh() && n.Status.Votes > votes && !n.Forgetful })
}

func every(nodes []*Node, test func(*Node) bool) bool {
	return !slices.ContainsFunc(nodes, func(n *Node) bool { return !test(n) })
}

func TestHealthyClusterKeepsItsLeader(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1}).boot()
	s.Load(500)
	s.run(time.Second)
	s.wantTerm(1)
	if s.Oracle.Reports < 450 || s.slowest() > 50*time.Millisecond {
		t.Errorf("%d reports, of which the slowest took %v of simulated time", s.Oracle.Reports, s.slowest())
	}
}
