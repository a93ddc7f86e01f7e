package intake

import (
	"errors"
	"fmt"
	"time"

	"github.com/cairn-sdn/cairn/internal/cert"
	"github.com/cairn-sdn/cairn/internal/evidence"
	"github.com/cairn-sdn/cairn/internal/ident"
	"github.com/cairn-sdn/cairn/internal/view"
)

// Content is a block's entries.
type Content struct {
	Items []*Item
	Work  evidence.Work
	size  int
}

// fits reports whether the block can take one more entry.
func (c *Content) fits(it *Item) bool {
	if len(c.Items) > 0 && (it.Kind == evidence.KindChange || c.Items[0].Kind == evidence.KindChange) {
		return false
	}
	return c.Work+it.work <= evidence.MaxBlockWork && c.size+len(it.Raw) <= evidence.MaxBlockSize
}

func (c *Content) add(it *Item) {
	c.Items, c.Work, c.size = append(c.Items, it), c.Work+it.work, c.size+len(it.Raw)
}

// EntryError says which of a block's entries is invalid.
type EntryError struct {
	Index int
	Err   error
}

func (e *EntryError) Error() string { return fmt.Sprintf("entry %d: %v", e.Index+1, e.Err) }
func (e *EntryError) Unwrap() error { return e.Err }

// Examine reads the entries of a block of that term, and has the signatures verified that have not been.
// Those of a block that is already final are left alone.
func (p *Pool) Examine(now time.Duration, term uint64, entries [][]byte, ids []ident.Hash, final bool) (*Content, error) {
	c := &Content{Items: make([]*Item, 0, len(entries))}
	for i, raw := range entries {
		it := p.items[ids[i]]
		if it == nil {
			e, err := evidence.Parse(raw)
			if err != nil {
				return nil, &EntryError{i, err}
			}
			if it = (&Item{Entry: e, work: e.Work()}); !final {
				it = p.add(now, e)
			}
		}
		if !c.fits(it) {
			return nil, errors.New("it holds too much, or a plan change with other entries")
		}
		c.add(it)
		it.included = it.included || term == p.watcher.term
		if !final {
			it.inBlock = true
			p.verifier.hurry(it)
		}
	}
	p.proposed(now, c.Items)
	return c, nil
}

// Certified says that the block is final, so that honest voters have verified its reports. Those that still
// wait are spared it: a controller that has fallen behind would otherwise never gain on the others.
func (c *Content) Certified() {
	for _, it := range c.Items {
		if it.Report != nil && it.stage == waiting {
			it.stage = verified
		}
	}
}

// Verified reports whether every entry has a verdict.
func (c *Content) Verified() bool {
	for i := len(c.Items) - 1; i >= 0; i-- {
		if c.Items[i].stage < verified {
			return false
		}
	}
	return true
}

// Apply finishes the voter's check of a block that is Verified or final, and returns the view after
// it. It may be called on any goroutine.
func (c *Content) Apply(parent *view.View, h *cert.Header, final bool) (*view.View, error) {
	ed := parent.Edit()
	ed.Expect(c.entries)
	for i, it := range c.Items {
		var err error
		if !final {
			err = verdictUnder(parent, it)
		}
		if err == nil {
			err = ed.Apply(it.Entry, h.Time)
		}
		if err != nil {
			return nil, &EntryError{i, err}
		}
	}
	next := ed.Finish(h.Height, h.Time)
	if next.Root() != h.Root || NextRoster(next, h.Epoch) != h.NextRoster {
		return nil, errors.New("it does not lead to the view that its header names")
	}
	return next, nil
}

// verdictUnder returns an entry's verdict for a block on that view. Verdicts are reached under a final
// view, and keys are never withdrawn from the plan, so a good one holds for all later views. A bad one
// may be for want of a key or a predecessor that a block in flight brings.
func verdictUnder(parent *view.View, it *Item) error {
	if it.err == nil || it.plan == parent.Plan().Hash() {
		return it.err
	}
	return parent.Verify([]*evidence.Entry{it.Entry})[0]
}

// NextRoster returns what the header of a block of that epoch must say about the epoch's end.
func NextRoster(after *view.View, epoch uint64) ident.Hash {
	if r := after.Plan().Roster(); r.Epoch != epoch {
		return r.Hash
	}
	return ident.Hash{}
}

// entries yields the block's entries.
func (c *Content) entries(yield func(*evidence.Entry) bool) {
	for _, it := range c.Items {
		if !yield(it.Entry) {
			return
		}
	}
}
