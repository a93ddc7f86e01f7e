package openflow

import (
	"errors"
	"maps"
	"slices"
)

// scope is what is read of some stems of a table: their variants, and maybe their plain flows.
type scope struct {
	table uint8
	plain bool
}

// part is one reading. With no stems it is of the whole table.
type part struct {
	scope
	stems []Flow
}

func (m *Monitor) enqueue(in scope, parts ...[]Flow) {
	for _, stems := range parts {
		m.unread = append(m.unread, part{in, stems})
	}
}

// planReadings queues in parts the stems that can be, and the rest of each scope as one.
func (m *Monitor) planReadings(ripe map[scope][]Flow) {
	for in, stems := range ripe {
		if len(stems) == 1 || !m.started {
			m.enqueue(in, stems)
			continue
		}
		// The copy may lack the stems' flows as yet.
		matches := m.matchesIn(in)
		for _, stem := range stems {
			if key := stem.Key(); len(m.variants[key]) == 0 {
				matches = append(matches, stem.Match)
			}
		}
		narrow, wide := divide(stems, matches)
		if m.enqueue(in, narrow...); len(wide) > 0 {
			m.enqueue(in, wide)
		}
	}
}

// matchesIn returns the matches of the copy's flows that a reading of a scope could be given.
func (m *Monitor) matchesIn(in scope) (matches []Match) {
	for _, f := range m.tables[in.table] {
		if in.plain || isVariant(f) {
			matches = append(matches, f.Match)
		}
	}
	return matches
}

func (m *Monitor) read(p part) error {
	if p.stems == nil {
		return m.reread(p.scope, nil, nil)
	}
	keys := make(map[string]bool, len(p.stems))
	for _, stem := range p.stems {
		keys[stem.Key()] = true
	}
	err := m.reread(p.scope, common(p.stems), keys)
	if _, refused := errors.AsType[Error](err); refused {
		return m.reread(p.scope, nil, keys) // A switch need not take back every match that it gives.
	}
	return err
}

// reread lists the stems of some keys, which all have at least the conditions of a match, and tells of what
// differs from the copy. With no keys it lists the table.
func (m *Monitor) reread(in scope, within Match, stems map[string]bool) error {
	flows, err := readExactly(in.plain, func(p tagPriority) (flows []Flow, _ error) {
		entries, err := m.all.List(in.table, p.narrow(within))
		for _, e := range entries {
			if stems == nil || stems[stemOf(e).Key()] {
				flows = append(flows, e)
			}
		}
		return flows, err
	})
	if err != nil {
		return err
	}
	if stems == nil {
		stems = stemKeys(m.tables[in.table])
		maps.Copy(stems, stemKeys(flows))
	}
	m.replace(in, stems, flows)
	return nil
}

func stemKeys(flows map[string]Flow) map[string]bool {
	keys := make(map[string]bool, len(flows))
	for key, f := range flows {
		if isVariant(f) {
			key = stemOf(f).Key()
		}
		keys[key] = true
	}
	return keys
}

// replace makes the copy's flows of some stems those that have just been read.
func (m *Monitor) replace(in scope, stems map[string]bool, flows map[string]Flow) {
	m.inbox.Lock()
	listedAt := m.listedAt
	m.inbox.Unlock()
	for stem := range stems {
		had := m.variants[stem]
		if delete(m.variants, stem); in.plain {
			had = append(slices.Clip(had), stem)
			m.plainRead(stem, listedAt)
		}
		for _, key := range had {
			old, was := m.tables[in.table][key]
			if _, stays := flows[key]; was && !stays {
				m.apply(key, Change{Flow: old, Remove: true})
			}
		}
	}
	for key, f := range flows {
		if isVariant(f) {
			stem := stemOf(f).Key()
			m.variants[stem] = append(m.variants[stem], key)
		}
		if old, was := m.tables[in.table][key]; !was || !old.doesAs(f) {
			m.apply(key, Change{Flow: f})
		}
	}
}
