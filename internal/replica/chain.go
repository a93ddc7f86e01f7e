package replica

import (
	"maps"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/consensus"
	"github.com/cairn-sdn/cairn/internal/derive"
	"github.com/cairn-sdn/cairn/internal/durable"
	"github.com/cairn-sdn/cairn/internal/ident"
	"github.com/cairn-sdn/cairn/internal/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// lookAhead is how many blocks have their signatures checked first, while an earlier one is being made.
const lookAhead = 4

// applied is the state after a block.
type applied struct {
	view *view.View
	// switches lists the block's reporters.
	switches []ident.Switch
}

// Stamp implements consensus.State.
func (a applied) Stamp(m ident.Member) (incarnation, pardon uint64) {
	s := a.view.Standing(m)
	return s.Incarnation, s.Pardon
}

func emptyBlock(v *view.View) applied { return applied{view: v} }

// chain tracks the making and checking of blocks.
type chain struct {
	checker *derive.Checker
	// whole holds the entries of the unchecked blocks that came whole.
	whole map[ident.Hash][]*derive.Parcel
	// busy is set while a block is being made on another goroutine.
	busy bool
	// sweep is set at each heartbeat, when even a little is checked that no cut has named.
	sweep bool
	// committed is when the newest certificate was applied.
	committed time.Time
}

// makeBlocks goes on with the next block, and has signatures checked for those after it.
func (r *Replica) makeBlocks() {
	c := &r.chain
	if r.behind() {
		c.checker.Clear()
		return
	}
	for more := true; more; {
		more = r.checkWhole() || r.deriveNext()
	}
	for job := c.checker.Next(c.sweep); job != nil; job = c.checker.Next(c.sweep) {
		r.start(Urgent, func() finished {
			job.Run()
			return func(r *Replica) { r.chargeFlaws(c.checker.Done(job)) }
		})
	}
	c.sweep = false
}

// checkWhole goes on with the blocks that were fetched or read from the disk. It reports whether it has finished one.
func (r *Replica) checkWhole() bool {
	c, core, unchecked := &r.chain, r.core, r.core.Unchecked()
	maps.DeleteFunc(c.whole, func(hash ident.Hash, _ []*derive.Parcel) bool {
		return !slices.ContainsFunc(unchecked, func(n *node) bool { return n.Hash == hash })
	})
	for _, n := range unchecked[:min(len(unchecked), lookAhead)] {
		parcels, known := c.whole[n.Hash]
		if !known {
			parcels = derive.Split(n.Block.Entries, n.Certified())
			c.whole[n.Hash] = parcels
		}
		if c.checker.Hurry(parcels); n.Parent() != nil && r.build(n.Parent(), parcels, n.Header.Time, func(content consensus.Content[applied]) {
			if err := core.Check(n, content); err != nil {
				r.doubt(n.Header.Proposer, err)
			}
		}) {
			return true
		}
	}
	return false
}

// deriveNext goes on with the block of the next admitted cut. It reports whether it has finished it.
func (r *Replica) deriveNext() bool {
	r.followTerm()
	core, parent := r.core, r.core.Newest()
	if opening := r.lanes.Opening(); parent == nil && opening != nil {
		parent = core.Checked(opening.Parent)
	}
	if parent == nil {
		core.Making(0, 0)
		return false
	}
	height, term := parent.Header.Height, core.Term()
	cut, ready := r.lanes.Ready(height + 1)
	follows := ready && (cut.Opens() && cut.Parent == parent.Hash || !cut.Opens() && cut.Parent == parent.Header.Opening && parent.Header.Term == term)
	if !follows || !core.HasRoom(parent) {
		core.Making(height, height)
		return false
	}
	through := r.lanes.ReadyThrough(height, height+consensus.Reach)
	core.Making(height, through)
	if parent.Ends() {
		cut.Records = nil
	}
	r.chain.checker.Hurry(cut.Records)
	for h := height + 2; h <= min(through, height+lookAhead); h++ {
		later, _ := r.lanes.Ready(h)
		r.chain.checker.Hurry(later.Records)
	}
	return r.build(parent, cut.Records, cut.Wire.Time, func(content consensus.Content[applied]) { core.Add(parent, term, cut.Encoded, content) })
}

// build applies parcels on top of a block, as soon as their signatures and the block before allow. It does that
// off the loop unless there are none, and reports whether it is done.
func (r *Replica) build(parent *node, parcels []*derive.Parcel, time int64, take func(consensus.Content[applied])) bool {
	c := &r.chain
	if c.busy {
		return false
	}
	check := c.checker.Finish(parcels)
	if check == nil {
		return false
	}
	before, header := parent.State.view, parent.Header
	work := func() finished {
		check.Run()
		made := derive.Block(before, parcels, header.Height+1, time)
		content := consensus.Content[applied]{
			Entries: made.Entries, EntriesHash: made.Hash, Root: made.View.Root(), NextRoster: derive.NextRoster(made.View, header.Epoch),
			Time: time, State: applied{made.View, made.Switches},
		}
		return func(r *Replica) {
			c.busy = false
			r.chargeFlaws(c.checker.Done(check))
			take(content)
		}
	}
	if c.busy = len(parcels) > 0; c.busy {
		r.start(Serial, work)
		return false
	}
	work()(r)
	return true
}

// finalize makes versions of the blocks that the core has committed.
func (r *Replica) finalize(blocks []*node) {
	for _, n := range blocks {
		c := Commit{Head: durable.Head{View: n.State.view, Header: n.Header, Certificate: n.Certificate}, Blocks: []*pb.Block{n.Block}, Switches: []ident.Switch{}}
		if n.Header.Closing == 0 {
			c.Switches = n.State.switches
		}
		r.publish(c)
	}
	r.reached()
}

// publish makes a final version the head.
func (r *Replica) publish(c Commit) {
	replanned := c.Head.View.Plan() != r.head.View.Plan()
	if r.head = c.Head; replanned {
		r.setLimits()
	}
	if c.CaughtUp {
		r.home.Jump(c.Head.View)
	} else {
		r.home.Commit(c.Head.View, c.Switches)
	}
	r.recovery.server.Add(r.now, c.Blocks, c.Head)
	r.charges.remember(r.now, c.Head.View)
	if !c.CaughtUp || c.Head.Certificate != nil {
		r.out.Commits = append(r.out.Commits, c)
	}
}

// reached notes that the head has moved to a new certificate.
func (r *Replica) reached() {
	r.chain.committed = r.now
	r.recovery.moved = r.awake
	r.retryCharges()
	if !r.head.Header.NextRoster.IsZero() {
		r.endEpoch()
	}
}
