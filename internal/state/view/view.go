// Package view is the network's state, and the rules by which entries change it.
//
// A [View] is one immutable version. All that it holds is in a Merkle tree, laid
// out by package fact; its plan, costs, standings, stream positions and quarantined
// links are derived from that tree, and kept in step with it so that reads are cheap.
//
// The voter's check has three parts. [View.Screen] is cheap and turns away what
// can never commit. [View.Verify] checks signatures, on any goroutine.
// [Editor.Apply] checks that an entry is in its turn, and applies it. None of them
// reads a clock or anything local, so every controller gives the same verdict.
package view

import (
	"fmt"
	"iter"
	"sync"
	"sync/atomic"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/costs"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// Standing is what voters judge a controller's messages by.
type Standing = fact.Standing

// View is the network at one version. It is immutable, and safe for concurrent use.
type View struct {
	state
	version uint64
	// links is nil until it is first needed, in a view that came from a tree. Read it through linked.
	links    atomic.Pointer[links]
	deriving sync.Once
}

// links is what a view derives from its ports and its plan.
type links struct {
	costs costs.Table
	// quarantine maps the lower port's key to the higher's, for each quarantined link.
	quarantine merkle.Tree
	// holdDowns has the holdDownKey of each port that has one.
	holdDowns merkle.Tree
	// saved is set if they go back to those of a checkpoint, which no root covers.
	saved *verdict
}

// state is what a View and an Editor both judge by.
type state struct {
	tree      merkle.Tree
	rules     evidence.Rules
	plan      *plan.Plan
	time      int64
	progress  progressTable
	standings map[ident.Member]Standing // of the roster's members; replaced, never changed
	rollCall  fact.RollCall
}

// Genesis returns version 0: the founding plan, and no word from any switch.
func Genesis(p *plan.Plan) *View {
	b := merkle.Tree{}.Edit()
	b.Put(fact.RulesKey(), []byte{byte(evidence.Rules1)})
	mount(b, ahead(p.Records()))
	if p.Rules() >= evidence.Rules4 {
		b.Put(fact.SeedKey(), fact.SeedRecord(p.FoundingSeed(), 0))
	}
	v := &View{state: state{tree: b.Commit(), rules: evidence.Rules1, plan: p, time: p.Founded()}}
	v.links.Store(&links{costs: costs.New(p.NumLinks())})
	v.deriveStandings()
	return v
}

// ahead has a long list of records made on another core. The caller must take them all.
func ahead(records iter.Seq2[[]byte, []byte]) iter.Seq2[[]byte, []byte] {
	const together = 1024
	made := make(chan [][2][]byte, 8)
	go func() {
		defer close(made)
		var some [][2][]byte
		for key, value := range records {
			if some = append(some, [2][]byte{key, value}); len(some) == together {
				made <- some
				some = make([][2][]byte, 0, together)
			}
		}
		made <- some
	}()
	return func(yield func(key, value []byte) bool) {
		for some := range made {
			for _, r := range some {
				yield(r[0], r[1])
			}
		}
	}
}

// mount writes records of the plan. A nil value deletes one.
func mount(b *merkle.Batch, records iter.Seq2[[]byte, []byte]) {
	for key, value := range records {
		if value == nil {
			b.Delete(fact.PlanKey(key))
		} else {
			b.Put(fact.PlanKey(key), value)
		}
	}
}

// FromTree returns the view of a tree that has been checked against a certified
// root. If near, which may be nil, has the same plan, that is not decoded again.
// The links are left for [View.DeriveLinks], so that a replay need not keep them in step.
func FromTree(t merkle.Tree, version uint64, time int64, near *View) (*View, error) {
	rules, err := rulesOf(t)
	if err != nil {
		return nil, err
	}
	p, err := planOf(t, near)
	if err != nil {
		return nil, fmt.Errorf("the view's plan: %w", err)
	}
	v := &View{state: state{tree: t, rules: rules, plan: p, time: time}, version: version}
	v.deriveStandings()
	v.deriveProgress()
	v.deriveRollCall()
	return v, nil
}

func planOf(t merkle.Tree, near *View) (*plan.Plan, error) {
	prefix := fact.PlanKey(nil)
	if near != nil && isEmpty(merkle.Diff(near.tree, t, merkle.Prefix(prefix))) {
		return near.plan, nil
	}
	return plan.FromRecords(func(yield func(key, value []byte) bool) {
		for key, value := range t.Scan(merkle.Prefix(prefix)) {
			if !yield(key[len(prefix):], value) {
				return
			}
		}
	})
}

func isEmpty[T any](items iter.Seq[T]) bool {
	for range items {
		return false
	}
	return true
}

func (s *state) deriveStandings() {
	members := s.plan.Roster().Members
	s.standings = make(map[ident.Member]Standing, len(members))
	for _, m := range members {
		s.standings[m.ID] = s.controller(m.ID).Standing(m.FirstIncarnation, s.plan.Pardon(m.ID))
	}
}

// Recover returns the version that an epoch starts with, under the roster that the operators have signed a recovery for.
func (v *View) Recover(roster []byte) (*View, error) {
	p, err := v.plan.Recover(roster)
	if err != nil {
		return nil, err
	}
	ed := v.Edit()
	ed.replan(p)
	ed.fenceStreams(0)
	if p.Roster().Format > 0 { // Stored orders of earlier releases signed a root without the marks.
		ed.markAllAbsent()
	}
	return ed.Finish(max(v.version+1, p.Roster().Terms.GetStart()), v.time), nil
}

// At returns the same content as another version, or at another time. The root covers neither.
func (v *View) At(version uint64, time int64) *View {
	if version == v.version && time == v.time {
		return v
	}
	return v.Edit().Finish(version, time)
}

// Root returns the hash that commits to the whole view, but not to its version or time.
func (v *View) Root() ident.Hash { return v.tree.Root() }

// Version returns the height of the block that made the view.
func (v *View) Version() uint64 { return v.version }

// Time returns that block's time, in microseconds since 1970.
func (v *View) Time() int64 { return v.time }

// Tree returns the view's content, for fact.Read and fact.Prove, snapshots and transfers.
func (v *View) Tree() merkle.Tree { return v.tree }

// Costs returns the cost of each usable link by its id in the plan, and 0 for the others.
func (v *View) Costs() costs.Table { return v.linked().costs }

// Plan returns the plan in force.
func (s *state) Plan() *plan.Plan { return s.plan }

// Standing returns a member's standing, or zero if it is not in the roster.
func (s *state) Standing(m ident.Member) Standing { return s.standings[m] }

// Position returns the place of a switch's newest report.
func (s *state) Position(sw ident.Switch) evidence.Position { return s.progress.at(sw).Position }
