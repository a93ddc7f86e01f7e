package forwarding

import "iter"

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
	if s.Owner != 0 {
		return &a.written
	}
	return &a.intake
}

// Lays reports whether the round lays many of the applications' new services. It is among the first that a slow controller skips.
func (r Round) Lays() bool { return r.Tick%2 == 1 }

// Backlogged reports whether many of the applications' services were waiting for their first paths at the last round.
func (d *Deriver) Backlogged() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	in := &d.index.agenda.written
	waiting := in.unlaid.size + in.dropping.size + in.begun.size
	for _, constrained := range d.index.constrained.dropping {
		waiting += len(constrained)
	}
	return waiting > fewWaiting
}

// laysMany also holds after a lull. An idle cluster has few rounds, and they may all be of even ticks.
func (w *work) laysMany() bool { return w.Lays() || !w.storm && w.Tick-w.since > 1 }

// layWritten works on the applications' new services.
func (w *work) layWritten(share uint16) {
	in := &w.agenda.written
	for _, q := range [...]*queue{&in.begun, &in.dropping, &in.unlaid} {
		w.mendAll(w.waiting(q, share), trickleWork, w.finish)
	}
	if w.laysMany() {
		w.mendAll(w.inTurn(w.waiting(&in.begun, share)), intakeWork, w.mend)
		w.mendAll(w.inTurn(w.waiting(&in.dropping, share)), intakeWork, w.mend)
		w.mendAll(w.waiting(&in.unlaid, share), intakeWork*2/3, w.mend)
	}
}

// inTurn goes by the last switch, so that one with many services gets their rules together.
func (w *work) inTurn(services iter.Seq[*service]) iter.Seq[*service] {
	return func(yield func(*service) bool) {
		services(func(s *service) bool { return !w.due(uint32(s.To), intakeEvery) || yield(s) })
	}
}
