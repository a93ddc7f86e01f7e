package sim

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/lab/kit/memfs"
)

// rollBackBefore restarts a controller on a disk that lacks votes which only a few peers have had, with a rule
// on those peers' answers. It reports whether the controller found out before it voted.
func rollBackBefore(t *testing.T, count int, putBack func(*Node, *memfs.FS), answers Rule) (noticed bool) {
	s := stage(t, Config{Seed: 3}).boot()
	n, others, witnesses := s.Nodes[6], s.Nodes[:6-count], s.Nodes[6-count:6]
	s.Network.Impose(Rule{Kinds: Prepares | Commits, From: []*Node{n}, To: others, For: time.Second})
	s.Network.Impose(Rule{Kinds: Prepares | Commits, From: witnesses[count-1:], For: time.Hour})
	s.Network.Impose(Rule{Kinds: Certificates, From: s.Nodes[6-count:], For: time.Hour})
	s.run(promise / 5)
	backup := n.Disk.Clone()
	s.run(promise / 2)
	putBack(n, backup)
	answers.Kinds, answers.From, answers.For = Probes, witnesses, time.Hour
	s.Network.Impose(answers)
	n.Start()
	s.await("it decides", time.Second+answers.By, func() bool { return n.Status.Phase == replica.Rejoining || n.Status.Phase == replica.Voting })
	return n.Status.Phase == replica.Rejoining
}

func TestARollbackIsNoticedThoughItsOnlyWitnessAnswersLast(t *testing.T) {
	t.Parallel()
	if !rollBackBefore(t, 1, (*Node).RollBack, Rule{By: promise / 10}) {
		t.Error("it votes from the old disk")
	}
}

func TestARollbackIsNoticedThoughItsOnlyWitnessIsCutOff(t *testing.T) {
	t.Parallel()
	if !rollBackBefore(t, 1, (*Node).SwapDisk, Rule{}) {
		t.Error("it votes from the old disk")
	}
}

func TestARebootWaitsForOneOfTwoSlowWitnesses(t *testing.T) {
	t.Parallel()
	if !rollBackBefore(t, 2, (*Node).RollBack, Rule{By: 3 * time.Second}) {
		t.Error("it votes from the old disk")
	}
}

func TestAnOldDiskCatchesUpBeforeItAnswers(t *testing.T) {
	t.Parallel()
	for _, witnessed := range []bool{true, false} {
		s := stage(t, Config{Seed: 3}).boot()
		s.Load(200)
		n := s.Nodes[6]
		if !witnessed {
			s.Network.Impose(Rule{Kinds: Prepares | Commits, From: []*Node{n}, For: 2 * promise})
			s.run(promise / 5)
		}
		backup := n.Disk.Clone()
		s.run(promise)
		version := n.Shown.Header.Height
		n.RollBack(backup)
		n.Start()
		s.await("it answers", 2*promise, func() bool { return n.Shown.View != nil })
		if noticed := n.Shown.View.Standing(n.Signer.ID).Incarnation != s.Cluster.Plan.Roster().Member(n.Signer.ID).FirstIncarnation; noticed != witnessed {
			t.Fatalf("witnessed is %t, and noticed is %t", witnessed, noticed)
		}
		if n.Shown.Header.Height < version {
			t.Errorf("it shows version %d after %d", n.Shown.Header.Height, version)
		}
	}
}

// Its votes come too late for any certificate, so only its peers' own word can show them.
func TestARollbackIsNoticedAfterAPowerCutOfAll(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 3}).boot()
	n := s.Nodes[6]
	s.Network.Impose(Rule{Kinds: Prepares | Commits, From: []*Node{n}, By: promise / 10, For: time.Hour})
	backup := n.Disk.Clone()
	s.run(promise)
	for _, n := range s.Nodes {
		n.CutPower()
	}
	n.RollBack(backup)
	s.run(promise)
	for _, n := range s.Nodes {
		n.Start()
	}
	s.await("it decides", time.Second, func() bool { return n.Status.Phase == replica.Rejoining || n.Status.Phase == replica.Voting })
	if n.Status.Phase != replica.Rejoining {
		t.Error("it votes from the old disk")
	}
	if s.run(promise); !every(s.Nodes, (*Node).Fresh) || s.Oracle.Rejoins != 1 {
		t.Errorf("%d have rejoined:%s", s.Oracle.Rejoins, s.Summary())
	}
}
