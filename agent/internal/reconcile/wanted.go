// Package reconcile makes a bridge hold the wanted flows, and no others. It is for a pipeline in which every flow is a permit:
// any part of what is wanted is then safe, as long as nothing else is there.
package reconcile

import "github.com/cairn-sdn/cairn/internal/switches/openflow"

// Wanted is what a bridge is to hold. Its flows are in named parts, so that a change costs only the parts that it touches.
type Wanted struct {
	Meters []openflow.Meter
	Groups []openflow.Group

	// policers has the meter of each part that has one of its own.
	policers map[string]openflow.Meter
	parts    map[string][]string
	flows    map[string]wish
	// changed has the keys of the flows that a pass has yet to look at.
	changed map[string]bool
}

type wish struct {
	openflow.Flow
	part string
}

// NewWanted returns one with nothing in it.
func NewWanted() *Wanted {
	return &Wanted{policers: map[string]openflow.Meter{}, parts: map[string][]string{}, flows: map[string]wish{}, changed: map[string]bool{}}
}

// Set replaces a part's flows. When there is too little room, the parts get it in the order of their names.
func (w *Wanted) Set(part string, flows []openflow.Flow) {
	keys, kept := make([]string, len(flows)), make(map[string]bool, len(flows))
	for i, f := range flows {
		key := f.Key()
		if old, had := w.flows[key]; !had || old.part != part || !old.Equal(f) {
			w.flows[key], w.changed[key] = wish{f, part}, true
		}
		keys[i], kept[key] = key, true
	}
	for _, key := range w.parts[part] {
		if !kept[key] && w.flows[key].part == part { // Else another part has taken it over.
			delete(w.flows, key)
			w.changed[key] = true
		}
	}
	if w.parts[part] = keys; len(keys) == 0 {
		delete(w.parts, part)
	}
}

// Police gives a part a meter of its own, or with the zero Meter none.
func (w *Wanted) Police(part string, m openflow.Meter) {
	if w.policers[part] = m; m.ID == 0 {
		delete(w.policers, part)
	}
}

// meters returns them all. Of two that have one ID it keeps the slower.
func (w *Wanted) meters() map[openflow.MeterID]openflow.Meter {
	all := make(map[openflow.MeterID]openflow.Meter, len(w.Meters)+len(w.policers))
	for _, m := range w.Meters {
		all[m.ID] = m
	}
	for _, m := range w.policers {
		if other, has := all[m.ID]; !has || m.Rate < other.Rate {
			all[m.ID] = m
		}
	}
	return all
}
