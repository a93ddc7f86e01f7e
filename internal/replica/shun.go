package replica

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/cairn-sdn/cairn/internal/accuse"
	"github.com/cairn-sdn/cairn/internal/cert"
	"github.com/cairn-sdn/cairn/internal/evidence"
	"github.com/cairn-sdn/cairn/internal/intake"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// shunning is what a peer has earned by an offence.
type shunning struct {
	until time.Duration
	// pardon is the peer's at the time. A new one ends the shunning.
	pardon uint64
	// wholly is set if nothing that it sends is acted on.
	wholly bool
	// grounds, unless nil, is the offence for which its connection is to be left unread from hearingEnds.
	hearingEnds time.Duration
	grounds     error
}

func (r *Replica) shun(p *peer, wholly bool) {
	p.shunned = shunning{until: r.awake + 2*r.timing.Promise, pardon: r.head.View.Plan().Pardon(p.id), wholly: wholly}
	r.pool.Shun(p.id)
}

// shuns reports whether the controller refuses a peer's entries and blocks, at the least.
func (r *Replica) shuns(p *peer) bool { return r.shunsWithin(p, 0) }

func (r *Replica) shunsWholly(p *peer) bool { return r.shuns(p) && p.shunned.wholly }

// shunsWithin reports whether it does, or did less than so long ago.
func (r *Replica) shunsWithin(p *peer, d time.Duration) bool {
	s := &p.shunned
	return s.until > 0 && r.awake < s.until+d && s.pardon == r.head.View.Plan().Pardon(p.id)
}

// onProbation reports whether to deny a peer the answers that keep it fresh. It then sends its switches to
// other homes, rather than take reports that it cannot pass on. That lasts a little longer than the
// shunning, so that one that lies again at once does not call them back in between.
func (r *Replica) onProbation(p *peer) bool { return r.shunsWithin(p, r.timing.Promise/2) }

// ignores reports whether to drop a message unread.
func (r *Replica) ignores(p *peer, m *pb.PeerMessage) bool {
	switch {
	case !r.shuns(p):
		return false
	case m.GetVote().GetKind() == cert.Complaint && !p.shunned.wholly:
		// A liar's complaint is not wanted, unless the leader has stopped and it may be the fifth.
		return r.now.Sub(r.chain.committed) < r.watch.judge.Silence()
	}
	return p.shunned.wholly || m.GetBatch() != nil || m.GetBlock() != nil
}

// sample verifies one entry of a batch off the loop, a few times between heartbeats at most, and
// proves what it can against the sender.
func (r *Replica) sample(p *peer, b *pb.Batch, index int) {
	named := r.charges.named(intake.Offer{Batch: b})
	if named == nil || p.samples == 0 || p.sampling {
		return
	}
	p.samples, p.sampling = p.samples-1, true
	r.start(Normal, func() finished {
		e, flaw := evidence.Parse(b.Entries[index])
		if flaw == nil && e.Report != nil {
			flaw = cmp.Or(named.Screen(e), named.Verify([]*evidence.Entry{e})[0])
		}
		if flaw == nil {
			return func(*Replica) { p.sampling = false }
		}
		proof, err := accuse.BadBatch(named, b, index)
		return func(r *Replica) {
			p.sampling = false
			r.prove(proof, err)
			r.contain(p.id, fmt.Errorf("it forwarded an invalid entry: %w", flaw))
		}
	})
}

// hear looks into a shunned peer's batch, if it is one, so that a lesser offence is no shelter from
// conviction. If the peer's hearing is over, it has the driver stop reading that peer.
func (r *Replica) hear(p *peer, b *pb.Batch) {
	if n := len(b.GetEntries()); n > 0 && n <= evidence.MaxBlockEntries && !r.convicted(p) {
		r.sample(p, b, rand.New(r.random).IntN(n)) //nolint:gosec // Its source is ChaCha8, with a secret seed.
	}
	if s := &p.shunned; s.grounds != nil && (r.awake >= s.hearingEnds || r.convicted(p)) {
		r.out.Offences = append(r.out.Offences, Offence{Member: p.id, Err: s.grounds})
		s.grounds = nil
	}
}

func (r *Replica) convicted(p *peer) bool { return r.head.View.Standing(p.id).Convicted }
