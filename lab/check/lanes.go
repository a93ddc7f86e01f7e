package check

import (
	"bytes"
	"crypto/sha256"
	"maps"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/lab/check/history"
)

// namedWithin is how long after a batch was sent the log may go on without it, if nothing hit its owner.
const namedWithin = 10 * time.Second

// ownBatch is a batch as its owner recorded it.
type ownBatch struct {
	*history.Batch
	owner *file
	sent  int64
	// before is the batch that the same life sent before it in that epoch, or nil.
	before *ownBatch
	// twin is the same batch as another life sent it, or nil. A switch repeats its report after a restart.
	twin  *ownBatch
	named bool
}

// entries returns the ids of the batch's entries, if any life sent more of it than its id.
func (b *ownBatch) entries() []byte {
	for ; b != nil; b = b.twin {
		if len(b.Ids) > 0 {
			return b.Ids
		}
	}
	return nil
}

// checkLanes shows that a change of leader loses and reorders nothing. The batches that one life of an
// honest controller sent in an epoch must first be named in that order, with none left out, whatever
// terms came between. And a block's entries must be those of its cut's batches, in their order.
func (c *checker) checkLanes() {
	batches, last := map[hash]*ownBatch{}, map[*file]*ownBatch{}
	c.record.each(history.Controller, func(f *file, rec *history.Record) {
		if sent := rec.GetBatch(); sent != nil {
			b := &ownBatch{Batch: sent, owner: f, sent: rec.Time, twin: batches[hashOf(sent.Digest)]}
			if b.twin != nil && b.twin.owner == f && b.twin.Epoch == b.Epoch && len(b.twin.Ids) == 0 {
				b.twin.Ids = sent.Ids // Its id went out first, and took its turn.
				return
			}
			if last[f] != nil && last[f].Epoch == b.Epoch {
				b.before = last[f]
			}
			batches[hashOf(b.Digest)], last[f] = b, b
		}
	}, history.OfBatch)
	c.checkAttribution(batches)
	blocks := slices.SortedFunc(maps.Values(c.final), func(a, b *block) int { return a.Mark.compare(b.Mark) })
	for _, b := range blocks {
		if b.cut != nil && b.Closing == 0 {
			c.checkNamed(b, batches)
		}
	}
	if len(c.log) == 0 {
		return
	}
	end := c.log[len(c.log)-1]
	for f, b := range last {
		for b.before != nil && !b.before.named {
			b = b.before
		}
		if !b.named && len(c.record.faults[f.Name]) == 0 && b.Epoch == end.Mark.Epoch && end.saved-b.sent > namedWithin.Microseconds() {
			c.violate(Lane, "a batch that %s sent in term %d was never named, though the log went on for over %v", f.Name, b.Term, namedWithin)
		}
	}
}

func (c *checker) checkNamed(b *block, batches map[hash]*ownBatch) {
	left, known := b.body.Ids, true
	for rules := byte(baseRules); rules <= lastRules; rules++ {
		move := sha256.Sum256([]byte{rulesEntry, rules})
		left = bytes.TrimPrefix(left, move[:])
	}
	for _, named := range b.cut.Batches {
		batch := batches[hashOf(named.GetDigest())]
		ids := batch.entries()
		if known = known && len(ids) > 0; batch == nil {
			continue
		}
		for id := range slices.Chunk(ids, sha256.Size) {
			left = bytes.TrimPrefix(left, id)
		}
		if !batch.named && !c.record.hasLied(batch.owner.Name, never) {
			c.checkTurn(b, batch)
		}
		for ; batch != nil; batch = batch.twin {
			batch.named = true
		}
	}
	if known {
		if c.count("blocks traced to their batches", 1); len(left) > 0 {
			c.violate(Cut, "the entries of %v are not those of its batches, in their order", b.Mark)
		}
	}
}

// checkTurn checks the first naming of an honest controller's batch.
func (c *checker) checkTurn(b *block, batch *ownBatch) {
	c.count("batches of honest controllers", 1)
	if batch.Term < b.Mark.Term {
		c.count("batches carried across a change of leader", 1)
	}
	for sent := batch; sent != nil; sent = sent.twin {
		if sent.before == nil || sent.before.named {
			return
		}
	}
	c.violate(Lane, "%v names a batch of %s before its earlier batch of term %d", b.Mark, batch.owner.Name, batch.before.Term)
}
