package view

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/evidence"
	"github.com/cairn-sdn/cairn/internal/fact"
	"github.com/cairn-sdn/cairn/internal/ident"
)

// progress is the part of a switch's stream that decides whether a report may commit, and what the roll
// call needs.
type progress struct {
	evidence.Position
	Generation uint32
	absent     bool
	time       int64
}

const rowSize, sheetSize = 8, 32

type (
	progressRow   [rowSize]progress
	progressSheet [sheetSize]*progressRow
)

// progressTable holds each switch's progress. It is asked several times for each report, and costs
// one or two cache misses where the tree costs a dozen. Versions share what they have in common, and
// what is missing is zero.
type progressTable []*progressSheet

func (t progressTable) sheet(sw ident.Switch) *progressSheet {
	if i := int(sw / (rowSize * sheetSize)); i < len(t) {
		return t[i]
	}
	return nil
}

func (t progressTable) row(sw ident.Switch) *progressRow {
	if sheet := t.sheet(sw); sheet != nil {
		return sheet[sw/rowSize%sheetSize]
	}
	return nil
}

func (t progressTable) at(sw ident.Switch) progress {
	if row := t.row(sw); row != nil {
		return row[sw%rowSize]
	}
	return progress{}
}

// set changes a table that began as base, and first copies whatever it still shares with base.
func (t *progressTable) set(base progressTable, sw ident.Switch, p progress) {
	if len(base) > 0 && &base[0] == &(*t)[0] {
		*t = slices.Clone(base)
	}
	i := int(sw / (rowSize * sheetSize))
	for len(*t) <= i {
		*t = append(*t, nil)
	}
	sheet := unshare(&(*t)[i], base.sheet(sw))
	unshare(&sheet[sw/rowSize%sheetSize], base.row(sw))[sw%rowSize] = p
}

// unshare returns what slot points to, after making it a copy if it was shared, which may be nil.
func unshare[T any](slot **T, shared *T) *T {
	if *slot == shared {
		*slot = new(T)
		if shared != nil {
			**slot = *shared
		}
	}
	return *slot
}

// deriveProgress works out the table from the tree alone.
func (s *state) deriveProgress() {
	for sw := range ident.Switch(s.plan.NumSwitches()) {
		stream := s.Stream(sw)
		absent := s.tree.Has(fact.AbsentKey(sw))
		s.progress.set(nil, sw, progress{stream.Position, stream.Generation, absent, stream.Time})
	}
}
