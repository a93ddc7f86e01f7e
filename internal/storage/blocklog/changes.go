package blocklog

import (
	"github.com/cairn-sdn/cairn/internal/query/backfill"
	"github.com/cairn-sdn/cairn/internal/replica/catchup"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
)

// Changes returns the blocks of a cluster's history that the log keeps as changes of the plan, and those in which it has room for
// more. That is up to the last block that was added, and as far back as the budget goes.
func (l *Log) Changes(history backfill.Spans) (held, wanted backfill.Spans) {
	l.adding.Lock()
	end := l.proven
	l.adding.Unlock()
	s := l.changes
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.budget == 0 {
		return nil, nil
	}
	held, size := s.held()
	var start durable.Place
	if size >= s.budget {
		start = s.segments[s.older()].first
	}
	return held.Minus(held.Minus(history)), history.Between(start, end).Minus(held)
}

// FillChanges adds those of some checked changes that the log wants, as a segment of their own. They must be in order.
func (l *Log) FillChanges(changes []backfill.Change) error {
	if len(changes) == 0 {
		return nil
	}
	l.filling.Lock()
	defer l.filling.Unlock()
	if err := l.changes.flush(); err != nil { // Its queue may have them.
		return err
	}
	spans := make([]backfill.Span, len(changes))
	for i, c := range changes {
		spans[i] = backfill.Only(c.Place)
	}
	_, wanted := l.Changes(backfill.Union(spans...))
	var frames []catchup.Kept
	for _, c := range changes {
		if wanted.Overlaps(backfill.Only(c.Place)) {
			frames = append(frames, frameOf(c))
		}
	}
	if frames == nil {
		return nil
	}
	return l.fill(l.changes, frames)
}

func frameOf(c backfill.Change) catchup.Kept {
	raw, _ := c.Run.MarshalVT() // It never fails.
	return catchup.Kept{Place: c.Place, Block: raw}
}
