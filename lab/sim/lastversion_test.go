package sim

import (
	"slices"
	"testing"
	"time"
)

// showsNext runs until a node shows a version that is not final yet, and returns its number.
func (s scene) showsNext(n *Node) uint64 {
	s.t.Helper()
	before := s.Oracle.Top.Header.Height
	s.await("it shows a new version", time.Second, func() bool { return n.Shown.Header.Height > before })
	return n.Shown.Header.Height
}

// blackOut cuts all power, and loses what was on its way. Then some nodes start, and run until they answer.
func (s scene) blackOut(returning ...*Node) {
	s.t.Helper()
	for _, n := range s.Nodes {
		n.CutPower()
	}
	s.run(promise)
	for _, n := range returning {
		n.Start()
	}
	s.await("they answer", 3*time.Second, func() bool { return every(returning, func(n *Node) bool { return n.Shown.View != nil }) })
}

func TestAnyThreeThatReturnFromACrashOfAllShowTheLastSavedVersion(t *testing.T) {
	t.Parallel()
	for seed := range uint64(21) {
		s := stage(t, Config{Seed: seed}).boot()
		s.Load(200)
		for _, n := range s.Nodes {
			n.SyncTime = 1 + s.Within(20*time.Millisecond)
		}
		first := int(seed % 7)
		saved := s.showsNext(s.Nodes[first])
		returning := slices.Concat(s.Nodes, s.Nodes)[first+1+int(seed/7):][:3]
		s.blackOut(returning...)
		s.run(promise)
		for _, n := range returning {
			if n.Shown.Header.Height < saved {
				t.Errorf("seed %d: %v shows version %d, and %d was saved", seed, n, n.Shown.Header.Height, saved)
			}
		}
	}
}

func TestAControllerThatReturnsAloneShowsWhatItHadShown(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 3}).boot()
	n := s.Nodes[6]
	n.SyncTime = promise / 5
	version := s.showsNext(n)
	if s.blackOut(n); n.Shown.Header.Height < version {
		t.Errorf("it shows version %d after %d", n.Shown.Header.Height, version)
	}
}

// Only one controller gets the commit votes, so nobody could tell its readers of that version once it is gone.
func TestAVersionThatOneControllerHoldsIsShownStaleAndNotReceipted(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 3}).boot()
	n, sw := s.Switches[0].Homes()[0], s.Switches[0]
	s.Network.Impose(Rule{Kinds: Commits | Certificates | Transfers, To: where(s.Nodes, func(o *Node) bool { return o != n }), For: time.Hour})
	s.Network.Impose(Rule{Kinds: Complaints | Probes, For: time.Hour})
	s.run(promise / 20)
	sw.Report()
	holds := func(head *Node) bool { return head.Shown.View != nil && head.Shown.View.Position(sw.ID) == sw.signed }
	s.await("it shows the report", promise, func() bool { return holds(n) })
	if s.run(promise / 10); n.Fresh() {
		t.Error("it is fresh")
	}
	n.CutPower()
	n.Start()
	if s.run(4 * promise); !holds(n) || sw.Pending() == 0 {
		t.Errorf("after a restart, shown is %t, and %d reports await a receipt", holds(n), sw.Pending())
	}
	s.Network.Heal()
	s.await("the receipt comes", 4*promise, s.Saved)
}

func TestAReceiptWaitsForFiveDisks(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 3}).boot()
	sw := s.Switches[0]
	silent := where(s.Nodes, func(n *Node) bool { return !slices.Contains(sw.Homes(), n) })[:3]
	s.Network.Impose(Rule{Kinds: Stores, From: silent, For: time.Hour})
	sw.Report()
	s.run(promise / 2)
	if certified := every(s.Nodes, func(n *Node) bool { return n.Head.View.Position(sw.ID) == sw.signed }); !certified || sw.Pending() == 0 {
		t.Errorf("certified is %t, and %d reports await a receipt", certified, sw.Pending())
	}
	s.Network.Heal()
	s.await("the receipt comes", promise, s.Saved)
}

func TestReceiptsNeedNoWordFromTwoControllers(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 3}).boot()
	s.Network.Impose(Rule{Kinds: Stores, From: s.Nodes[:2], For: time.Hour})
	s.run(promise)
	s.save(promise / 5)
}

func TestAControllerWhoseDiskHangsTurnsStaleAndComesBack(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 3}).boot()
	s.Load(1000)
	n := s.Nodes[6]
	n.DiskRate = 1
	s.run(promise)
	version := n.Shown.Header.Height
	if s.run(3 * promise); n.Fresh() || n.clock().Before(n.Status.WritableUntil) || n.Shown.Header.Height != version {
		t.Errorf("it has gone from version %d to %d, with the status %+v", version, n.Shown.Header.Height, n.Status)
	}
	if s.slowest() > promise/5 {
		t.Errorf("a report took %v", s.slowest())
	}
	n.CutPower()
	n.DiskRate = 0
	n.Start()
	s.awaitVote(n, 2*promise)
}

// The oracle demands that what is fresh is on a quorum's disks. Here the others' word of that comes so late that freshness comes and goes.
func TestAControllerThatIsBarelyFreshShowsOnlyWhatIsBacked(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 3}).boot()
	s.Load(200)
	n := s.Nodes[6]
	for delay := promise * 7 / 10; delay < promise*11/10; delay += promise / 50 {
		s.Network.Impose(Rule{Kinds: Stores, To: []*Node{n}, By: delay, For: 2 * promise})
		s.run(2 * promise)
	}
	s.Network.Impose(Rule{Kinds: Stores, To: []*Node{n}, For: 2 * promise})
	if s.run(2 * promise); n.Fresh() {
		t.Fatal("it is fresh")
	}
	// While stale it has shown all that it had, and the word stays behind that.
	s.Network.Impose(Rule{Kinds: Stores, To: []*Node{n}, By: promise / 5, For: time.Hour})
	s.await("it is fresh again", promise, n.Fresh)
}
