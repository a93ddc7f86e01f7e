package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Whoever was told "saved" is a witness: a switch, a mirror or a desk shows its newest certificate, and so does a peer. Once
// verified, and only in its own epoch, that can show a controller three things: a vote that its disk has forgotten, a final
// block that it lacks, or a fork. A quorum has signed each, so no single key can bring any of them about.

var errNoFork = errors.New("its certificates show no fork")

// ofThisEpoch reads what claims to be a commit certificate of the present epoch, or returns nil.
func (r *Replica) ofThisEpoch(c *pb.Certificate) *certified {
	h, err := cert.ParseHeader(c.GetHeader())
	if err != nil || c.Kind != cert.Commit || h.Epoch != r.roster().Epoch || len(c.Votes) > cert.MaxMembers {
		return nil
	}
	return &certified{c, h}
}

// witnessed takes a certificate from outside the cluster. Nearly all tell nothing new, and cost no check. The rest are checked by a job.
func (r *Replica) witnessed(shown *pb.Certificate) {
	c := r.ofThisEpoch(shown)
	switch {
	case c == nil:
		r.testified(&pb.Testimony{Newest: shown})
		return
	case r.halted():
		if r.halt.untilBegun {
			r.heedBeginning(shown)
		}
		return
	}
	if c.header.Height < r.head.Header.Height && !r.ownSpine().settles(c) {
		r.out.Unsettled = append(r.out.Unsettled, shown)
	}
	_, known := r.ownSpine().find(c)
	_, target := r.core.Target()
	news := !known && c.header.Height > r.head.Header.Height && (c.header.Term != target.Term || c.header.Height > target.Height)
	if !news && r.ownSpine().rival(c) == nil && !slices.ContainsFunc(shown.Votes, r.pastCounter) {
		return
	}
	roster := r.roster()
	r.start(Normal, func() finished {
		if _, err := roster.VerifyCommit(shown); err != nil {
			return func(*Replica) {}
		}
		c.Certificate = cert.Bare(shown)
		return func(r *Replica) {
			if roster == r.roster() {
				r.believe(c)
			}
		}
	})
}

// believe acts on a witness's verified certificate.
func (r *Replica) believe(c *certified) {
	if r.compare(c); r.halted() {
		return
	}
	r.findForgotten("a switch or a reader", cert.Votes(c.Certificate, &c.header))
	_ = r.core.Learn(c.Certificate) // It has been verified.
}

// onCertificate takes a peer's lock or commit certificate. A peer that is far ahead is shown the head in return, before
// anything is fetched from it: only it can tell that the head is not of its log.
func (r *Replica) onCertificate(from ident.Member, shown *pb.Certificate) error {
	c := r.ofThisEpoch(shown)
	if c != nil && r.ownSpine().rival(c) != nil {
		_, err := r.roster().VerifyCommit(shown)
		if err == nil {
			r.compare(c)
		}
		return err
	}
	if own := r.ofThisEpoch(r.head.Certificate); c != nil && own != nil && c.header.Term > own.header.Term && c.header.Height > own.header.Height+1 {
		r.sendTo(from, &pb.PeerMessage{Kind: &pb.PeerMessage_Certificate{Certificate: own.Certificate}})
	}
	return r.core.Learn(shown)
}

// onFork takes the proof that has halted a peer, which repeats it at each pulse. A testimony is costly to judge, and no
// offence if it proves nothing here, so a peer gets no more of them judged than that.
func (r *Replica) onFork(p *peer, fork *pb.Fork) error {
	if r.awake >= p.nextTestimony {
		p.nextTestimony = r.awake + r.limits.Pulse
		r.testified(fork.GetVoids())
	}
	return r.judgeFork(fork)
}

// judgeFork halts the controller if two certificates hold, and conflict.
func (r *Replica) judgeFork(fork *pb.Fork) error {
	one, other := r.ofThisEpoch(fork.GetOne()), r.ofThisEpoch(fork.GetOther())
	if one == nil || other == nil || r.halted() {
		return nil // The peer may be in another epoch.
	}
	if !conflict(one, other) {
		return errNoFork
	}
	for _, c := range []*certified{one, other} {
		if _, err := r.roster().VerifyCommit(c.Certificate); err != nil {
			return fmt.Errorf("%w: %w", errNoFork, err)
		}
	}
	r.forked(fork)
	return nil
}

// followSpine compares the certificates that the controller has come by itself.
func (r *Replica) followSpine() {
	for _, commit := range r.out.Commits {
		r.compare(r.ofThisEpoch(commit.Head.Certificate))
		r.noteBeginning(commit.Head.Header)
	}
	if target, mark := r.core.Target(); mark != r.compared {
		r.compared = mark
		r.compare(r.ofThisEpoch(target))
	}
}

func (r *Replica) ownSpine() *spine {
	if len(r.spine) > 0 && r.spine[0].header.Epoch != r.roster().Epoch {
		r.spine = nil
	}
	return &r.spine
}

// compare adds a verified certificate, unless it is nil, to those that are known. It halts the controller if that shows a fork.
func (r *Replica) compare(c *certified) {
	if c == nil || r.halted() {
		return
	}
	if rival := r.ownSpine().rival(c); rival != nil {
		r.forked(&pb.Fork{One: rival.Certificate, Other: c.Certificate})
	} else {
		r.spine.add(c)
	}
}

func (r *Replica) forked(fork *pb.Fork) {
	r.stop(haltFor(fork))
	r.storeMemory()
	r.showFork()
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
