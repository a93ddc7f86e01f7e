package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/evidence"
	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// forward gives a node a peer's unsigned batch.
func forward(from, to *Node, named *view.View, entries ...[]byte) {
	root := named.Root()
	b := &pb.Batch{Member: uint32(from.Signer.ID), Version: named.Version(), Root: root[:], Entries: entries}
	to.Deliver(replica.Received{From: from.Signer.ID, Message: &pb.PeerMessage{Kind: &pb.PeerMessage_Batch{Batch: b}}})
}

// stuck returns a report that stays pending, for want of those before it.
func (s *Switch) stuck(seq uint64, flows int) []byte {
	return s.sign(flowReport(0, flows), evidence.Position{Boot: s.signed.Boot, Seq: s.signed.Seq + 5 + seq}).Raw
}

func TestCopiesWithoutEndAreLeftUnread(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1}).boot()
	liar, victim, sw := s.Nodes[6], s.Nodes[0], s.Switches[0]
	liar.Faulty = true
	count, copies := offences(victim), slices.Repeat([][]byte{sw.stuck(0, 1)}, 2000)
	echo := func(batches int) {
		for range batches {
			forward(liar, victim, victim.Head.View, copies...)
		}
		forward(liar, victim, victim.Head.View, sw.stuck(1, 1))
		s.run(time.Millisecond)
	}
	if echo(10); victim.Status.Pending != 1 {
		t.Errorf("%d entries are held from a peer that has used up its copies", victim.Status.Pending)
	}
	s.run(100 * time.Millisecond)
	if echo(0); victim.Status.Pending != 2 || *count > 0 {
		t.Error("the allowance does not come back")
	}
	// The allowance grows a little between any two of these.
	for range 60 {
		echo(1)
		s.Switches[1].Report()
		s.run(10 * time.Millisecond)
	}
	if *count == 0 {
		t.Fatal("it may go on for ever")
	}
	s.run(8 * time.Second)
	*count = 0
	if echo(4); *count == 0 {
		t.Error("it may save up for as much again")
	}
}

// overtaken returns a view, and that many reports of one switch that it accepts and the head does not.
func overtaken(s scene, count, flows int) (before *view.View, reports [][]byte) {
	before, sw := s.Nodes[0].Head.View, s.Switches[0]
	for seq := range count {
		reports = append(reports, sw.stuck(uint64(seq), flows)) //nolint:gosec // It counts from 0.
	}
	sw.boot(2)
	s.await("it has booted again", time.Second, s.Saved)
	s.run(50 * time.Millisecond)
	return before, reports
}

func TestAStolenKeyCannotUseUpAnHonestHomesAllowance(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1}).boot()
	home, leader := s.Nodes[6], s.Nodes[0]
	before, reports := overtaken(s, 600, 500)
	forward(home, leader, before, reports...)
	forward(home, leader, before, s.Switches[1].stuck(0, 1))
	if s.run(time.Millisecond); leader.Status.Pending != 1 {
		t.Error("the home's other reports are dropped")
	}
}

func TestMadeUpCopiesAreFoundOut(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1}).boot()
	liar, victim := s.Nodes[6], s.Nodes[0]
	liar.Faulty = true
	before, reports := overtaken(s, 2000, 1)
	for i, raw := range reports {
		e, _ := evidence.Parse(raw)
		reports[i] = evidence.Wrap(evidence.KindReport, make([]byte, len(e.Signature)), e.Body)
	}
	count := offences(victim)
	forward(liar, victim, before, reports...)
	if s.run(10 * time.Millisecond); *count == 0 {
		t.Error("they pass for late reports")
	}
}

func TestUnwantedTrafficIsAnOffence(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1}).boot()
	liar, victim := s.Nodes[6], s.Nodes[1]
	liar.Faulty = true
	// A certificate that is not new is not checked.
	padded := &pb.Certificate{Header: victim.Head.Header.Bytes(), Votes: []*pb.Endorsement{{Signature: make([]byte, 1<<20)}}}
	count := offences(victim)
	for megabytes := range 40 {
		if *count > 0 && megabytes < 30 {
			t.Fatal("a backlog is an offence")
		}
		victim.Deliver(replica.Received{From: liar.Signer.ID, Message: &pb.PeerMessage{Kind: &pb.PeerMessage_Certificate{Certificate: padded}}})
		s.run(time.Millisecond)
	}
	if *count == 0 {
		t.Error("it may go on for ever")
	}
}

// Without a quorum nothing commits, so the allowances grow only with the heartbeats.
func TestRepeatingLargeReportsThroughAnOutageIsNoOffence(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1}).boot()
	s.run(200 * time.Millisecond)
	for _, n := range s.Nodes[4:] {
		n.Kill()
	}
	for _, sw := range s.Switches {
		for i := range uint32(4) {
			sw.ReportFlows(512*i, 512)
		}
	}
	s.run(20 * time.Second)
	s.Nodes[4].Start()
	s.await("all is saved", 3*time.Second, s.Saved)
}

// An earlier release sends all its late entries again at each heartbeat of an outage.
func TestCopiesAreNoOffenceUntilAnOutageHasDrained(t *testing.T) {
	t.Parallel()
	for name, receiver := range map[string]int{"a survivor": 0, "the one that returns": 4} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := stage(t, Config{Seed: 1}).boot()
			earlier, peer := s.Nodes[1], s.Nodes[receiver]
			for _, n := range s.Nodes[4:] {
				n.Kill()
			}
			s.run(time.Second)
			count, late := offences(peer), slices.Repeat([][]byte{s.Switches[0].stuck(0, 1)}, 2000)
			repeat := func(to *Node, every time.Duration) {
				for range 60 {
					forward(earlier, to, to.Head.View, late...)
					s.run(every)
				}
			}
			repeat(s.Nodes[0], 50*time.Millisecond)
			s.Nodes[4].Start()
			s.await("the quorum is back", time.Second, peer.Fresh)
			repeat(peer, time.Millisecond)
			if s.save(time.Second); *count > 0 {
				t.Errorf("%d offences", *count)
			}
			s.run(2 * time.Second)
			earlier.Faulty = true
			if repeat(peer, time.Millisecond); *count == 0 {
				t.Error("it may go on for ever")
			}
		})
	}
}
