package check

import (
	"crypto/sha256"
	"slices"

	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// checkOrdering holds locks, openings and honest votes to the rules that agreement rests on. A
// breach of these shows even in a run that was lucky enough not to fork.
func (c *checker) checkOrdering() {
	c.checkLocks()
	for _, b := range c.final {
		if parent := c.final[b.Parent]; parent != nil && parent.Mark.Term != b.Mark.Term {
			c.checkOpening(parent, b)
		}
	}
	c.checkDerivation()
	c.checkLanes()
	voters, senders, locks := map[voterID]*voter{}, c.senders(), c.heldLocks()
	c.checkPublished(senders)
	for _, f := range c.record.files {
		if f.Role == history.Controller {
			c.checkLife(f, voters, senders, locks[f.Name])
		}
	}
}

// senders returns the life that is known to have sent each published vote. That is the last one that
// recorded it, since a vote that a kill kept off the disk may be signed again, byte for byte.
func (c *checker) senders() map[voteID]*file {
	senders := map[voteID]*file{}
	c.record.each(history.Controller, func(f *file, rec *history.Record) {
		if v := rec.GetVote(); v != nil && c.rosters[v.Epoch] != nil {
			if _, ok := c.rosters[v.Epoch].published.Load(idOf(v)); ok {
				senders[idOf(v)] = f
			}
		}
	}, history.OfVote)
	return senders
}

func (c *checker) checkLocks() {
	locked := map[mark]hash{}
	c.record.each(history.Controller, func(f *file, rec *history.Record) {
		lock := rec.GetLock()
		if lock == nil || c.record.lying(f.Name, rec.Time) {
			return
		}
		kind := prepareVote
		if lock.Kind == commitVote {
			kind = commitVote
		}
		b := c.certified(lock, kind)
		if b == nil {
			return
		}
		if rival, ok := locked[b.Mark]; ok && rival != b.hash {
			c.violate(Voting, "there are two locks for %v", b.Mark)
		}
		locked[b.Mark] = b.hash
	}, history.OfLock)
}

// checkOpening checks the first block of a term.
func (c *checker) checkOpening(parent, b *block) {
	c.count("term openings", 1)
	var opening pb.Opening // A cut reads as one.
	if opening.UnmarshalVT(b.body.Opening) != nil || b.Opening != sha256.Sum256(b.body.Opening) || len(opening.Handovers) == 0 {
		c.violate(Opening, "%v starts its term without an opening", b.Mark)
		return
	}
	handovers := slices.DeleteFunc(opening.Handovers, func(v *pb.Vote) bool {
		return v.Kind != handoverVote || v.Epoch != b.Mark.Epoch || v.Term != b.Mark.Term
	})
	if !c.isQuorum(Opening, b.Mark, handovers) {
		return
	}
	highest := slices.MaxFunc(handovers, func(x, y *pb.Vote) int { return lockOf(x).compare(lockOf(y)) })
	if lock := c.final[hashOf(highest.Block)]; (lock == nil || lock.Mark.Height > parent.Mark.Height) && lockOf(highest).compare(parent.Mark) > 0 {
		c.violate(Opening, "%v does not descend from the highest lock handed over, %v", b.Mark, lockOf(highest))
	}
}

func lockOf(handover *pb.Vote) mark { return mark{handover.Epoch, handover.LockTerm, handover.Height} }

type voterID struct {
	member             uint32
	epoch, incarnation uint64
}

// voter is what one incarnation has promised in one epoch.
type voter struct {
	term, counter uint64
	prepared      *pb.Vote
	committed     mark
}

// checkLife checks the votes of one life of a controller. A vote is recorded before it is on disk,
// so only those that were published bind later lives, and none does after a rollback.
func (c *checker) checkLife(f *file, published map[voterID]*voter, senders map[voteID]*file, locks []heldLock) {
	voters := map[voterID]*voter{}
	for _, rec := range c.record.of(f, history.OfVote) {
		v := rec.GetVote()
		if v == nil || c.rosters[v.Epoch] == nil {
			continue
		}
		id := voterID{v.Member, v.Epoch, v.Stamp.GetIncarnation()}
		if voters[id] == nil {
			if published[id] == nil || c.record.lastFault(f.Name, workload.Rollback, rec.Time) >= 0 {
				published[id] = new(voter)
			}
			voters[id] = new(*published[id])
		}
		if !c.record.lying(f.Name, rec.Time) {
			c.checkVote(f.Name, voters[id], v)
			c.checkGrounds(f.Name, v, rec.Time, locks)
		}
		voters[id].promise(v)
		if senders[idOf(v)] == f {
			published[id].promise(v)
		}
	}
}

func (p *voter) promise(v *pb.Vote) {
	p.term, p.counter = max(p.term, v.Term), max(p.counter, v.Stamp.GetCounter())
	if at := (mark{v.Epoch, v.Term, v.Height}); v.Kind == commitVote && at.compare(p.committed) > 0 {
		p.committed = at
	} else if v.Kind == prepareVote {
		p.prepared = v
	}
}

func (c *checker) checkVote(name string, p *voter, v *pb.Vote) {
	c.count("votes by honest controllers", 1)
	switch {
	case v.Term < p.term:
		c.violate(Voting, "%s voted in term %d after it had entered term %d", name, v.Term, p.term)
	case v.Kind == handoverVote && lockOf(v).compare(p.committed) < 0:
		c.violate(Voting, "%s voted to commit %v, and then handed over the lower %v", name, p.committed, lockOf(v))
	case v.Kind == prepareVote && p.prepared.GetTerm() == v.Term && !c.mayFollow(p.prepared, v):
		c.violate(Voting, "in term %d, %s prepared block %d and then block %d, which does not descend from it", v.Term, name, p.prepared.Height, v.Height)
	case v.Stamp.GetCounter() <= p.counter:
		c.violate(Voting, "%s used the counter %d after %d", name, v.Stamp.GetCounter(), p.counter)
	}
}

// mayFollow reports whether one prepare vote may follow another in a term: its block descends from
// the other's, or from a final block that is at least as high.
func (c *checker) mayFollow(earlier, later *pb.Vote) bool {
	for at := hashOf(later.Block); at != hashOf(earlier.Block); {
		b := c.record.blocks[at]
		if b == nil {
			return true // The history cannot tell.
		}
		if b.Mark.Height <= earlier.Height && at == hashOf(later.Block) || b.Mark.Height < earlier.Height {
			return false
		}
		if c.final[at] != nil && at != hashOf(later.Block) {
			return true
		}
		at = b.Parent
	}
	return true
}
