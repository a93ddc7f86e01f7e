package check

import (
	"slices"
	"sort"

	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// storing is one controller's record of a block.
type storing struct {
	controller string
	at         int64
}

// heldLock is the highest lock that a controller had stored by some time.
type heldLock struct {
	since int64
	mark  mark
}

// checkDerivation checks that one cut on one parent gave one block. A controller that makes another is outvoted,
// and then fetches the others' view, so nothing else in the record would show it.
func (c *checker) checkDerivation() {
	type source struct{ parent, cut hash }
	made := map[source]*block{}
	for _, b := range c.record.blocks {
		if len(b.body.Signature) > 0 {
			continue // It is from before there were cuts.
		}
		from := source{b.Parent, b.Opening}
		if other := made[from]; other != nil {
			c.violate(Agreement, "%s and %s made different blocks of the cut for %v", b.storings[0].controller, other.storings[0].controller, b.Mark)
		}
		made[from] = b
	}
}

// heldLocks returns each controller's rising locks, over all its lives.
func (c *checker) heldLocks() map[string][]heldLock {
	all := map[string][]heldLock{}
	c.record.each(history.Controller, func(f *file, rec *history.Record) {
		b, err := c.record.header(rec.GetLock().GetHeader())
		if list := all[f.Name]; err == nil && (len(list) == 0 || b.Mark.compare(list[len(list)-1].mark) > 0) {
			all[f.Name] = append(list, heldLock{rec.Time, b.Mark})
		}
	}, history.OfLock)
	return all
}

// checkGrounds checks that a voter had stored what its vote promises: the block, and for a commit vote a lock as high.
// That is why a certificate outlasts any crash.
func (c *checker) checkGrounds(name string, v *pb.Vote, when int64, locks []heldLock) {
	if v.Kind != prepareVote && v.Kind != commitVote {
		return
	}
	at := mark{v.Epoch, v.Term, v.Height}
	if b := c.record.blocks[hashOf(v.Block)]; b == nil || !slices.ContainsFunc(b.storings, func(s storing) bool { return s.controller == name && s.at <= when }) {
		c.violate(Voting, "%s voted for %v, which it had not stored", name, at)
	}
	if i := sort.Search(len(locks), func(i int) bool { return locks[i].since > when }); v.Kind == commitVote && (i == 0 || locks[i-1].mark.compare(at) < 0) {
		c.violate(Voting, "%s voted to commit %v before it had stored a lock as high", name, at)
	}
}

// checkPublished checks that each vote in a certificate or an opening was stored by its signer, unless that has lied.
func (c *checker) checkPublished(senders map[voteID]*file) {
	for _, r := range c.rosters {
		r.published.Range(func(id, vote any) bool {
			v, _ := vote.(*pb.Vote)
			if key, _ := id.(voteID); senders[key] == nil && !c.record.hasLied(c.name(v.Member), never) {
				c.violate(Voting, "%s sent a vote in term %d that it never stored", c.name(v.Member), v.Term)
			}
			return true
		})
	}
}
