package replica

import (
	"maps"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/blocktime"
	"github.com/cairn-sdn/cairn/internal/replica/catchup"
	"github.com/cairn-sdn/cairn/internal/replica/consensus"
	"github.com/cairn-sdn/cairn/internal/replica/derive"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// lookAhead is how many blocks have their signatures checked first, while an earlier one is being made.
const lookAhead = 4

// applied is the state after a block.
type applied struct {
	view *view.View
	// switches lists the block's reporters, and writers its applications.
	switches []ident.Switch
	writers  []string
	// parcels are what it was made from.
	parcels []*derive.Parcel
	// due is derive.Content.Due.
	due int64
}

// Incarnation implements consensus.State.
func (a applied) Incarnation(m ident.Member) uint64 { return a.view.Standing(m).Incarnation }

func emptyBlock(v *view.View) applied { return applied{view: v} }

// chain tracks the making and checking of blocks.
type chain struct {
	*shared

	checker *derive.Checker
	// whole holds the entries of the unchecked blocks that came whole.
	whole map[ident.Hash][]*derive.Parcel
	// drafts are the blocks that are being made on another goroutine. Each is the child of the one before.
	drafts []*draft
	// sweep is set at each heartbeat, when even a little is checked that no cut has named.
	sweep bool
	// committed is when the newest certificate was applied.
	committed time.Time
	// clock dates blocks, and ages knows when they came. That is so from the first that was made from a cut, which sets live.
	clock blocktime.Clock
	ages  blocktime.Ages
	live  bool
}

// makeBlocks goes on with the next block, and has signatures checked for those after it.
func (r *Replica) makeBlocks() {
	c := &r.chain
	if r.catchingUp.behind() {
		c.checker.Clear()
		return
	}
	for more := true; more; {
		more = r.checkWhole() || r.deriveNext()
	}
	for job := c.checker.Next(c.sweep); job != nil; job = c.checker.Next(c.sweep) {
		r.out.Jobs = append(r.out.Jobs, Job{Priority: Urgent, Entries: job.Len(), Run: func() Event {
			job.Run()
			return finished(func(r *Replica) { r.checked(job) })
		}})
	}
	c.sweep = false
}

// checked takes a check of peers' batches that has run.
func (r *Replica) checked(job *derive.Job) {
	r.charges.flaws(r.chain.checker.Done(job))
	for p := range job.Verified() {
		r.countLoad(p)
	}
	carried := make([]Carried, 0, job.Len())
	for p := range job.Verified() {
		for _, e := range p.Entries() {
			if e.Report != nil {
				carried = append(carried, Carried{e.Report.Switch, e.Report.Position})
			} else if e.Kind == evidence.KindProof {
				r.charges.heedProof(e)
			}
		}
	}
	if len(carried) > 0 {
		r.out.Carried = append(r.out.Carried, carried)
	}
}

// checkWhole goes on with the blocks that were fetched or read from the disk. It reports whether it has begun on one.
func (r *Replica) checkWhole() bool {
	c, core, unchecked := &r.chain, r.core, r.core.Unchecked()
	maps.DeleteFunc(c.whole, func(hash ident.Hash, _ []*derive.Parcel) bool {
		return !slices.ContainsFunc(unchecked, func(n *node) bool { return n.Hash == hash })
	})
	for _, n := range unchecked[:min(len(unchecked), lookAhead)] {
		if !r.chain.canJudge(n) {
			break
		}
		parcels, known := c.whole[n.Hash]
		if !known {
			// What passed under earlier rules may be locked, and has to go through, although these might not admit it.
			parcels = derive.Split(n.Block.Entries, n.Certified() || n.Vetted() && r.head.View.Rules() < evidence.BaseRules)
			c.whole[n.Hash] = parcels
		}
		if c.checker.Hurry(parcels); n.Parent() == nil || c.busy() {
			continue
		}
		take := func(_ *node, made content) *node {
			if err := core.Check(n, made); err != nil {
				r.doubt(n.Header.Proposer, err)
			}
			return core.Checked(n.Hash)
		}
		if r.build(&draft{parent: n.Parent(), header: n.Header, derive: derive.Block, take: take}, parcels) {
			return true
		}
	}
	return false
}

// deriveNext goes on with the block of the next admitted cut. It reports whether it has begun on it.
func (r *Replica) deriveNext() bool {
	r.followTerm()
	c, core, parent := &r.chain, r.core, r.core.Newest()
	if opening := r.lanes.Opening(); parent == nil && opening != nil {
		parent = core.Checked(opening.Parent)
	}
	if parent == nil {
		core.Making(0, 0)
		return false
	}
	height, through := parent.Header.Height, parent.Header.Height
	if cut, ready := r.lanes.Ready(height + 1); ready && follows(cut.Cut, &parent.Header, parent.Hash) && core.HasRoom(parent) {
		through = r.lanes.ReadyThrough(height, height+consensus.Reach)
	}
	core.Making(height, through)
	for h := height + 1; h <= min(through, height+lookAhead); h++ {
		cut, _ := r.lanes.Ready(h)
		c.checker.Hurry(cut.Records)
	}

	next := height + 1 + uint64(len(c.drafts))
	if next > through || c.full() {
		return false
	}
	cut, _ := r.lanes.Ready(next)
	if c.busy() && (c.drafts[0].parent != parent || !follows(cut.Cut, &c.drafts[len(c.drafts)-1].header, ident.Hash{})) {
		return false
	}
	header := cert.Header{Epoch: cut.Wire.Epoch, Term: cut.Wire.Term, Height: next, Time: cut.Wire.Time, Opening: cut.Hash}
	take := func(parent *node, made content) *node {
		c.live = true
		return core.Add(parent, header.Term, cut.Encoded, made)
	}
	return r.build(&draft{parent: parent, header: header, length: cut.Length, derive: derive.Cut, take: take}, cut.Records)
}

// follows reports whether a cut's block is the child of the block with that header and hash.
func follows(cut *lanes.Cut, parent *cert.Header, hash ident.Hash) bool {
	if cut.Opens() {
		return cut.Parent == hash
	}
	return cut.Parent == parent.Opening && cut.Wire.Term == parent.Term
}

// finalize makes versions of the blocks that the core has committed.
func (r *Replica) finalize(blocks []*node) {
	for _, n := range blocks {
		c := Commit{Head: durable.Head{View: n.State.view, Header: n.Header, Certificate: n.Certificate}, Blocks: []*pb.Block{n.Block}, Switches: []ident.Switch{}}
		if n.Header.Closing == 0 {
			c.Switches = n.State.switches
			r.home.Settle(n.State.writers)
		}
		r.publish(c)
		derive.Retire(n.State.parcels)
	}
	r.reached()
}

// publish makes a final version the head.
func (r *Replica) publish(c Commit) {
	replanned := c.Head.View.Plan() != r.head.View.Plan()
	shown := r.head.Certificate != nil && r.head.View.Version() == c.Head.View.Version()
	if r.head = c.Head; replanned {
		r.setLimits()
		r.monitor.failures = 0
	}
	if c.CaughtUp {
		r.chain.ages.Missed(c.Head.Header.Time)
	}
	if replanned || c.CaughtUp {
		r.chain.followDrains()
	}
	r.display.syncHead()
	if c.CaughtUp {
		r.home.Jump(c.Head.View)
	} else {
		r.home.Commit(c.Head.View, c.Switches)
	}
	c.Kept = catchup.Keep(c.Head.Finals(c.Blocks))
	r.catchingUp.server.Add(r.now, c.Kept, c.Head)
	r.charges.remember(r.now, c.Head.View)
	if c.CaughtUp && !shown {
		c.Head = c.Head.Certified(r.lineage)
	}
	if !c.CaughtUp || c.Head.Certificate != nil {
		r.out.Commits = append(r.out.Commits, c)
		r.display.backlog.add(r.now, c)
	} else if r.lineage.IsOrdered(c.Head.Header) {
		r.display.backlog = nil
	}
}

// reached notes that the head has moved to a new certificate.
func (r *Replica) reached() {
	r.chain.committed = r.now
	r.catchingUp.moved = r.awake
	r.charges.retry()
	if !r.head.Header.NextRoster.IsZero() {
		r.endEpoch()
	}
}

// wall returns the time of day that blocks are dated and judged by.
func (c *chain) wall() time.Time {
	return c.clock.Read(c.now, c.timeOfDay(), c.head.Header.Time)
}

// followDrains tells the clock of the head's drains.
func (c *chain) followDrains() {
	var ends []int64
	for _, d := range c.head.View.Plan().Drains() {
		ends = append(ends, d.Until)
	}
	c.clock.SetEnds(ends, c.head.Header.Time, c.ages.Young(c.head.Header.Time))
}

// canJudge reports whether a block that came whole is under rules that the controller knows. One that is not may be
// a liar's until it is locked, and an honest controller's in any case, so nobody is blamed for it.
func (c *chain) canJudge(n *node) bool {
	entries := n.Block.Entries
	if len(entries) == 0 || len(entries[0]) == 0 || evidence.Kind(entries[0][0]) != evidence.KindRules {
		return true
	}
	move, err := evidence.Parse(entries[0])
	if err != nil {
		return true
	}
	if err = move.Rules().Within(c.checker.Rules); n.Locked() {
		c.haltIfTooOld(err)
	}
	return err == nil
}
