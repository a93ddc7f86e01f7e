package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// bridge splits the honest controllers three to two, and leaves two faulty ones in touch with both sides.
func bridge(t *testing.T) (s scene, liars, larger, smaller []*Node) {
	t.Helper()
	s = stage(t, Config{Seed: 1}).boot()
	larger, liars, smaller = s.Nodes[:3], s.Nodes[3:5], s.Nodes[5:]
	for _, n := range liars {
		n.Faulty = true
	}
	for _, a := range larger {
		for _, b := range smaller {
			s.Network.Cut(a, b)
			s.Network.Cut(b, a)
		}
	}
	return s, liars, larger, smaller
}

func TestLiarsThatBridgeASplitKeepNobodyFreshWithoutCommitting(t *testing.T) {
	t.Parallel()
	s, liars, larger, smaller := bridge(t)
	s.run(time.Second)
	s.Network.Impose(Rule{Kinds: Commits, From: liars, For: time.Hour})
	s.Network.Impose(Rule{Kinds: Certificates, From: liars, For: time.Hour})
	// Votes that are on their way may still make a block final, and the promise then counts from that.
	stopped, since := s.Now(), map[*Node]time.Duration{}
	for _, n := range slices.Concat(larger, smaller) {
		since[n] = stopped
		n.Watch = func(e *replica.Effects) {
			if len(e.Commits) > 0 && s.Now() < stopped+promise/20 {
				since[n] = s.Now()
			}
		}
	}
	s.run(promise)
	for range 2000 {
		for n, at := range since {
			if n.Fresh() && s.Now() >= at+promise {
				t.Fatalf("their answers to pings keep %v fresh:%s", n, s.Summary())
			}
		}
		s.run(time.Millisecond)
	}
}

// The three get just the messages that they would if the two on the far side had crashed and the liars were honest.
func TestInASplitThatLiarsBridgeOnlyTheSideThatCommitsIsFresh(t *testing.T) {
	t.Parallel()
	s, _, larger, smaller := bridge(t)
	if s.run(promise); slices.ContainsFunc(smaller, (*Node).Fresh) {
		t.Fatal("the smaller side is fresh")
	}
	if !slices.ContainsFunc(larger, (*Node).Fresh) {
		t.Fatal("the larger side is stale")
	}
	s.save(promise)
}

// rob has a thief of a switch's key begin a new boot whenever the view shows one that is not its own.
func (s scene) rob(sw *Switch) {
	thief, boot := *sw, uint64(0)
	var watch func()
	watch = func() {
		if at := s.Oracle.Top.View.Position(sw.ID); at.Boot > boot {
			boot = at.Boot + 1
			e := thief.sign(&pb.Report{Nonce: slices.Repeat([]byte{1}, evidence.NonceSize)}, evidence.Position{Boot: boot})
			s.Oracle.Signed(e)
			for _, n := range s.Nodes {
				n.Deliver(replica.Submitted{Entry: e})
			}
		}
		s.After(time.Millisecond, watch)
	}
	watch()
}

func TestANewKeyEndsAThiefsHoldOnASwitch(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1}).boot()
	sw := s.Switches[0]
	s.rob(sw)
	s.run(promise)
	s.Operators.Rekey(sw)
	s.await("it boots with its new key", promise, func() bool { return sw.generation == 2 && sw.Pending() == 0 })
	s.run(promise)
	sw.Report()
	s.await("its report is saved", promise, func() bool { return s.Oracle.Top.View.Position(sw.ID) == sw.signed })
}

// The thief's boots are just those of an agent that has restarted, and end the switch's stream. They do not end its contest.
func TestAThiefCannotSilenceASwitchUnmarked(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1}).boot()
	sw := s.Switches[0]
	marked := func() bool { return s.Oracle.Top.View.IsContested(sw.ID) }
	s.rob(sw)
	s.run(promise)
	contest := sw.Contest()
	sw.submit(contest)
	s.await("the switch is marked", promise, marked)
	for range 5 {
		sw.boot(s.Oracle.Top.View.Position(sw.ID).Boot + 1)
		s.await("its boot is saved", promise, func() bool { return sw.Pending() == 0 })
		if s.run(promise); !marked() {
			t.Fatal("a boot has ended the mark")
		}
	}
	s.Operators.Rekey(sw)
	s.await("a new key ends the mark", promise, func() bool { return !marked() })
	sw.submit(contest)
	if s.run(promise); marked() {
		t.Fatal("a replay has restored the mark")
	}
}

// Each liar leads in turn, and uses up its deadline.
func TestLiarsThatLeadInTurnDelayNoReportPastThePromise(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1, Controllers: 19})
	liars := s.Nodes[:6]
	for _, n := range liars {
		n.Faulty = true
	}
	s.boot().Network.Impose(Rule{Kinds: Cuts, From: liars, For: time.Hour})
	s.save(4 * promise)
	known.Bug(t, "worst-delay-over-promise", "the longest wait beyond the promise", s.slowest()-promise, 200*time.Millisecond)
}
