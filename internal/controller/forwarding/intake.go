package forwarding

import (
	"cmp"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// Applications can ask for more services than there are cores to lay. A round's result cannot depend on a controller's load, but
// whether the controller decides it can. So each round lays a trickle of them, and the rest are left to the rounds that Round.Lays names.
const (
	trickleWork = 48
	// intakeWork is about 4,500 services a second, over five hops each.
	intakeWork = 3072
	// A service's turn in those rounds comes once in twice intakeEvery ticks. By then its last step has been reported, and need not be routed again.
	intakeEvery = 3
	// Up to fewWaiting services make a round too little dearer to skip it for.
	fewWaiting = 64
)

// intake has the services that have never had a path. One is unlaid until it has its drop, then dropping, and begun once it has more.
type intake struct{ unlaid, dropping, begun queue }

func (a *agenda) intakeOf(s *service) *intake {
	if s.Owner == 0 {
		return &a.intake
	}
	if a.written[s.Owner] == nil {
		a.written[s.Owner] = &intake{dropping: queue{order: byLast}}
	}
	return a.written[s.Owner]
}

// intakes returns the applications' in an order that each tick shuffles. So one's backlog is ahead of another's in only half of the rounds.
func (w *work) intakes() []*intake {
	if a := &w.agenda; a.shuffledAt != w.Tick || len(a.shuffled) != len(a.written) {
		lot := func(owner ident.Application) uint64 { return rand.NewPCG(w.Tick, uint64(owner)).Uint64() }
		a.shuffled, a.shuffledAt = nil, w.Tick
		for _, owner := range slices.SortedFunc(maps.Keys(a.written), func(p, q ident.Application) int { return cmp.Or(cmp.Compare(lot(p), lot(q)), cmp.Compare(p, q)) }) {
			a.shuffled = append(a.shuffled, a.written[owner])
		}
	}
	return w.agenda.shuffled
}

// Lays reports whether the round lays many of the applications' new services. It is among the first that a slow controller skips.
func (r Round) Lays() bool { return r.Tick%2 == 1 }

// Backlogged reports whether many of the applications' services were waiting for their first paths at the last round.
func (d *Deriver) Backlogged() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	waiting := 0
	for _, in := range d.index.agenda.written {
		waiting += in.unlaid.size + in.dropping.size + in.begun.size
	}
	for _, constrained := range d.index.constrained.dropping {
		waiting += len(constrained)
	}
	return waiting > fewWaiting
}

// laysMany also holds after a lull. An idle cluster has few rounds, and they may all be of even ticks.
func (w *work) laysMany() bool { return w.Lays() || !w.storm && w.Tick-w.since > 1 }

// layWritten works on the applications' new services.
func (w *work) layWritten(share uint16) {
	all := func(of func(*intake) *queue) iter.Seq[*service] {
		return func(yield func(*service) bool) {
			for _, in := range w.intakes() {
				for s := range w.waiting(of(in), share) {
					if !yield(s) {
						return
					}
				}
			}
		}
	}
	begun := all(func(in *intake) *queue { return &in.begun })
	dropping := all(func(in *intake) *queue { return &in.dropping })
	unlaid := all(func(in *intake) *queue { return &in.unlaid })
	for _, services := range [...]iter.Seq[*service]{begun, dropping, unlaid} {
		w.mendAll(services, trickleWork, w.finish)
	}
	if w.laysMany() {
		w.mendAll(w.inTurn(begun), intakeWork, w.mend)
		w.mendAll(w.inTurn(dropping), intakeWork, w.mend)
		w.mendAll(unlaid, intakeWork*2/3, w.mend)
	}
}

// inTurn goes by the last switch, so that one with many services gets their rules together.
func (w *work) inTurn(services iter.Seq[*service]) iter.Seq[*service] {
	return func(yield func(*service) bool) {
		services(func(s *service) bool { return !w.due(uint32(s.To), intakeEvery) || yield(s) })
	}
}
