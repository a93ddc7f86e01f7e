package ovs

import (
	"context"
	"fmt"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/wake"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// A table that has lost its filter looks like one that never had any, so the database remembers. On such a bridge the
// agent puts its flow that passes misses only under a filter. It leaves one that stands: the table was then not lost.

// refillPause is how long a filter must be still to count as whole, since a script may add its flows one by one.
const refillPause = time.Second

// filterTable is a table that the operator may put a filter in.
type filterTable struct {
	// misses is the agent's flow that passes them, and record the table's key in the bridge's external_ids.
	misses filterPart
	record string
	// defaults has the operator's flows at priority 0, by key.
	defaults map[string]openflow.Flow
	// filters has the keys of the operator's flows that make a filter. Changed is when one came or went, or a default went.
	filters map[string]bool
	changed time.Time
	// had says that the database records a filter, and unrecorded that one has been seen since it did not. Lost says that the log has told of its loss.
	had, unrecorded, lost bool
	// open says that packets pass without the table, as they do until a bridge gets its first ingress filter.
	open bool
}

func newFilterTable(misses filterPart, record string) filterTable {
	return filterTable{misses: misses, record: record, defaults: map[string]openflow.Flow{}, filters: map[string]bool{}}
}

// noteOperatorsFilter takes in a change of a flow of that table.
func (s *session) noteOperatorsFilter(t *filterTable, key string, e openflow.Change) {
	operators := !e.Remove && e.Cookie != rule.FilterCookie
	if e.Priority == 0 {
		if delete(t.defaults, key); operators {
			t.defaults[key] = e.Flow
		} else if e.Remove {
			t.changed = time.Now() // This may be the first word of a table that has been emptied.
		}
		s.owe(filterChore)
	}
	is := operators && (e.Table == rule.FilterTable || rule.Filters(s.ports.describe(e.Flow)))
	if is == t.filters[key] {
		return
	}
	if t.changed = time.Now(); !is {
		delete(t.filters, key)
		return
	}
	if t.filters[key] = true; !t.had && !t.unrecorded {
		t.unrecorded = true
		wake.Signal(s.retrusted)
		s.owe(filterChore)
	}
}

// hasDefault reports whether the operator has a flow at priority 0 that may take a packet which is being filtered.
func (t *filterTable) hasDefault() bool {
	filtered, _ := t.misses.Match.Number(openflow.Register13)
	for _, f := range t.defaults {
		if n, named := f.Match.Number(openflow.Register13); !named || n == filtered {
			return true
		}
	}
	return false
}

func (w *waypoint) passesMisses(t *filterTable) bool {
	_, stands := w.parts[t.misses.Key()]
	return stands
}

func (w *waypoint) wantsPassMisses(t *filterTable) bool {
	// Nothing says which of two flows with one priority takes a packet, so the operator's default has it alone.
	if t == &w.local && w.DropMisses || t.hasDefault() {
		return false
	}
	return w.passesMisses(t) || t.open || !t.had && !t.unrecorded || len(t.filters) > 0 && time.Since(t.changed) >= refillPause
}

// reviewFilters takes in the database's word, and returns the records of filters that it lacks.
func (s *session) reviewFilters(found settings) (lacking []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	w := &s.waypoint
	screened := w.screens()
	for _, t := range w.tables() {
		t.had = found.externalIDs[t.record] != ""
		if t.unrecorded = !t.had && (t.unrecorded || len(t.filters) > 0); t.unrecorded {
			lacking = append(lacking, t.record)
		}
		shut := w.uses(t) && !w.passesMisses(t)
		if shut && w.wantsPassMisses(t) || screened != w.screens() {
			s.owe(filterChore)
		}
		lost := shut && t.had && len(t.filters) == 0
		if lost && !t.lost {
			s.log.Error(fmt.Sprintf("table %d has lost its filter, so the bridge drops what it is to filter; "+
				"put the filter back, or remove the bridge's external_ids:%s", t.misses.Table, t.record))
		}
		t.lost = lost
	}
	w.ingress.open = w.ingress.open || !w.screens()
	return lacking
}

func recordFilters(ctx context.Context, db database, bridge string, records []string) error {
	for _, record := range records {
		if _, err := db.transact(ctx, mutateBridge(bridge, [3]any{"external_ids", "insert", pair(record, "true")})); err != nil {
			return err
		}
	}
	return nil
}
