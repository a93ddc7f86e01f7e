package replica

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/blocktime"
	"github.com/cairn-sdn/cairn/internal/durable"
	"github.com/cairn-sdn/cairn/internal/evidence"
	"github.com/cairn-sdn/cairn/internal/ident"
	"github.com/cairn-sdn/cairn/internal/intake"
	"github.com/cairn-sdn/cairn/internal/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// applied is the state after a block.
type applied struct {
	view    *view.View
	content *intake.Content
	// proposed is when this controller began on the block, if it is its own.
	proposed time.Time
	arrived  blocktime.Arrival
}

// Stamp implements consensus.State.
func (a applied) Stamp(m ident.Member) (incarnation, pardon uint64) {
	s := a.view.Standing(m)
	return s.Incarnation, s.Pardon
}

func emptyBlock(v *view.View) applied { return applied{view: v, content: &intake.Content{}} }

// chain tracks the checking of proposed blocks.
type chain struct {
	checks map[ident.Hash]*check
	// committed is when the newest certificate was applied.
	committed time.Time
}

// check is a block that is being checked.
type check struct {
	content *intake.Content
	arrived blocktime.Arrival
	// final is set once the content has been told of the block's certificate.
	final, applying bool
}

func (c *chain) working() bool {
	for _, check := range c.checks {
		if check.applying {
			return true
		}
	}
	return false
}

// checkBlocks starts on the signatures of every block that matters, and applies those that are ready.
func (r *Replica) checkBlocks() {
	for more := true; more; {
		more = false
		unchecked := r.core.Unchecked()
		maps.DeleteFunc(r.chain.checks, func(hash ident.Hash, _ *check) bool {
			return !slices.ContainsFunc(unchecked, func(n *node) bool { return n.Hash == hash })
		})
		for _, n := range unchecked {
			if r.misdated(n) {
				continue
			}
			if c := r.examine(n); c != nil && !c.applying && r.mayApply(n, c.content) {
				more = r.apply(n, c) || more
			}
		}
	}
	r.drain()
}

func (r *Replica) examine(n *node) *check {
	if c := r.chain.checks[n.Hash]; c != nil {
		if !c.final && n.Certified() {
			c.final = true
			c.content.Certified()
		}
		return c
	}
	content, err := r.pool.Examine(r.awake, n.Header.Term, n.Block.Entries, n.IDs, n.Certified())
	switch {
	case err == nil:
		r.chain.checks[n.Hash] = &check{content: content, arrived: r.arrival()}
	case n.Parent() != nil:
		r.reject(n, err)
	}
	return r.chain.checks[n.Hash]
}

func (r *Replica) mayApply(n *node, content *intake.Content) bool {
	parent := n.Parent()
	if parent == nil || n.Certified() {
		return parent != nil
	}
	return content.Verified()
}

// misdated reports whether a block's time keeps the controller from voting for it. It is not looked at
// meanwhile, so its entries do not count as proposed, and the wait is the leader's.
func (r *Replica) misdated(n *node) bool {
	parent := r.wall().UnixMicro()
	if p := n.Parent(); p != nil {
		parent = p.Header.Time
	}
	return !blocktime.Admits(r.wall(), parent, n.Header.Time) && !n.Locked() && !n.Certified()
}

// apply finishes a block's check, and reports whether that is done already.
func (r *Replica) apply(n *node, c *check) bool {
	parent, final, core := n.Parent().State.view, n.Certified(), r.core
	c.applying = true
	return r.serially(c.content, func() finished {
		v, err := c.content.Apply(parent, &n.Header, final)
		return func(r *Replica) {
			switch {
			case r.core != core || r.chain.checks[n.Hash] != c || !core.Awaits(n):
			case err != nil:
				r.reject(n, err)
			default:
				core.Accept(n, applied{view: v, content: c.content, arrived: c.arrived})
			}
		}
	})
}

// serially does a block's work off the loop, so that votes and pings do not wait for it, or at once
// if there is too little to be worth another goroutine. It reports whether the work is done.
func (r *Replica) serially(content *intake.Content, work func() finished) bool {
	small := content.Work <= 16*evidence.ReportWork && !slices.ContainsFunc(content.Items, func(it *intake.Item) bool { return it.Report == nil })
	if small {
		work()(r)
	} else {
		r.start(Serial, work)
	}
	return small
}

func (r *Replica) reject(n *node, err error) {
	r.core.Reject(n, err)
	if bad := new(intake.EntryError); errors.As(err, &bad) {
		r.chargeBlock(n, bad.Index)
	}
}

// finalize makes versions of the blocks that the core has committed.
func (r *Replica) finalize(blocks []*node) {
	for _, n := range blocks {
		var items []*intake.Item
		if n.Header.Closing == 0 {
			items = n.State.content.Items
		}
		c := Commit{
			Head:   durable.Head{View: n.State.view, Header: n.Header, Certificate: n.Certificate},
			Blocks: []*pb.Block{n.Block}, Switches: make([]ident.Switch, 0, len(items)),
		}
		for _, it := range items {
			if it.Report != nil {
				c.Switches = append(c.Switches, it.Report.Switch)
			}
		}
		r.office.window.certified(r.now, n.State, r.pool.Busy(), r.watch.judge.Deadline())
		r.observeDate(n)
		r.pool.Commit(r.awake, c.Head.View, items)
		r.publish(c)
	}
	r.reached()
}

// publish makes a final version the head.
func (r *Replica) publish(c Commit) {
	r.head = c.Head
	r.recovery.server.Add(r.now, c.Blocks, c.Head)
	r.allowFor(c.Blocks)
	r.charges.remember(r.now, c.Head.View)
	if !c.CaughtUp || c.Head.Certificate != nil {
		r.out.Commits = append(r.out.Commits, c)
	}
}

// reached notes that the head has moved to a new certificate.
func (r *Replica) reached() {
	r.chain.committed = r.now
	r.recovery.moved = r.awake
	r.followTerm()
	if r.head.Header.Term == r.core.Term() {
		r.watch.judge.Certified(r.awake)
	}
	if !r.head.Header.NextRoster.IsZero() {
		r.endEpoch()
	}
}
