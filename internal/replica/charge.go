package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/accuse"
	"github.com/cairn-sdn/cairn/internal/cert"
	"github.com/cairn-sdn/cairn/internal/consensus"
	"github.com/cairn-sdn/cairn/internal/evidence"
	"github.com/cairn-sdn/cairn/internal/ident"
	"github.com/cairn-sdn/cairn/internal/intake"
	"github.com/cairn-sdn/cairn/internal/view"
)

// viewLife is how long a view is kept for judging the batches that name it.
const viewLife = time.Second

// charges holds what it takes to turn lies into proofs.
type charges struct {
	// views holds the recent final views, oldest first.
	views []datedView
	// waiting holds, for each peer, one bad entry under a version that is not final here yet.
	waiting []suspicion
}

type datedView struct {
	*view.View
	until time.Time
}

type suspicion struct {
	intake.Offer
	err   error
	since time.Time
}

func (c *charges) remember(now time.Time, v *view.View) {
	if n := len(c.views); n > 0 {
		c.views[n-1].until = now.Add(viewLife)
	}
	for len(c.views) > 0 && (now.After(c.views[0].until) || c.views[len(c.views)-1].Version() > v.Version()) {
		c.views[0], c.views = datedView{}, c.views[1:]
	}
	c.views = append(c.views, datedView{View: v})
}

// named returns the view that a batch names, or nil.
func (c *charges) named(offer intake.Offer) *view.View {
	i, found := slices.BinarySearchFunc(c.views, offer.Batch.Version, func(v datedView, version uint64) int {
		return cmp.Compare(v.Version(), version)
	})
	if root, err := ident.HashOf(offer.Batch.Root); !found || err != nil || c.views[i].Root() != root {
		return nil
	}
	return c.views[i].View
}

// chargeBatch looks at an entry of a peer's batch that was refused. Most are honest copies of a report
// that has committed since; it is a lie only if the view that the batch names refuses it too, or if
// the caller is certain.
func (r *Replica) chargeBatch(offer intake.Offer, err error, certain bool) {
	c := &r.charges
	named := c.named(offer)
	switch {
	case named != nil && (certain || refuses(named, offer)):
		certain = true
		r.prove(accuse.BadBatch(named, offer.Batch, offer.Index))
	case named != nil:
	case offer.Batch.Version > r.head.View.Version():
		if !slices.ContainsFunc(c.waiting, func(s suspicion) bool { return s.From == offer.From }) {
			c.waiting = append(c.waiting, suspicion{offer, err, r.now})
		}
	case !certain:
		r.doubt(offer, err)
	}
	if certain {
		r.contain(offer.From, fmt.Errorf("it forwarded an invalid entry: %w", err))
	}
}

func refuses(v *view.View, offer intake.Offer) bool {
	e, err := evidence.Parse(offer.Batch.Entries[offer.Index])
	return err != nil || v.Screen(e) != nil
}

// doubt records an entry that was refused under a root that is old or unknown, once a heartbeat.
// Its sender may just be late, but nothing tells that from a replay.
func (r *Replica) doubt(offer intake.Offer, err error) {
	if p := r.peer(offer.From); !p.doubted {
		p.doubted = true
		err = fmt.Errorf("it forwarded an entry under an old or unknown root: %w", err)
		r.out.Offences = append(r.out.Offences, Offence{Member: offer.From, Err: err, Doubtful: true})
	}
}

// retryCharges takes up the suspicions whose versions have arrived, or never will.
func (r *Replica) retryCharges() {
	waiting := r.charges.waiting
	r.charges.waiting = nil
	for _, s := range waiting {
		switch {
		case s.Batch.Version <= r.head.View.Version():
			r.chargeBatch(s.Offer, s.err, errors.Is(s.err, view.ErrForged))
		case r.now.Sub(s.since) < viewLife:
			r.charges.waiting = append(r.charges.waiting, s)
		default:
			r.doubt(s.Offer, s.err)
		}
	}
}

// chargeBlock proves a block's invalid entry against its proposer, if that can be done.
func (r *Replica) chargeBlock(n *node, index int) {
	r.prove(accuse.BadBlock(n.Parent().State.view, n.Block, index))
}

// chargeLies deals with all that the core holds against its peers.
func (r *Replica) chargeLies(out *consensus.Output[applied]) {
	for _, o := range out.Offences {
		if bad := new(intake.EntryError); errors.As(o.Err, &bad) {
			r.contain(o.Member, o.Err)
		} else {
			r.offence(o.Member, o.Err)
		}
	}
	for _, pair := range out.DoubleVotes {
		r.prove(accuse.DoubleVote(pair[0], pair[1]), nil)
		r.offence(ident.Member(pair[0].Member), fmt.Errorf("it voted for two blocks at height %d of term %d", pair[0].Height, pair[0].Term))
	}
	for _, pair := range out.DoubleProposals {
		r.prove(accuse.DoubleProposal(pair[0], pair[1]), nil)
		if h, err := cert.ParseHeader(pair[0].Header); err == nil {
			r.offence(h.Proposer, fmt.Errorf("it proposed two blocks at height %d of term %d", h.Height, h.Term))
		}
	}
}

// prove sends a proof to the log, if there is one. The pool refuses it if the liar is convicted already.
func (r *Replica) prove(proof *evidence.Entry, err error) {
	if err == nil {
		_ = r.pool.Submit(r.awake, proof)
	}
}

// offence records something that no honest peer does, and stops listening to that peer for a while.
// So a liar can make a controller do costly work in vain only about once a second. Unless the peer is
// convicted, its connection is read for a little longer, in case it also sends what can be proved.
func (r *Replica) offence(member ident.Member, err error) {
	p := r.peer(member)
	if !r.shunsWholly(p) {
		if r.shun(p, true); !r.convicted(p) {
			p.shunned.grounds, p.shunned.hearingEnds = err, r.awake+r.timing.Promise/2
		}
	}
	r.out.Offences = append(r.out.Offences, Offence{Member: member, Err: err, Contained: p.shunned.grounds != nil})
}

// contain is offence for an invalid entry. It goes on counting the peer's votes, which cost little to
// check: without them the slowest of the others would set the pace.
func (r *Replica) contain(member ident.Member, err error) {
	r.out.Offences = append(r.out.Offences, Offence{Member: member, Err: err, Contained: true})
	if p := r.peer(member); !r.shuns(p) {
		r.shun(p, false)
	}
}
