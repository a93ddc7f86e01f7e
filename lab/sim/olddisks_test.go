package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/lab/kit/memfs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func inPhase(p replica.Phase) func(*Node) bool {
	return func(n *Node) bool { return n.Status.Phase == p }
}

func each(nodes []*Node, do func(*Node)) {
	for _, n := range nodes {
		do(n)
	}
}

// forget has some nodes save a few more reports, and then gives them back the disks that they had before. They are not started.
func (s scene) forget(nodes []*Node, putBack func(*Node, *memfs.FS)) {
	s.t.Helper()
	var backups []*memfs.FS
	each(nodes, func(n *Node) { backups = append(backups, n.Disk.Clone()) })
	s.run(promise)
	s.save(time.Second)
	for i, n := range nodes {
		putBack(n, backups[i])
	}
	s.run(2 * time.Second) // Their lost votes are no longer on their way.
}

// siteOnOldDisks has two nodes miss some reports, and three forget them. The two that hold them, which it returns, are cut off.
func siteOnOldDisks(t *testing.T, putBack func(*Node, *memfs.FS)) (s scene, old, holders []*Node) {
	s = stage(t, Config{Seed: 1}).boot()
	old, holders = s.Nodes[:3], s.Nodes[3:5]
	each(s.Nodes[5:], (*Node).Kill)
	s.forget(old, putBack)
	s.Network.Isolate(holders...)
	each(s.Nodes, (*Node).Start)
	return s, old, holders
}

func TestOldDisksDoNotVouchForEachOther(t *testing.T) {
	t.Parallel()
	for _, putBack := range []func(*Node, *memfs.FS){(*Node).SwapDisk, (*Node).RollBack} {
		s, old, _ := siteOnOldDisks(t, putBack)
		votes := s.sent(Prepares|Commits|Handovers, func(m *pb.PeerMessage) bool { return int(stamped(m).GetMember()) <= len(old) })
		s.run(5 * time.Second)
		s.Network.Heal()
		s.run(5 * time.Second)
		knows := func(n *Node) bool { return strings.Contains(n.Status.Why, "its disk is old") }
		if *votes > 0 || !every(old, knows) {
			t.Errorf("the old disks have cast %d votes:%s", *votes, s.Summary())
		}
	}
}

// Two liars signed what the old disk has forgotten, and say that they know nothing. One of the two honest signers is gone.
func TestTwoLiarsDoNotVouchForAnOldDisk(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1}).boot()
	n, liars, holder := s.Nodes[0], s.Nodes[1:3], s.Nodes[3]
	each(liars, func(n *Node) { n.Faulty = true })
	each(s.Nodes[5:], (*Node).Kill)
	s.forget(s.Nodes[:1], (*Node).RollBack)
	s.Network.Filter = func(from, _ *Node, m *pb.PeerMessage) *pb.PeerMessage {
		if !slices.Contains(liars, from) {
			return m
		} else if r := m.GetProbeReply(); r != nil {
			return &pb.PeerMessage{Kind: &pb.PeerMessage_ProbeReply{ProbeReply: &pb.ProbeReply{Nonce: r.Nonce, Epoch: r.Epoch, Remembers: true}}}
		}
		return nil
	}
	holder.Pause()
	each(s.Nodes, (*Node).Start)
	s.Nodes[4].Kill()
	if s.run(5 * time.Second); !n.Status.Unvouched {
		t.Fatal("it does not wait:", s.Summary())
	}
	holder.Resume()
	s.await("it finds its disk old", promise, func() bool { return strings.Contains(n.Status.Why, "its disk is old") })
}

func TestWithTwoPeersDownOnlyARebootWaits(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1}).boot()
	s.Load(200)
	each(s.Nodes[5:], (*Node).Kill)
	n := s.Nodes[2]
	for range 20 {
		s.run(s.Within(promise))
		n.Kill()
		n.Start()
		s.await("it votes after a restart", 150*time.Millisecond, n.Voting)
	}
	for _, end := range []func(){n.Vouch, s.Nodes[5].Start} {
		s.awaitVote(n, time.Second)
		n.CutPower()
		n.Start()
		s.run(time.Second)
		n.Kill() // The restart of a process that has not voted proves nothing.
		n.Start()
		if s.run(5 * time.Second); !n.Status.Unvouched {
			t.Fatal("it does not wait:", s.Summary())
		}
		end()
		s.await("its wait ends", 150*time.Millisecond, n.Voting)
	}
}

// It hears nothing but the answers to its probe, and so has nothing new to vote for.
func TestARebootWaitsOnlyOnceThoughNoVoteFollows(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1}).boot().settle()
	n := s.Nodes[2]
	s.Network.Impose(Rule{Kinds: AllKinds &^ Probes, To: []*Node{n}, For: time.Hour})
	s.run(promise / 10)
	n.CutPower()
	n.Start()
	s.await("it may vote", promise, n.Voting)
	s.run(2 * n.SyncTime)
	n.Kill()
	each(s.Nodes[5:], (*Node).Kill)
	s.Network.Heal()
	n.Start()
	s.await("it votes after a mere restart", promise, n.Voting)
}

func TestAfterARebootOfAllTheirOwnAnswersAreEnough(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(scene){
		"one stays down":     func(s scene) { s.Network.Isolate(s.Nodes[0]) },
		"two lose their all": func(s scene) { each(s.Nodes[:2], (*Node).Wipe) },
	} {
		t.Run(name, func(t *testing.T) {
			s := stage(t, Config{Seed: 1}).boot()
			each(s.Nodes, (*Node).CutPower)
			harm(s)
			each(s.Nodes, (*Node).Start)
			s.save(time.Second)
		})
	}
}

func TestNobodysWordOverrulesTheWatermark(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1}).boot()
	s.forget(s.Nodes, (*Node).SwapDisk)
	each(s.Nodes, (*Node).Vouch)
	each(s.Nodes, (*Node).Start)
	if s.run(time.Second); !every(s.Nodes, inPhase(replica.Rejoining)) {
		t.Error(s.Summary())
	}
}

// allOnOldDisks starts every machine from a snapshot, and returns a certificate that they have all forgotten. No promise covers that.
func allOnOldDisks(t *testing.T) (scene, *pb.Certificate) {
	s := stage(t, Config{Seed: 1}).boot()
	s.forget(s.Nodes, (*Node).RollBack)
	each(s.Nodes, func(n *Node) { n.Faulty = true; n.Start() })
	return s, s.Oracle.Top.Certificate
}

func TestAWitnessKeepsOldDisksFromGoingOn(t *testing.T) {
	t.Parallel()
	s, saved := allOnOldDisks(t)
	s.Nodes[0].Deliver(replica.Witnessed{Certificate: saved})
	for range 100 {
		if s.run(50 * time.Millisecond); slices.ContainsFunc(s.Nodes, (*Node).Fresh) {
			t.Fatal("a log that lacks a saved version is fresh:", s.Summary())
		}
	}
}

func TestALateWitnessHaltsEveryControllerForGood(t *testing.T) {
	t.Parallel()
	for _, late := range []time.Duration{promise, 4 * promise, 3 * time.Minute} {
		s, saved := allOnOldDisks(t)
		if s.run(late); !every(s.Nodes, (*Node).Fresh) {
			t.Fatal("they have not gone on:", s.Summary())
		}
		if late == 4*promise {
			each(s.Nodes, func(n *Node) { n.Kill(); n.Start() })
			s.run(promise)
		}
		s.Nodes[3].Deliver(replica.Witnessed{Certificate: saved})
		halted := func(n *Node) bool { return n.Status.Phase == replica.Halted && !n.Fresh() && n.Shown.View != nil }
		s.await("all halt", promise/10, func() bool { return every(s.Nodes, halted) })
		s.Nodes[0].Deliver(replica.CheckpointDue{})
		s.run(promise)
		each(s.Nodes, func(n *Node) { s.Network.Isolate(n); n.CutPower(); n.Vouch(); n.Start() })
		if s.run(4 * promise); !every(s.Nodes, halted) {
			t.Fatal("a restart has ended the halt:", s.Summary())
		}
	}
}

// A false word from the operators lets the log fork. The two that hold the true branch are its only witnesses.
func TestBothBranchesOfAForkHaltUntilARecovery(t *testing.T) {
	t.Parallel()
	s, old, holders := siteOnOldDisks(t, (*Node).RollBack)
	forked := slices.Concat(old, s.Nodes[5:])
	each(forked, func(n *Node) { n.Faulty = true; n.Vouch() })
	each(holders, func(n *Node) { n.Faulty = true })
	s.run(10 * time.Second)
	if !every(forked, (*Node).Fresh) {
		t.Fatal("the log has not forked:", s.Summary())
	}
	kept := holders[0].Head.Header
	s.Network.Heal()
	s.await("all halt", promise, func() bool { return every(s.Nodes, inPhase(replica.Halted)) })
	if s.run(time.Second); holders[0].Head.Header != kept {
		t.Fatal("the true branch has been overwritten")
	}

	must.Pass(t, s.Operators.RecoverFrom(must.Get(holders[0].folder().Inspect()), holders))
	s.await("a recovery ends the halt", 5*time.Second, func() bool { return every(holders, (*Node).Fresh) })
}

func TestNoSingleKeyCanHaltAController(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1}).boot()
	earlier := s.Oracle.Top
	s.Operators.Reshuffle(nil, 1)[0].Start()
	s.await("the next epoch begins", 2*time.Second, func() bool { return s.Oracle.Top.Header.Epoch > earlier.Header.Epoch && every(s.Nodes, (*Node).Fresh) })
	top, liar := s.Oracle.Top, s.Nodes[6]
	liar.Faulty = true

	// rival is signed for a block of another branch, by the keys of some nodes.
	rival := func(h cert.Header, kind pb.VoteKind, signer func(int) *Node) *pb.Certificate {
		h.Root[0]++
		c := proto.CloneOf(top.Certificate)
		c.Kind, c.Header = kind, h.Bytes()
		for i, v := range cert.Votes(c, &h) {
			c.Votes[i].Signature = signer(int(v.Member) - 1).Signer.SignVote(v).Signature
		}
		return c
	}
	all, one := func(i int) *Node { return s.Nodes[i] }, func(int) *Node { return liar }
	ofEarlierEpoch := top.Header
	ofEarlierEpoch.Epoch--
	for _, c := range []*pb.Certificate{
		nil, {}, earlier.Certificate, top.Certificate,
		rival(top.Header, cert.Commit, one), rival(top.Header, cert.Prepare, all), rival(ofEarlierEpoch, cert.Commit, all),
	} {
		for _, n := range s.Nodes[:6] {
			n.Deliver(replica.Witnessed{Certificate: c})
			n.Deliver(replica.Received{From: liar.Signer.ID, Message: &pb.PeerMessage{Kind: &pb.PeerMessage_Fork{Fork: &pb.Fork{One: top.Certificate, Other: c}}}})
		}
		s.run(20 * time.Second) // The liar's fine is paid off, so that it is heard again.
		s.save(time.Second)
	}
	n := s.Nodes[0]
	each(s.Nodes, func(n *Node) { n.Faulty = true })
	n.Deliver(replica.Witnessed{Certificate: rival(n.Head.Header, cert.Commit, all)})
	s.await("a quorum's signatures do halt it", 10*time.Millisecond, func() bool { return n.Status.Phase == replica.Halted })
}
