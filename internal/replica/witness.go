package replica

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/replica/police"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Whoever was told "saved" is a witness: a switch, a mirror or a desk shows its newest certificate, and so does a peer. Once
// verified, that can show a controller three things: a vote that its disk has forgotten, a final block that it lacks, or
// a fork. A quorum has signed each, so no single key can bring any of them about.
//
// One of an epoch that has ended can show only a fork, and one from before a recovery only a loss; see void.go. For one of
// a later epoch, see later.go.

var errNoFork = errors.New("its certificates show no fork")

// readCommit reads what claims to be a commit certificate, or returns nil.
func readCommit(c *pb.Certificate) *certified {
	h, err := cert.ParseHeader(c.GetHeader())
	if err != nil || c.Kind != cert.Commit || len(c.Votes) > cert.MaxMembers {
		return nil
	}
	return &certified{c, h}
}

// ofKnownEpoch is readCommit for the epochs of the lineage.
func (r *Replica) ofKnownEpoch(shown *pb.Certificate) *certified {
	if c := readCommit(shown); c != nil && r.lineage.At(c.header.Epoch) != nil {
		return c
	}
	return nil
}

// ofThisLog is ofKnownEpoch for the epochs since the last recovery, which put an end to any fork before it.
func (r *Replica) ofThisLog(shown *pb.Certificate) *certified {
	if c := r.ofKnownEpoch(shown); c != nil && c.header.Epoch >= r.roster().LastRecovery {
		return c
	}
	return nil
}

func (r *Replica) verify(c *certified) error {
	_, err := r.lineage.At(c.header.Epoch).VerifyCommit(c.Certificate)
	return err
}

// counts reports whether a certificate that is not of the controller's log may halt it. Retired keys must not, once it has left their epoch.
func (r *Replica) counts(c *certified) bool {
	return c.header.Epoch == r.head.Header.Epoch && r.head.Certificate != nil || r.roster().Stands(r.lineage.At(c.header.Epoch), c.Certificate)
}

// witnessed takes a certificate from outside the cluster. Nearly all tell nothing new, and cost no check. The rest are checked by a job.
func (r *Replica) witnessed(shown *pb.Certificate) {
	c := r.ofThisLog(shown)
	switch {
	case c == nil:
		r.witnessedOutside(shown)
		return
	case r.halted():
		if r.halt.untilBegun {
			r.heedBeginning(shown)
		}
		return
	}
	r.lookUp(c)
	own, present := r.spineOf(c.header.Epoch), c.header.Epoch == r.roster().Epoch
	_, known := own.find(c)
	_, target := r.core.Target()
	news := present && !known && c.header.Height > r.head.Header.Height && (c.header.Term != target.Term || c.header.Height > target.Height)
	if !news && (own.rival(c) == nil || !r.counts(c)) && !slices.ContainsFunc(shown.Votes, r.pastCounter) {
		return
	}
	roster := r.lineage.At(c.header.Epoch)
	r.start(Normal, func() finished {
		if _, err := roster.VerifyCommit(shown); err != nil {
			return func(*Replica) {}
		}
		c.Certificate = cert.Bare(shown)
		return func(r *Replica) { r.believe(c) }
	})
}

// witnessedOutside takes what is no certificate of the epochs since the last recovery.
func (r *Replica) witnessedOutside(shown *pb.Certificate) {
	if c := readCommit(shown); c != nil && r.lineage.Later(&c.header) {
		r.witnessedLater(c)
	} else {
		r.testified(&pb.Testimony{Newest: shown})
	}
}

// lookUp has the kept blocks searched for an unverified certificate that the spine cannot tell from a fork.
func (r *Replica) lookUp(c *certified) {
	if durable.Compare(&c.header, &r.head.Header) < 0 && !r.spineOf(c.header.Epoch).settles(c) {
		r.out.Unsettled = append(r.out.Unsettled, c.Certificate)
	}
}

// recalled takes what the kept blocks hold in place of a certificate that was looked up.
func (r *Replica) recalled(kept, shown *pb.Certificate) {
	if own, c := r.ofThisLog(kept), r.ofThisLog(shown); r.checkFork(own, c) == nil { // A witness may show anything.
		r.contradicted(own, c)
	}
}

// believe acts on a witness's verified certificate.
func (r *Replica) believe(c *certified) {
	if r.counts(c) {
		r.compare(c)
	}
	if !r.halted() {
		r.findForgotten("a switch or a reader", cert.Votes(c.Certificate, &c.header))
		_ = r.core.Learn(c.Certificate) // It has been verified.
	}
}

// contradicted takes a verified certificate that conflicts with one of the controller's own. If it does not count here, it
// does for a peer that has yet to leave its epoch.
func (r *Replica) contradicted(own, c *certified) {
	if fork := (&pb.Fork{One: own.Certificate, Other: c.Certificate}); r.counts(c) {
		r.forked(fork)
	} else {
		r.send(r.core.Others(), &pb.PeerMessage{Kind: &pb.PeerMessage_Fork{Fork: fork}})
	}
}

// onCertificate takes a peer's lock or commit certificate. A peer that is far ahead is shown the head in return, before
// anything is fetched from it: only it can tell that the head is not of its log.
func (r *Replica) onCertificate(from ident.Member, shown *pb.Certificate) error {
	c := r.ofThisLog(shown)
	if c == nil {
		return r.core.Learn(shown)
	}
	if c.header.Epoch < r.roster().Epoch {
		r.chargeFor(r.peer(from), c)
	}
	if rival := r.spineOf(c.header.Epoch).rival(c); rival != nil {
		err := r.verify(c)
		if err == nil {
			r.contradicted(rival, c)
		}
		return err
	}
	if own := &r.head.Header; c.header.Epoch < r.roster().Epoch {
		r.lookUp(c)
	} else if r.head.Certificate != nil && own.Epoch == c.header.Epoch && c.header.Term > own.Term && c.header.Height > own.Height+1 {
		r.sendTo(from, certificateMessage(r.head.Certificate))
	}
	return r.core.Learn(shown)
}

// chargeFor has a peer pay for a certificate of another epoch, which is no offence if it proves nothing.
func (r *Replica) chargeFor(p *peer, c *certified) {
	p.budget.Charge(r.awake, police.Checking(evidence.Work(len(c.Votes))*2*evidence.ReportWork))
}

// showHead shows a head of an earlier epoch to a peer that is about to be asked for a view to replace it with.
func (r *Replica) showHead(p *peer) {
	if c := r.ofThisLog(r.head.Certificate); c != nil && c.header.Epoch < r.roster().Epoch && r.awake >= p.nextHead {
		p.nextHead = r.awake + r.limits.Promise
		r.sendTo(p.id, certificateMessage(c.Certificate))
	}
}

func certificateMessage(c *pb.Certificate) *pb.PeerMessage {
	return &pb.PeerMessage{Kind: &pb.PeerMessage_Certificate{Certificate: c}}
}

// onFork takes the proof that has halted a peer, which repeats it at each pulse. A testimony is costly to judge, and no
// offence if it proves nothing here, so a peer gets no more of them judged than that.
func (r *Replica) onFork(p *peer, fork *pb.Fork) error {
	due := r.awake >= p.nextTestimony
	if due {
		p.nextTestimony = r.awake + r.limits.Pulse
		r.testified(fork.GetVoids())
	}
	switch one, other := r.ofThisLog(fork.GetOne()), r.ofThisLog(fork.GetOther()); {
	case one == nil || other == nil: // The peer may be in another epoch.
	case r.counts(one) && r.counts(other):
		if err := r.checkFork(one, other); err != nil {
			return err
		}
		r.forked(fork)
	case due: // One of the two may count against the controller's own log.
		r.witnessed(fork.One)
		r.witnessed(fork.Other)
	}
	return nil
}

// checkFork checks that two certificates hold, and conflict.
func (r *Replica) checkFork(one, other *certified) error {
	if one == nil || other == nil || one.header.Epoch != other.header.Epoch || !cert.Conflict(&one.header, &other.header) {
		return errNoFork
	}
	for _, c := range []*certified{one, other} {
		if err := r.verify(c); err != nil {
			return fmt.Errorf("%w: %w", errNoFork, err)
		}
	}
	return nil
}

// followSpine compares the certificates that the controller has come by itself.
func (r *Replica) followSpine() {
	for _, commit := range r.out.Commits {
		r.compare(r.ofKnownEpoch(commit.Head.Certificate))
		r.noteBeginning(commit.Head.Header)
	}
	if target, mark := r.core.Target(); mark != r.compared {
		r.compared = mark
		r.compare(r.ofKnownEpoch(target))
	}
}

// spineOf returns the certificates of one of the lineage's epochs. A new spine has the one that ended it.
func (r *Replica) spineOf(epoch uint64) *spine {
	if r.spines[epoch] == nil {
		maps.DeleteFunc(r.spines, func(old uint64, _ *spine) bool { return old+spineEpochs < r.head.Header.Epoch })
		r.spines[epoch] = new(spine)
		if end := readCommit(r.lineage.End(epoch)); end != nil {
			r.spines[epoch].add(end)
		}
	}
	return r.spines[epoch]
}

// compare adds a verified certificate, unless it is nil, to those that are known. It halts the controller if that shows a fork.
func (r *Replica) compare(c *certified) {
	if c == nil {
		return
	}
	own := r.spineOf(c.header.Epoch)
	if rival := own.rival(c); rival == nil {
		own.add(c)
	} else if c.header.Epoch >= r.newestKnown().Roster().LastRecovery {
		r.forked(&pb.Fork{One: rival.Certificate, Other: c.Certificate})
	}
}

func (r *Replica) forked(fork *pb.Fork) {
	if !r.halted() {
		r.stop(haltFor(fork))
		r.storeMemory()
		r.showFork()
	}
}

// haltFor describes a fork that has been verified. A nil one halts nothing.
func haltFor(fork *pb.Fork) halt {
	if fork.GetOne() == nil {
		return halt{}
	}
	one, _ := cert.ParseHeader(fork.One.GetHeader())
	other, _ := cert.ParseHeader(fork.Other.GetHeader())
	return halt{epoch: one.Epoch, fork: fork, why: fmt.Sprintf(
		"the log has forked: version %d of term %d and version %d of term %d are both certified, and are not of one log; "+
			"more controllers than may fail have lied or run on old disks, and only a recovery ends this",
		one.Version(), one.Term, other.Version(), other.Term)}
}

func (r *Replica) showFork() {
	if r.halted() && r.halt.fork != nil {
		r.send(r.core.Others(), &pb.PeerMessage{Kind: &pb.PeerMessage_Fork{Fork: r.halt.fork}})
	}
}
