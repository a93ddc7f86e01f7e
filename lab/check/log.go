package check

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/lab/check/history"
)

// claim is an honest party's word that a block is final.
type claim struct {
	*block
	who       string
	when      int64
	certified bool
}

// finalClaims gathers what honest controllers and switches held as final, and checks their proofs.
func (c *checker) finalClaims() []claim {
	var claims []claim
	reached := map[*file]uint64{}
	c.record.each(history.Controller, func(f *file, rec *history.Record) {
		commit := rec.GetCommit()
		if commit == nil || c.record.lying(f.Name, rec.Time) {
			return
		}
		c.count("commits by honest controllers", 1)
		b, err := c.record.header(commit.Header)
		if err != nil {
			c.violate(Agreement, "a commit of %s: %v", f.Name, err)
			return
		}
		if b.version() < reached[f] {
			c.violate(Agreement, "%s went back from version %d to %d", f.Name, reached[f], b.version())
		}
		reached[f] = b.version()
		claims = append(claims, claim{b, f.Name, rec.Time, false})
		if commit.Certificate != nil {
			if top := c.certified(commit.Certificate, commitVote); top != nil {
				claims = append(claims, claim{top, f.Name, rec.Time, true})
			}
		}
	}, history.OfCommit)
	c.record.each(history.Switches, func(f *file, rec *history.Record) {
		if proof := rec.GetCertified(); proof != nil {
			if top := c.certified(proof.Certificate, commitVote); top != nil {
				f.certified = max(f.certified, top.version())
				claims = append(claims, claim{top, "a switch of share " + f.Name, rec.Time, true})
			}
		}
	}, history.OfCertified)
	return claims
}

// buildLog follows each epoch's highest certificate back to its anchor, and holds every claim
// against the result.
func (c *checker) buildLog(claims []claim) {
	tops := map[uint64]*block{}
	for _, claim := range claims {
		if top := tops[claim.Mark.Epoch]; claim.certified && (top == nil || claim.Mark.compare(top.Mark) > 0) {
			tops[claim.Mark.Epoch] = claim.block
		}
	}
	for r := c.model.plan.roster; r != nil; r = c.rosters[r.Epoch+1] {
		top := tops[r.Epoch]
		if next := c.rosters[r.Epoch+1]; next != nil && next.recovery != nil {
			top = c.recoveredFrom(r.Epoch, next.kept(), top)
		}
		if err := c.addEpoch(r, top, claims); err != nil {
			c.violate(Chain, "%v", err)
			break
		}
	}
	if len(c.log) <= 1 {
		c.violate(Chain, "the history shows no certified block, so there is nothing to check")
	}
	for _, claim := range claims {
		if b := c.final[claim.hash]; b == nil {
			c.violate(Agreement, "%s holds %v as final, but the log goes another way or ends before it", claim.who, claim.Mark)
		} else if v := c.index(b.version()); v < len(c.log) {
			c.log[v].saved = min(c.log[v].saved, claim.when)
		}
	}
	for v := len(c.log) - 2; v >= 0; v-- {
		c.log[v].saved = min(c.log[v].saved, c.log[v+1].saved)
	}
	c.count("versions", max(len(c.log)-1, 0))
}

// leastGap is how many numbers a recovery passes over, at least.
const leastGap = 1e12

// index returns a version's place in the log, or the log's length if it has none.
func (c *checker) index(version uint64) int {
	if i, found := slices.BinarySearchFunc(c.log, version, func(b *block, v uint64) int { return cmp.Compare(b.version(), v) }); found {
		return i
	}
	return len(c.log)
}

// last returns the log's last version.
func (c *checker) last() uint64 {
	if len(c.log) == 0 {
		return 0
	}
	return c.log[len(c.log)-1].version()
}

// recoveredFrom returns the block that a recovery went on from, which may have been only locked.
func (c *checker) recoveredFrom(epoch, kept uint64, top *block) *block {
	c.record.each(history.Controller, func(_ *file, rec *history.Record) {
		b, err := parseBlock(rec.GetLock().GetHeader())
		if err == nil && b.Mark.Epoch == epoch && b.version() == kept && (top == nil || b.Mark.compare(top.Mark) > 0) {
			top = b
		}
	}, history.OfLock)
	return top
}

func (c *checker) addEpoch(r *roster, top *block, claims []claim) error {
	var chain []*block
	if top != nil {
		for b := c.record.blocks[top.hash]; b != nil; b = c.record.blocks[b.Parent] {
			chain = append(chain, b)
		}
		if len(chain) == 0 {
			return fmt.Errorf("%v is certified, but no controller recorded it", top.Mark)
		}
	}
	slices.Reverse(chain)
	parent, err := c.anchorOf(r, chain, claims)
	if err != nil || parent == nil {
		return err
	}
	c.final[parent.hash] = parent
	if len(c.log) == 0 || parent.version() > c.last() {
		c.log = append(c.log, parent)
	}
	for _, b := range chain {
		if b.Parent != parent.hash || b.Mark.Epoch != r.Epoch || b.Mark.Height != parent.Mark.Height+1 {
			return fmt.Errorf("%v does not follow %v", b.Mark, parent.Mark)
		}
		c.checkBlock(r, parent, b)
		if c.final[b.hash] = b; b.version() > c.last() {
			c.log = append(c.log, b)
		}
		parent = b
	}
	return nil
}

// anchorOf returns where an epoch must start, given the log so far.
func (c *checker) anchorOf(r *roster, chain []*block, claims []claim) (*block, error) {
	if len(c.log) == 0 {
		// The founding root comes from the history, and checkRoot tests it.
		if len(chain) > 0 {
			return anchor(r.Epoch, 0, c.founded, chain[0].ParentRoot), nil
		}
		if len(claims) > 0 {
			return anchor(r.Epoch, 0, c.founded, claims[0].Root), nil
		}
		return nil, nil
	}
	last := c.log[len(c.log)-1]
	if rec := r.recovery; rec != nil {
		if r.kept() != last.version() || rec.Version < last.version()+leastGap {
			return nil, fmt.Errorf("epoch %d keeps version %d and starts at %d, but the log had reached %d", r.Epoch, r.kept(), rec.Version, last.version())
		}
		return anchor(r.Epoch, rec.Version, rec.Time, hashOf(rec.Root)), nil
	}
	if last.NextRoster != r.hash {
		return nil, fmt.Errorf("epoch %d begins, but the log's last version, %d, does not name its roster", r.Epoch, last.version())
	}
	return anchor(r.Epoch, last.version(), last.Time, last.Root), nil
}

// checkBlock checks a final block's header against its parent and its body.
func (c *checker) checkBlock(r *roster, parent, b *block) {
	must := func(holds bool, otherwise string) {
		if !holds {
			c.violate(Chain, "%v %s", b.Mark, otherwise)
		}
	}
	must(b.Mark.Term >= max(parent.Mark.Term, 1), "is of an older term than its parent")
	must(b.Time >= parent.Time || b.Mark.Term > parent.Mark.Term, "is earlier than its parent, in one term")
	must(b.ParentRoot == parent.Root, "misstates its parent's root")
	must(b.Proposer == r.leader(b.Mark.Term), "does not name that term's leader")
	must(b.Entries == sha256.Sum256(b.body.Ids), "has other entries than its header names")
	must(len(b.body.Ids) > 0 || b.Root == parent.Root, "is empty, but changes the root")
	if parent.NextRoster == (hash{}) {
		must(b.Closing == 0, "closes an epoch that has not ended")
	} else {
		must(b.Closing == parent.Closing+1 && len(b.body.Ids) == 0 && b.NextRoster == parent.NextRoster, "goes on after its epoch ended")
	}
	c.checkCut(r, parent, b)
	c.checkTime(r, parent, b)
}

// timeWindow is how far from its own clock a voter lets a leader set block time.
const timeWindow = 10 * time.Second

// checkTime checks that no leader has moved block time far ahead of the clocks, or set it far behind them.
// A block was dated before it was stored, and a term's first after its parent was. A leader that dates its cuts ahead stores their
// blocks before any honest voter will, so the first f to store one do not count.
func (c *checker) checkTime(r *roster, parent, b *block) {
	window := (timeWindow + clockSkew).Microseconds()
	if b.Time > max(parent.Time, b.storedBy(len(r.Members)-r.quorum()+1)+window) {
		c.violate(BlockTime, "%v is dated %d s ahead of the clocks", b.Mark, (b.Time-b.stored)/1e6)
	} else if b.Time < min(parent.Time, parent.stored-window) {
		c.violate(BlockTime, "%v sets time back to %d s behind the clocks", b.Mark, (parent.stored-b.Time)/1e6)
	}
}

// storedBy returns when so many controllers had stored a block, or all that did.
func (b *block) storedBy(count int) int64 {
	first := map[string]int64{}
	for _, s := range b.storings {
		if at, again := first[s.controller]; !again || s.at < at {
			first[s.controller] = s.at
		}
	}
	return slices.Sorted(maps.Values(first))[min(count, len(first))-1]
}
