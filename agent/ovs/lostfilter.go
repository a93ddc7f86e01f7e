package ovs

import (
	"context"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// A table that has lost its filter looks like one that never had any, so the database remembers. On such a bridge the
// agent puts its flow that passes misses only under a filter. It leaves one that stands: the table was then not lost.

const (
	// hadFilterKey is in the bridge's external_ids.
	hadFilterKey = "cairn-had-filter"
	// refillPause is how long a filter must be still to count as whole, since a script may add its flows one by one.
	refillPause = time.Second
)

var passMissesKey = passMisses().Key()

// noteOperatorsFilter takes in any change of a flow.
func (s *session) noteOperatorsFilter(key string, e openflow.Change) {
	w := &s.waypoint
	is := e.Table == rule.LocalTable && !e.Remove && rule.Filters(s.ports.describe(e.Flow))
	if e.Table == rule.LocalTable && e.Priority == 0 && e.Remove {
		w.changed = time.Now() // This may be the first word of a table that has been emptied.
	}
	if is == w.filters[key] {
		return
	}
	if w.changed = time.Now(); !is {
		delete(w.filters, key)
		return
	}
	if w.filters[key] = true; !w.had && !w.unrecorded {
		w.unrecorded = true
		poke(s.retrusted)
	}
}

func (w *waypoint) passesMisses() bool {
	_, stands := w.parts[passMissesKey]
	return stands
}

func (w *waypoint) wantsPassMisses() bool {
	// Nothing says which of two flows with one priority takes a packet, so the operator's default has it alone.
	if w.DropMisses || w.hasDefault() {
		return false
	}
	return w.passesMisses() || !w.had && !w.unrecorded || len(w.filters) > 0 && time.Since(w.changed) >= refillPause
}

// reviewFilter takes in the database's word, and reports whether that lacks the record of a filter.
func (s *session) reviewFilter(found settings) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	w := &s.waypoint
	w.had, w.unrecorded = found.hadFilter, !found.hadFilter && (w.unrecorded || len(w.filters) > 0)
	if w.used && !w.passesMisses() && w.wantsPassMisses() {
		s.owe(filterChore)
	}
	lost := w.used && w.had && len(w.filters) == 0 && !w.passesMisses()
	if lost && !w.lost {
		s.log.Error("table 1 has lost its filter, so the bridge drops what it is to filter; put the filter back, or remove the bridge's external_ids:" + hadFilterKey)
	}
	w.lost = lost
	return w.unrecorded
}

func recordFilter(ctx context.Context, db database, bridge string) error {
	_, err := db.transact(ctx, mutateBridge(bridge, [3]any{"external_ids", "insert", pair(hadFilterKey, "true")}))
	return err
}
