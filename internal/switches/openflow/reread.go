package openflow

import "errors"

// maxStems is how many stems of a table are read one by one. For more, the whole table is cheaper.
const maxStems = 64

// scope is a part of the flows: a table, or those of one stem in it. A switch does nothing else while it
// lists, not even pass on keep-alives, so no more is read than is in doubt.
type scope struct {
	table uint8
	stem  *Flow
	key   string
}

func (s scope) covers(f Flow) bool {
	return f.Table == s.table && (s.stem == nil || f.Priority == s.stem.Priority && stemOf(f).Key() == s.key)
}

// doubts is what has to be read again.
type doubts struct {
	whole [numTables]bool
	stems [numTables]map[string]Flow
}

func (d *doubts) add(f Flow) {
	if d.whole[f.Table] {
		return
	}
	if d.stems[f.Table] == nil {
		d.stems[f.Table] = map[string]Flow{}
	}
	stem := stemOf(f)
	d.stems[f.Table][stem.Key()] = stem
	d.whole[f.Table] = len(d.stems[f.Table]) > maxStems
}

func (d *doubts) covers(f Flow) bool {
	if d.whole[f.Table] || len(d.stems[f.Table]) == 0 {
		return d.whole[f.Table]
	}
	_, ok := d.stems[f.Table][stemOf(f).Key()]
	return ok
}

func (d *doubts) scopes() (all []scope) {
	for table, stems := range d.stems {
		if d.whole[table] {
			all = append(all, scope{table: uint8(table)})
			continue
		}
		for key, stem := range stems {
			all = append(all, scope{uint8(table), &stem, key})
		}
	}
	return all
}

// reread lists a scope, and tells of what differs from the copy.
func (m *Monitor) reread(s scope) error {
	flows, err := readExactly(func(p tagPriority) ([]Flow, error) { return m.list(s, p) })
	if _, refused := errors.AsType[Error](err); refused && s.stem != nil {
		return m.reread(scope{table: s.table}) // A switch need not take back every match that it gives.
	} else if err != nil {
		return err
	}
	had := m.tables[s.table]
	if s.stem == nil {
		m.taggedStems[s.table] = map[string]bool{}
	} else {
		delete(m.taggedStems[s.table], s.key)
		had = map[string]Flow{}
		for _, key := range variantKeys(*s.stem) {
			if f, ok := m.tables[s.table][key]; ok {
				had[key] = f
			}
		}
	}
	for key, f := range had {
		if _, stays := flows[key]; !stays {
			m.apply(key, Change{f, true})
		}
	}
	for key, f := range flows {
		if stem := stemOf(f); len(stem.Match) != len(f.Match) {
			if m.taggedStems[s.table] == nil {
				m.taggedStems[s.table] = map[string]bool{}
			}
			m.taggedStems[s.table][stem.Key()] = true
		}
		if old, ok := had[key]; !ok || !old.doesAs(f) {
			m.apply(key, Change{Flow: f})
		}
	}
	return nil
}

// list returns the flows of a scope that have at least that condition on a tag's priority. With no condition,
// the listing takes the place of the changes that came before it.
func (m *Monitor) list(s scope, p tagPriority) (flows []Flow, _ error) {
	var within Match
	if s.stem != nil {
		within = s.stem.Match
	}
	m.inbox.Lock()
	if m.listing, m.replacing = nil, nil; p.mask == 0 {
		m.replacing = &s
	}
	m.inbox.Unlock()
	if err := m.all.request(listRequest(s.table, p.narrow(within))); err != nil {
		return nil, err
	}
	m.inbox.Lock()
	listed := m.listing
	m.listing = nil
	m.inbox.Unlock()
	for _, f := range listed {
		if s.covers(f) {
			flows = append(flows, f)
		}
	}
	return flows, nil
}
