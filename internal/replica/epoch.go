package replica

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cairn-sdn/cairn/internal/replica/consensus"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/replica/pace"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// epochsAtOnce is how many epoch changes answer one ping, unless it takes more to show the last in effect.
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
	r.order, r.lanes = order{}, nil
	r.monitor = monitor{shared: &r.shared, chain: &r.chain, order: &r.order, peers: &r.peers, restart: &r.restart, judge: pace.NewJudge(roster.N(), roster.F())}
	r.chain.checker.Clear()
	r.home.Restart()
	r.beginTerm()
}

// endEpoch moves on from a head that ends the epoch.
func (r *Replica) endEpoch() {
	if r.catchingUp.next == nil {
		var err error
		r.catchingUp.next, err = r.lineage.Follow(&pb.EpochChange{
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
	if c := &r.catchingUp; c.next != nil && r.awake >= c.nextBy {
		r.enterEpoch()
	}
}

// enterEpoch leaves the present epoch for the newest that is known. The core must have been drained.
//
// Liars may be the only ones to have seen the epoch's last block certified. Its honest voters, who have
// stored it, are then the only source of the new anchor. So they work it out from their blocks, however far
// they had got with checking those. The others fetch it, and keep their blocks until they have it.
func (r *Replica) enterEpoch() {
	old, next := r.core, r.catchingUp.next
	changes, memory := next.Since(r.roster().Epoch), old.Memory()
	for _, change := range changes {
		r.disk.store(&pb.Record{Kind: &pb.Record_Epoch{Epoch: change}})
	}
	r.sendNews(old.Others(), next.News(r.roster().Epoch, nil))
	r.disk.sync, r.lineage, r.catchingUp.next = true, next, nil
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
		r.restart.startProbe()
	}
	r.advanceRestart()
}

// onNews takes a peer's changes. It sends what is missing before them in answer to a ping.
func (r *Replica) onNews(changes []*pb.EpochChange) error {
	c := &r.catchingUp
	if c.void != nil && slices.ContainsFunc(changes, func(change *pb.EpochChange) bool { return bytes.Equal(change.GetRoster(), c.refused.Roster().Raw) }) {
		return c.void
	}
	next, err := r.catchingUp.newestKnown().Advance(0, changes)
	if errors.Is(err, cert.ErrGap) {
		return nil
	} else if err != nil {
		return err
	}
	return r.headFor(next)
}

// introduced takes a change that the mesh has found to be in effect. There is no peer to blame for a void one.
func (r *Replica) introduced(change *pb.EpochChange) {
	if next, err := r.catchingUp.newestKnown().Follow(change); err == nil {
		_ = r.headFor(next)
	}
}

// headFor takes note of a lineage that is in effect, if it is news and is not void. A controller that is only a few
// blocks short of the epoch's last gets a moment to fetch them, which is quicker than a transfer.
func (r *Replica) headFor(next *cert.Lineage) error {
	c, known := &r.catchingUp, r.catchingUp.newestKnown()
	if next == known {
		return nil
	}
	if err := next.Binds(known, r.self.ID, r.memory(), r.head.Header); err != nil {
		c.void, c.refused = err, next
		return err
	}
	changes := next.Since(r.roster().Epoch)
	c.next, c.nextBy = next, r.awake
	last := changes[0].GetCertificate()
	if last == nil {
		return nil
	}
	r.forks.compare(readCommit(last))
	if len(changes) == 1 && !r.catchingUp.behind() {
		c.nextBy += 2 * r.limits.Heartbeat
	}
	return r.core.Learn(last)
}

func (r *Replica) showEpochs(to ident.Member, theirs uint64) {
	newest, _ := r.core.Target()
	r.sendNews([]ident.Member{to}, r.lineage.Through(theirs+epochsAtOnce).News(theirs, newest))
}

func (r *Replica) sendNews(to []ident.Member, changes []*pb.EpochChange) {
	if len(changes) > 0 {
		r.send(to, &pb.PeerMessage{Kind: &pb.PeerMessage_EpochNews{EpochNews: &pb.EpochNews{Changes: changes}}})
	}
}
