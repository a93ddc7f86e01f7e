package view

import (
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

func (s *state) hasRules3() bool { return s.rules >= evidence.Rules3 }

// enterRules3 makes the records that earlier rules did not keep.
func (ed *Editor) enterRules3() {
	var services []plan.Service
	for _, record := range ed.tree.Scan(serviceRanges[1]) {
		if s := must(plan.DecodeService(record)); s.Displaced() || len(s.Circuits()) > 0 {
			services = append(services, s)
		}
	}
	for _, s := range services {
		if t := (&transaction{Editor: ed}); s.Displaced() {
			t.tally(s, +1, 0)
		} else {
			t.setSpan(s, nil, mark)
		}
	}
	for _, s := range services {
		for _, c := range s.Circuits() { // Nothing tells who came first.
			t := &transaction{Editor: ed}
			t.markGuest(s, c, t.isShared(c))
		}
	}
	var places [][]byte
	for _, g := range ed.plan.Grants() {
		for key, value := range ed.tree.Scan(merkle.Prefix(fact.TombstonesPrefix(g.ID))) {
			places = append(places, fact.DecodeTombstone(key, value).KeyBySwitch(g.ID))
		}
	}
	for _, key := range places {
		ed.store(key, mark)
	}
}
