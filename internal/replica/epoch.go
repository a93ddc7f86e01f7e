package replica

import (
	"github.com/cairn-sdn/cairn/internal/cert"
	"github.com/cairn-sdn/cairn/internal/consensus"
	"github.com/cairn-sdn/cairn/internal/ident"
	"github.com/cairn-sdn/cairn/internal/pace"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// epochsAtOnce is how many epoch changes answer one ping.
const epochsAtOnce = 8

// startEpoch makes the core and the judge for the newest roster.
func (r *Replica) startEpoch(memory consensus.Memory) {
	roster := r.roster()
	if r.head.Header.Epoch == roster.Epoch {
		r.core = consensus.New[applied](r.self, roster, r.head.Header, r.head.Certificate, memory)
		r.core.Rebase(r.head.Header, r.head.Certificate, emptyBlock(r.head.View))
	} else {
		anchor, _ := r.lineage.Anchor()
		r.core = consensus.New[applied](r.self, roster, anchor, nil, memory)
	}
	r.watch = watch{judge: pace.NewJudge(r.timing, roster.N(), roster.F()), reviewed: r.awake}
	r.beginTerm()
}

// endEpoch moves on from a head that ends the epoch.
func (r *Replica) endEpoch() {
	next, err := r.lineage.Follow(&pb.EpochChange{
		Roster: r.head.View.Plan().Roster().Raw, Proof: &pb.EpochChange_Certificate{Certificate: r.head.Certificate},
	})
	if err != nil {
		panic("replica: a certified block names a roster that does not follow: " + err.Error())
	}
	r.enterEpoch(next)
}

// enterEpoch leaves the present epoch for good. If the head is not the new anchor, catchUp fetches that.
func (r *Replica) enterEpoch(next *cert.Lineage) {
	// What the old core has not handed over by now has not been sent, and never will be.
	old := r.core
	change := next.Since(r.roster().Epoch)[0]
	r.store(&pb.Record{Kind: &pb.Record_Epoch{Epoch: change}})
	r.disk.sync, r.lineage, r.recovery.next = true, next, nil
	r.send(old.Others(), epochMessage(change))

	if head := r.head.Enter(next); head.Header != r.head.Header {
		r.pool.Jump(head.View)
		r.publish(Commit{Head: head, CaughtUp: true})
	}
	r.startEpoch(consensus.Memory{Incarnation: r.restart.incarnation, Counter: old.Counter()})
	r.core.Inherit(old)
	r.peers.freshness.Forget()
	if r.restart.open {
		r.startProbe()
	}
	r.advanceRestart()
}

// onEpochChange takes word of the next epoch. A controller that is only a few blocks short of the
// last one gets a moment to fetch them, which is quicker than a transfer.
func (r *Replica) onEpochChange(change *pb.EpochChange) error {
	c := &r.recovery
	var roster pb.Roster
	if err := roster.UnmarshalVT(change.GetRoster()); err != nil {
		return err
	}
	if c.next != nil && roster.Epoch > c.next.Roster().Epoch {
		r.enterEpoch(c.next)
	}
	if c.next != nil || roster.Epoch != r.roster().Epoch+1 {
		return nil
	}
	next, err := r.lineage.Follow(change)
	if err != nil {
		return err
	}
	if change.GetCertificate() == nil || r.behind() {
		r.enterEpoch(next)
		return nil
	}
	c.next, c.nextBy = next, r.awake+2*r.timing.Heartbeat()
	return r.core.Learn(change.GetCertificate())
}

func (r *Replica) showEpochs(to ident.Member, theirs uint64) {
	changes := r.lineage.Since(theirs)
	for _, change := range changes[:min(len(changes), epochsAtOnce)] {
		r.sendTo(to, epochMessage(change))
	}
}

func epochMessage(change *pb.EpochChange) *pb.PeerMessage {
	return &pb.PeerMessage{Kind: &pb.PeerMessage_EpochChange{EpochChange: change}}
}
