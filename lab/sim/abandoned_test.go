package sim

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestOneLiarStopsNoControllerWithAnAbandonedOrder(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		acceptLoss bool
		removed    []ident.Member
		// wiped lose their disks, and away are down from before the draft.
		wiped, away []int
	}{
		"it accepts a loss, and removes three":   {acceptLoss: true, removed: []ident.Member{5, 6, 7}},
		"it keeps one with an empty disk":        {wiped: []int{7}},
		"it removes a site, which has come back": {removed: []ident.Member{5, 6, 7}, away: []int{5, 6, 7}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := stage(t, Config{Seed: 1}).boot()
			s.Nodes[0].Faulty = true
			for _, id := range c.away {
				s.Nodes[id-1].Kill()
			}
			s.run(time.Second)
			top, lossUntil := s.Oracle.Top, int64(0)
			if c.acceptLoss {
				lossUntil = top.Header.Time
			}
			order := chain.Of(s.Cluster).Drafted(top.View, lossUntil, c.removed...).Since(1)[0]
			if c.away == nil {
				s.save(time.Second)
			}
			for _, id := range c.wiped {
				s.Nodes[id-1].Wipe()
			}
			for _, n := range s.Nodes[1:] {
				n.Start()
				n.Deliver(replica.Received{From: 1, Message: epochMessage(order)})
			}
			s.Nodes[0].Kill()
			s.save(5 * time.Second)
			s.await("every honest controller votes in the first epoch", 5*time.Second, func() bool {
				return len(where(s.Nodes[1:], func(n *Node) bool { return n.Voting() && n.Status.Lineage.Roster().Epoch == 1 })) == 6
			})
		})
	}
}

// One of five newcomers never starts, so the first quorum needs a kept controller that was not sealed. The other has lost its disk.
func TestKeptControllersWaitForTheirOperatorsOrTheFirstBlock(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1}).boot()
	kept := s.Nodes[5:7]
	for _, n := range s.Nodes[:5] {
		n.Kill()
	}
	s.run(time.Second)
	files := map[string]snapshot.Snapshot{"backup": must.Get(kept[0].folder().Backup())}
	order, start, joiners, err := s.Operators.order(files, kept, true)
	must.Pass(t, err)
	apply := func(n *Node) {
		n.Kill()
		must.Pass(t, n.enter(order, start, true))
		n.Start()
	}
	for _, n := range joiners[1:] {
		apply(n)
	}
	kept[1].Wipe()
	kept[1].Start()
	s.run(2 * time.Second)
	if entered := where(kept, func(n *Node) bool { return n.Status.Lineage.Roster().Epoch > 1 }); len(entered) > 0 {
		t.Fatalf("%v followed an order that had not begun", entered)
	}
	apply(kept[0])
	s.await("the wiped one follows, and both vote", 10*time.Second, func() bool {
		return len(where(kept, func(n *Node) bool { return n.Voting() && n.Head.Header.Epoch == 2 })) == len(kept)
	})
	s.save(5 * time.Second)
}

func TestAnOrderWithACertificateOfTheOldEpochIsAnOffence(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1}).boot()
	s.Nodes[0].Faulty = true
	victim, top, fined := s.Nodes[6], s.Oracle.Top, false
	victim.Watch = func(e *replica.Effects) {
		for _, o := range e.Offences {
			fined = fined || !o.Doubtful
		}
	}
	news := &pb.EpochNews{Changes: chain.Of(s.Cluster).Drafted(top.View, top.Header.Time, 7).Since(1)}
	news.Changes[0].GetRecovery().First = top.Certificate
	victim.Deliver(replica.Received{From: 1, Message: &pb.PeerMessage{Kind: &pb.PeerMessage_EpochNews{EpochNews: news}}})
	if s.run(200 * time.Millisecond); !fined || !victim.Voting() {
		t.Errorf("fined: %v%s", fined, s.Summary())
	}
}
