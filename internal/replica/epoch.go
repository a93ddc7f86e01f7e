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

// epochsAtOnce is how many epoch changes answer one ping, unless the last is a recovery.
const epochsAtOnce = 8

var (
	errDisordered     = errors.New("its changes of epoch do not follow one another")
	errFalseBeginning = errors.New("its certificate is not of the epoch that its recovery order begins")
)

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
	}
	if proven := next.InEffect(r.roster().Epoch, nil); proven.Roster().Epoch > r.roster().Epoch {
		r.send(old.Others(), r.news(proven, r.roster().Epoch))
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

// onNews takes a peer's changes as far as they are in effect. An order alone is never enough, whatever this controller has seen:
// the operators may have abandoned it. One that they carry out reaches the first quorum from them, by 'recover apply'.
func (r *Replica) onNews(from ident.Member, news *pb.EpochNews) error {
	c, changes := &r.recovery, news.GetChanges()
	if n := len(changes); n > 0 && news.Begun == nil && c.unbegun != nil && bytes.Equal(changes[n-1].GetRoster(), c.unbegun.Raw) {
		r.doubt(from, cert.ErrNotBegun)
		return nil
	}
	known := r.newestKnown()
	offered := known
	for _, change := range changes {
		next, err := r.extend(offered, change)
		switch {
		case err != nil:
			return err
		case next == offered && offered != known:
			return errDisordered
		}
		offered = next
	}
	proven := offered.InEffect(known.Roster().Epoch, news.GetBegun())
	if proven != offered {
		if news.Begun != nil {
			return errFalseBeginning
		}
		c.unbegun = offered.Roster()
		r.doubt(from, cert.ErrNotBegun)
	}
	return r.headFor(proven)
}

// introduced takes a change that the mesh has found to be in effect. There is no peer to blame for a void one.
func (r *Replica) introduced(change *pb.EpochChange) {
	if next, err := r.extend(r.newestKnown(), change); err == nil {
		_ = r.headFor(next) // The certificate has been verified.
	}
}

func (r *Replica) newestKnown() *cert.Lineage { return cmp.Or(r.recovery.next, r.lineage) }

// extend returns a lineage with a change, once that is verified. A change of any epoch but
// the next is dropped: an honest peer sends what is missing in answer to a ping.
func (r *Replica) extend(known *cert.Lineage, change *pb.EpochChange) (*cert.Lineage, error) {
	c := &r.recovery
	var claimed pb.Roster
	if err := claimed.UnmarshalVT(change.GetRoster()); err != nil || claimed.Epoch != known.Roster().Epoch+1 {
		return known, err
	}
	if c.void != nil && bytes.Equal(change.Roster, c.voidRoster) {
		return nil, c.void
	}
	next, err := known.FollowAs(r.self.ID, r.memory(), r.head.Header, change)
	if errors.Is(err, cert.ErrVoid) {
		c.void, c.voidRoster = err, change.Roster
	}
	return next, err
}

// headFor takes note of a lineage that is in effect, if it is news. A controller that is only a few
// blocks short of the epoch's last gets a moment to fetch them, which is quicker than a transfer.
func (r *Replica) headFor(next *cert.Lineage) error {
	if next.Roster().Epoch <= r.newestKnown().Roster().Epoch {
		return nil
	}
	c, changes := &r.recovery, next.Since(r.roster().Epoch)
	c.next, c.nextBy = next, r.awake
	last := changes[0].GetCertificate()
	if last == nil {
		return nil
	}
	if len(changes) == 1 && !r.behind() {
		c.nextBy += 2 * r.limits.Heartbeat
	}
	return r.core.Learn(last)
}

func (r *Replica) showEpochs(to ident.Member, theirs uint64) {
	r.sendTo(to, r.news(r.lineage.Through(theirs+epochsAtOnce), theirs))
}

func (r *Replica) news(l *cert.Lineage, since uint64) *pb.PeerMessage {
	news := &pb.EpochNews{Changes: l.Since(since)}
	if !l.Begun(since, nil) {
		news.Begun, _ = r.core.Target()
	}
	return &pb.PeerMessage{Kind: &pb.PeerMessage_EpochNews{EpochNews: news}}
}
