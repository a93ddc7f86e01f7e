package replica

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/consensus"
	"github.com/cairn-sdn/cairn/internal/replica/derive"
	"github.com/cairn-sdn/cairn/internal/replica/police"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/accuse"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// viewLife is how long a view is kept for judging the batches that name it.
const viewLife = time.Second

// charges holds what it takes to turn lies into proofs.
type charges struct {
	*shared
	peers *peers

	// views holds the recent final views, oldest first.
	views []datedView
	// waiting holds, for each peer, one bad entry under a version that is not final here yet.
	waiting []suspicion
	// proving lists the peers against which a proof is being built.
	proving []ident.Member
}

type datedView struct {
	*view.View
	until time.Time
}

type suspicion struct {
	derive.Flaw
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

// views implements derive.Views.
type views struct{ *charges }

func (v views) Head() *view.View { return v.head.View }

func (v views) Named(b *pb.Batch) *view.View { return v.named(b) }

// at returns the view of a version, or nil.
func (c *charges) at(version uint64) *view.View {
	i, found := slices.BinarySearchFunc(c.views, version, func(v datedView, version uint64) int { return cmp.Compare(v.Version(), version) })
	if !found {
		return nil
	}
	return c.views[i].View
}

// named returns the view that a batch names, or nil.
func (c *charges) named(b *pb.Batch) *view.View {
	v := c.at(b.Version)
	if root, err := ident.HashOf(b.Root); v == nil || err != nil || v.Root() != root {
		return nil
	}
	return v
}

// invented reports whether a batch names a root that was never final, which an honest owner does not, however late it is.
// Only within an epoch, as a recovery gives versions new roots.
func (c *charges) invented(s suspicion) bool {
	epoch, version := c.roster().Epoch, s.Batch.Version
	if s.Epoch != epoch || c.head.Header.Epoch != epoch {
		return false
	}
	if version > c.head.View.Version() {
		return c.status.Confirmed.After(s.since)
	}
	v := c.at(version)
	return v != nil && v.Plan().Roster().Epoch == epoch && c.named(s.Batch) == nil
}

// flaws deals with the entries of peers' batches that were refused.
func (c *charges) flaws(flaws []derive.Flaw) {
	for _, f := range flaws {
		switch owner := ident.Member(f.Batch.Member); {
		case owner == c.self.ID:
			continue
		case f.Certain:
			c.peers.invalidEntry(owner, f)
		case f.Wasted > 0:
			c.peers.account(owner).Charge(c.awake, police.Doubting(f.Wasted))
		}
		c.charge(suspicion{f, c.now})
	}
}

// charge records a flaw that is not certain, and proves what it can of any, under the view that its batch names.
func (c *charges) charge(s suspicion) {
	owner := ident.Member(s.Batch.Member)
	early := s.Batch.Version > c.head.View.Version() && c.now.Sub(s.since) < viewLife
	switch {
	case !s.Certain && c.invented(s):
		s.Err = fmt.Errorf("its batch names a false root for version %d: %w", s.Batch.Version, s.Err)
		c.peers.invalidEntry(owner, s.Flaw)
		s.Certain = true // No later rules can excuse an unknown kind.
	case early && !slices.ContainsFunc(c.waiting, func(o suspicion) bool { return o.Batch.Member == s.Batch.Member }):
		c.waiting = append(c.waiting, s)
		return
	case !s.Certain:
		c.doubt(owner, fmt.Errorf("it sent an entry under an old root, or one that had yet to come: %w", s.Err))
	}
	if named := c.named(s.Batch); (named != nil || s.Certain) && !c.convicted(owner) && !slices.Contains(c.proving, owner) {
		at := cmp.Or(named, c.head.View) // A malformed entry is a lie under any root.
		c.proving = append(c.proving, owner)
		c.start(Normal, func() finished {
			proof, err := accuse.BadBatch(at, s.Batch, s.Suspects...)
			return func(r *Replica) {
				c.proving = slices.DeleteFunc(c.proving, func(m ident.Member) bool { return m == owner })
				if err == nil {
					r.prove(proof)
				}
			}
		})
	}
}

// retry takes up the suspicions whose versions have arrived, or never will.
func (c *charges) retry() {
	waiting := c.waiting
	c.waiting = nil
	for _, s := range waiting {
		c.charge(s)
	}
}

// rivals deals with two cuts that the leader signed for one height.
func (c *charges) rivals(a, b *pb.Block) {
	c.prove(accuse.DoubleProposal(a, b))
	if h, err := cert.ParseHeader(a.Header); err == nil && h.Proposer != c.self.ID {
		c.peers.offence(h.Proposer, fmt.Errorf("it signed two rival proposals in term %d", h.Term))
	}
}

// lies deals with all that the core holds against its peers.
func (c *charges) lies(out *consensus.Output[applied]) {
	for _, o := range out.Offences {
		c.peers.offence(o.Member, o.Err)
	}
	for _, pair := range out.DoubleVotes {
		c.prove(accuse.DoubleVote(pair[0], pair[1]))
		c.peers.offence(ident.Member(pair[0].Member), fmt.Errorf("it voted for two blocks at height %d of term %d", pair[0].Height, pair[0].Term))
	}
}

// heedProof takes a verified proof from a peer's lane. It may not commit while the liar leads, and the controller may never have
// been shown the lie itself. So it gives that leader no time, for as long as the proof should take.
func (c *charges) heedProof(proof *evidence.Entry) {
	if liar, err := accuse.Accused(proof); err == nil && liar != c.self.ID && c.head.View.Screen(proof) == nil {
		c.peers.of(liar).exposedUntil = c.awake + c.limits.Promise
	}
}
