package replica

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// witnesses takes the certificates that others show.
//
// Whoever was told "saved" is a witness: a switch, a mirror or a desk shows its newest certificate, and so does a peer. Once
// verified, that can show a controller three things: a vote that its disk has forgotten, a final block that it lacks, or
// a fork. A quorum has signed each, so no single key can bring any of them about.
//
// One of an epoch that has ended can show only a fork, and one from before a recovery only a loss; see void.go. For one of
// a later epoch, see later.go.
type witnesses struct {
	*shared
	forks         *forks
	peers         *peers
	recoveryOrder *recoveryOrder
	restart       *restart

	// later is what present members have signed of a certificate of a later epoch.
	later *certified
}

// readCommit reads what claims to be a commit certificate, or returns nil.
func readCommit(c *pb.Certificate) *certified {
	h, err := cert.ParseHeader(c.GetHeader())
	if err != nil || c.Kind != cert.Commit || len(c.Votes) > cert.MaxMembers {
		return nil
	}
	return &certified{c, h}
}

// witnessed takes a certificate from outside the cluster. Nearly all tell nothing new, and cost no check. The rest are checked by a job.
func (w *witnesses) witnessed(shown *pb.Certificate) {
	c := w.forks.ofThisLog(shown)
	switch {
	case c == nil:
		w.witnessedOutside(shown)
		return
	case w.halted():
		if w.halt.untilBegun {
			w.recoveryOrder.heedBeginning(shown)
		}
		return
	}
	w.forks.lookUp(c)
	own, present := w.forks.spineOf(c.header.Epoch), c.header.Epoch == w.roster().Epoch
	_, known := own.find(c)
	_, target := w.core.Target()
	news := present && !known && c.header.Height > w.head.Header.Height && (c.header.Term != target.Term || c.header.Height > target.Height)
	if !news && (own.rival(c) == nil || !w.forks.counts(c)) && !slices.ContainsFunc(shown.Votes, w.restart.pastCounter) {
		return
	}
	roster := w.lineage.At(c.header.Epoch)
	w.start(Normal, func() finished {
		if _, err := roster.VerifyCommit(shown); err != nil {
			return func(*Replica) {}
		}
		c.Certificate = cert.Bare(shown)
		return func(r *Replica) { r.witnesses.believe(c) }
	})
}

// witnessedOutside takes what is no certificate of the epochs since the last recovery.
func (w *witnesses) witnessedOutside(shown *pb.Certificate) {
	if c := readCommit(shown); c != nil && w.lineage.Later(&c.header) {
		w.witnessedLater(c)
	} else {
		w.testified(&pb.Testimony{Newest: shown})
	}
}

// believe acts on a witness's verified certificate.
func (w *witnesses) believe(c *certified) {
	if w.forks.counts(c) {
		w.forks.compare(c)
	}
	if !w.halted() {
		w.restart.findForgotten("a switch or a reader", cert.Votes(c.Certificate, &c.header))
		_ = w.core.Learn(c.Certificate) // It has been verified.
	}
}

func certificateMessage(c *pb.Certificate) *pb.PeerMessage {
	return &pb.PeerMessage{Kind: &pb.PeerMessage_Certificate{Certificate: c}}
}

// onFork takes the proof that has halted a peer, which repeats it at each pulse. A testimony is costly to judge, and no
// offence if it proves nothing here, so a peer gets no more of them judged than that.
func (w *witnesses) onFork(p *peer, fork *pb.Fork) error {
	due := w.awake >= p.nextTestimony
	if due {
		p.nextTestimony = w.awake + w.limits.Pulse
		w.testified(fork.GetVoids())
	}
	switch one, other := w.forks.ofThisLog(fork.GetOne()), w.forks.ofThisLog(fork.GetOther()); {
	case one == nil || other == nil: // The peer may be in another epoch.
	case w.forks.counts(one) && w.forks.counts(other):
		if err := w.forks.check(one, other); err != nil {
			return err
		}
		w.forks.forked(fork)
	case due: // One of the two may count against the controller's own log.
		w.witnessed(fork.One)
		w.witnessed(fork.Other)
	}
	return nil
}

// testified follows a testimony's changes if they lead on from the lineage. Otherwise they may show a fork, a void order or a loss.
func (w *witnesses) testified(t *pb.Testimony) {
	lineage := w.lineage
	if w.halted() || !lineage.Suspects(t) && !lineage.Misses(t.GetNewest()) {
		return
	}
	if unknown := lineage.Unknown(t.Changes); len(unknown) > 0 && w.forks.ofThisLog(unknown[0].GetCertificate()) != nil {
		w.witnessed(unknown[0].GetCertificate())
	}
	w.start(Normal, func() finished {
		if next, _ := lineage.Advance(0, t.Changes); next != lineage {
			return func(r *Replica) {
				if r.catchingUp.newestKnown() == lineage {
					_ = r.headFor(next) // There is no peer to blame for a void order.
				}
			}
		}
		verdict := lineage.Judge(t)
		if verdict == nil {
			late, proof := lineage.Outlived(t)
			return func(r *Replica) {
				if proof != nil && r.lineage == lineage {
					r.recoveryOrder.noteOutlived(late, proof)
				}
			}
		}
		return func(r *Replica) {
			switch {
			case r.lineage != lineage || r.halted():
			case r.recoveryOrder.inTime(verdict):
				r.stop(r.recoveryOrder.haltForVoid(verdict))
				r.disk.storeMemory()
				r.forks.show()
			default:
				r.recoveryOrder.noteOutlived(verdict.Late, verdict.Proof)
			}
		}
	})
}
