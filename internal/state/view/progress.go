package view

import (
	"github.com/cairn-sdn/cairn/internal/mem/column"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
)

// progress is the part of a switch's stream that decides whether a report may commit, and its flags.
type progress struct {
	evidence.Position
	Generation                             uint32
	absent, contested, surveyed, inherited bool
	time                                   int64
}

// progressTable holds each switch's progress. It is asked several times for each report, and costs
// one or two cache misses where the tree costs a dozen. What is missing is zero.
type progressTable struct{ column.Array[progress] }

func (t *progressTable) at(sw ident.Switch) progress {
	if int(sw) >= t.Len() {
		return progress{}
	}
	return t.At(uint32(sw))
}

func (t *progressTable) edit() column.Editor[progress] { return t.Edit(1) }

func (ed *Editor) setProgress(sw ident.Switch, p progress) {
	ed.progressing.Grow(ed.plan.NumSwitches())
	ed.progressing.Set(uint32(sw), p)
	ed.progress.Array = ed.progressing.Array
}

// deriveProgress works out the table from the tree alone.
func (s *state) deriveProgress() {
	table := s.progress.edit()
	table.Grow(s.plan.NumSwitches())
	for sw := range ident.Switch(s.plan.NumSwitches()) {
		stream := s.Stream(sw)
		table.Set(uint32(sw), progress{stream.Position, stream.Generation, s.tree.Has(fact.AbsentKey(sw)), stream.Contested, stream.Surveyed, stream.Inherited, stream.Time})
	}
	s.progress.Array = table.Finish()
}
