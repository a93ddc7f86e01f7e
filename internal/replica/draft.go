package replica

import (
	"slices"
	"sync"

	"github.com/cairn-sdn/cairn/internal/replica/consensus"
	"github.com/cairn-sdn/cairn/internal/replica/derive"
	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/view"
)

// maxDrafts bounds the blocks that are being made. That is the one step that cannot be spread over cores, so in a backlog it must not wait
// for the loop between two of them. Small blocks come 200 times a second, and this many cover a hand-over that takes 80 ms.
const maxDrafts = 16

type content = consensus.Content[applied]

// draft is a block that is being made.
type draft struct {
	// parent is that of the first draft. A later one gets its own once that is made, or nil if it is not wanted.
	parent *node
	// header has all that does not depend on the content.
	header cert.Header
	// derive is derive.Cut, or derive.Block for a block that came whole.
	derive func(parent *view.View, parcels []*derive.Parcel, height uint64, time int64) derive.Content
	// take gives the core the content, and returns the block if another draft may build on it.
	take func(parent *node, made content) *node

	check *derive.Job
	// length is that of its cut.
	length evidence.Work
	// result does the work, once, after that of the draft before.
	result func() content
}

func (c *chain) busy() bool { return len(c.drafts) > 0 }

// full reports whether no draft may be added. One may always wait behind the first, and more only while they come to less than a full block,
// since a new term's first block has to wait for them all.
func (c *chain) full() bool {
	var length evidence.Work
	for _, d := range c.drafts {
		length += d.length
	}
	return len(c.drafts) == maxDrafts || len(c.drafts) > 1 && length >= lanes.BlockLength
}

// build adds a draft, unless its parcels' signatures are still being checked, and reports whether it did.
// The work is done off the loop, unless there is none to speak of.
func (r *Replica) build(d *draft, parcels []*derive.Parcel) bool {
	c := &r.chain
	if d.check = c.checker.Finish(parcels); d.check == nil {
		return false
	}
	parent := content{State: d.parent.State, NextRoster: d.parent.Header.NextRoster}
	before := func() content { return parent }
	if c.busy() {
		before = c.drafts[len(c.drafts)-1].result
	}
	d.result = sync.OnceValue(func() content {
		d.check.Run()
		return d.applyTo(before(), parcels)
	})
	if c.drafts = append(c.drafts, d); len(parcels) == 0 && len(c.drafts) == 1 {
		r.finishDrafts(d)
		return true
	}
	r.start(Serial, func() finished {
		d.result()
		return func(r *Replica) { r.finishDrafts(d) }
	})
	return true
}

// applyTo applies nothing once the epoch has ended.
func (d *draft) applyTo(parent content, parcels []*derive.Parcel) content {
	if !parent.NextRoster.IsZero() {
		return parent
	}
	h := &d.header
	made := d.derive(parent.State.view, parcels, h.Height, h.Time)
	return content{
		Entries: made.Entries, EntriesHash: made.Hash, Root: made.View.Root(), NextRoster: derive.NextRoster(made.View, h.Epoch),
		Time: h.Time, State: applied{made.View, made.Switches, made.Writers, parcels, made.Due},
	}
}

// finishDrafts takes the results of the drafts up to one whose work is done.
func (r *Replica) finishDrafts(last *draft) {
	for c := &r.chain; slices.Contains(c.drafts, last); {
		d := c.drafts[0]
		var block *node
		if made := d.result(); d.parent != nil {
			r.shunIfOverdue(&d.header, made.State.due)
			if block = d.take(d.parent, made); c.live {
				c.ages.Saw(r.now, r.timeOfDay(), d.header.Time)
			} else {
				c.ages.Missed(d.header.Time)
			}
		}
		r.checked(d.check)
		if c.drafts = slices.Delete(c.drafts, 0, 1); c.busy() {
			c.drafts[0].parent = block
		}
	}
}

// shunIfOverdue casts no more votes in a block's term, unless others certify it, if it has a change of the plan whose time has run out.
func (r *Replica) shunIfOverdue(h *cert.Header, due int64) {
	if due == 0 || h.Term != r.core.Term() {
		return
	}
	r.followTerm()
	w := &r.monitor
	if w.changed = max(w.changed, h.Height); r.chain.ages.Overdue(r.now, r.timeOfDay(), due) {
		w.shunned = w.changed
		r.core.Abstain(true)
	}
}
