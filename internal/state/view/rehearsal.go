package view

import (
	"fmt"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Rehearsal is as much of a version as decides whether an application's writes are refused. It tries them by the voters' own code.
type Rehearsal struct {
	before *View
	grant  *plan.Grant
}

// RehearsalRanges returns the keys that it needs beside the plan.
func RehearsalRanges(app ident.Application) []merkle.Range {
	return append([]merkle.Range{merkle.Prefix(fact.RulesKey())}, fact.WrittenRanges(app)...)
}

// NewRehearsal takes the plan, the time and the records of one version.
func NewRehearsal(p *plan.Plan, g *plan.Grant, time int64, records []merkle.Entry) (*Rehearsal, error) {
	b := merkle.Tree{}.Edit()
	for _, e := range records {
		b.Put(e.Key, e.Value)
	}
	tree := b.Commit()
	rules, err := rulesOf(tree)
	return &Rehearsal{&View{state: state{tree: tree, rules: rules, plan: p, time: time}}, g}, err
}

// Trial is what came of a write in a rehearsal.
type Trial struct {
	fact.Outcome
	// Rationed says that its searches for conflicts are long, so that it may be refused in the same second as another such.
	Rationed bool
}

// Try applies some writes in turn, a second apart, and keeps nothing. It returns their trials up to the first that is refused.
func (r *Rehearsal) Try(writes [][]*pb.Operation) (trials []Trial, _ error) {
	ed, g := r.before.edit(nil), r.grant
	for i, operations := range writes {
		w := &pb.Write{Application: g.Name, Generation: g.Generation, Number: ed.Writer(g.ID).Position + 1, Operations: operations}
		if err := ed.applyWrite(&evidence.Entry{Kind: evidence.KindWrite, Write: w}, ed.time+int64(i+1)*microseconds); err != nil {
			return nil, fmt.Errorf("a rehearsal: %w", err)
		}
		outcome := must(fact.DecodeOutcome(ed.record(fact.OutcomeKey(g.ID, w.Number))))
		if trials = append(trials, Trial{outcome, ed.Writer(g.ID).Searched > 0}); outcome.Result != pb.WriteResult_WRITE_RESULT_APPLIED {
			break
		}
	}
	return trials, nil
}
