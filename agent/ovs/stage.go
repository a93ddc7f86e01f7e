package ovs

import (
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// stage is one of a bridge's two filters.
type stage uint8

const (
	atIngress stage = iota
	atWaypoint
	stages
)

// stop returns a flow that ends some packets' way just before a filter. It lies in a table that has no limit.
func (st stage) stop(conditions ...openflow.Field) filterPart {
	part := newPart(rule.GuardTable, trap.Priority, openflow.Match(conditions).With(beingFiltered), nil)
	if st == atIngress {
		part = newPart(noDoor.Table, noDoor.Priority+2, openflow.Match(conditions).With(openflow.BitIs(openflow.Register13, lenient, 1)), nil)
	}
	part.Actions = []openflow.Action{openflow.Exit()}
	return part
}

// filterTables knows which of the operator's tables each filter has led to in this session.
type filterTables struct {
	jumps   map[[2]uint8]bool
	reached [stages][256]bool
}

func newFilterTables() filterTables {
	return filterTables{map[[2]uint8]bool{}, [stages][256]bool{atIngress: {rule.FilterTable: true}, atWaypoint: {rule.LocalTable: true}}}
}

// note takes in a flow, and reports whether it leads anywhere new.
func (t *filterTables) note(f openflow.Flow) bool {
	known := len(t.jumps)
	for st := range stages {
		t.jump(st, f.Table, f.Goto)
		for _, a := range f.Actions {
			if to, named := a.Table(); named {
				t.jump(st, f.Table, to)
			}
		}
	}
	return len(t.jumps) > known
}

func (t *filterTables) jump(st stage, from, to uint8) {
	if t.jumps[[2]uint8{from, to}] = true; !t.reached[st][from] || t.reached[st][to] || to == 0 {
		return
	}
	t.reached[st][to] = true
	for next := range t.jumps {
		if next[0] == to {
			t.jump(st, to, next[1])
		}
	}
}

func (t *filterTables) has(table uint8) bool {
	return t.reached[atIngress][table] || t.reached[atWaypoint][table]
}

// onlyDelivers reports whether a flow of table 1 says that it is no part of the waypoint's filter.
func (t *filterTables) onlyDelivers(f openflow.Flow) bool {
	phase, asked := f.Match.Number(openflow.Register13)
	return f.Table == rule.LocalTable && asked && phase == 0 && !t.reached[atIngress][f.Table]
}

// filtersBy reports whether a table is a part of a filter that is in use.
func (w *waypoint) filtersBy(st stage, table uint8) bool {
	return w.tables.reached[st][table] && (st == atIngress || w.used)
}
