package replica

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/cairn-sdn/cairn/internal/replica/consensus"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/replica/pace"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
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
	r.setLimits()
	r.monitor, r.order, r.lanes = monitor{judge: pace.NewJudge(roster.N(), roster.F())}, order{}, nil
	r.chain.checker.Clear()
	r.home.Restart()
	r.beginTerm()
}

// endEpoch moves on from a head that ends the epoch.
func (r *Replica) endEpoch() {
	if r.recovery.next == nil {
		var err error
		r.recovery.next, err = r.lineage.Follow(&pb.EpochChange{
			Roster: r.head.View.Plan().Roster().Raw, Proof: &pb.EpochChange_Certificate{Certificate: r.head.Certificate},
		})
		if err != nil {
			panic("replica: a certified block names a roster that does not follow: " + err.Error())
		}
	}
	r.enterEpoch()
}

// followEpoch enters an epoch that has begun elsewhere, once the time for fetching the old one's blocks is up.
func (r *Replica) followEpoch() {
	if c := &r.recovery; c.next != nil && r.awake >= c.nextBy {
		r.enterEpoch()
	}
}

// enterEpoch leaves the present epoch for the newest that is known. The core must have been drained.
//
// Liars may be the only ones to have seen the epoch's last block certified. Its honest voters, who have
// stored it, are then the only source of the new anchor. So they work it out from their blocks, however far
// they had got with checking those. The others fetch it, and keep their blocks until they have it.
func (r *Replica) enterEpoch() {
	old, next := r.core, r.recovery.next
	changes, memory := next.Since(r.roster().Epoch), old.Memory()
	for _, change := range changes {
		r.store(&pb.Record{Kind: &pb.Record_Epoch{Epoch: change}})
		r.send(old.Others(), epochMessage(change))
	}
	r.disk.sync, r.lineage, r.recovery.next = true, next, nil
	r.display.backlog = slices.DeleteFunc(r.display.backlog, func(w waiting) bool { return next.GivenUp(w.Head.Header) })

	stored := durable.PoolOf(memory.Blocks)
	if last, blocks := stored.Reach(r.head, changes[0].GetCertificate()); blocks != nil {
		r.publish(Commit{Head: last, Blocks: blocks, CaughtUp: true})
	}
	if anchor := stored.Enter(r.head, next); anchor.Header != r.head.Header {
		r.publish(Commit{Head: anchor, CaughtUp: true})
	}
	r.startEpoch(consensus.Memory{Incarnation: r.restart.incarnation, Counter: memory.Counter, Blocks: memory.Blocks})
	r.core.Inherit(old)
	r.peers.freshness.Forget()
	if r.restart.open {
		r.startProbe()
	}
	r.advanceRestart()
}

// onEpochChange takes note of a change that follows the newest known one, once it is verified. Any other
// is dropped: an honest peer sends what is missing in answer to a ping. A controller that is only a few
// blocks short of the epoch's last gets a moment to fetch them, which is quicker than a transfer.
func (r *Replica) onEpochChange(change *pb.EpochChange) error {
	c := &r.recovery
	known := cmp.Or(c.next, r.lineage)
	var claimed pb.Roster
	if err := claimed.UnmarshalVT(change.GetRoster()); err != nil || claimed.Epoch != known.Roster().Epoch+1 {
		return err
	}
	if c.void != nil && bytes.Equal(change.Roster, c.voidRoster) {
		return c.void
	}
	next, err := known.FollowAs(r.self.ID, r.memory(), r.head.Header, change)
	if errors.Is(err, cert.ErrVoid) {
		c.void, c.voidRoster = err, change.Roster
	}
	if err != nil {
		return err
	}
	c.next, c.nextBy = next, r.awake
	if known != r.lineage || change.GetCertificate() == nil {
		return nil
	}
	if !r.behind() {
		c.nextBy += 2 * r.limits.Heartbeat
	}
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
