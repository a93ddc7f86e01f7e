package paths

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

const (
	// searchWork bounds the searches round full links, in each part of a round.
	searchWork = 256
	// together is how many services search at once, each unaware of the others.
	together = 64
)

// aim is what a visit wants for a service that has a path.
type aim uint8

const (
	// raising wants its whole bandwidth, and keeping the rate that it has.
	raising aim = iota
	keeping
	// shedding wants it off the lanes that are overbooked.
	shedding
)

// errand is how some services are seen to, and the searches round full links that they have left. Without those, whoever
// need not find room takes the cheapest route or stays.
type errand struct {
	aim
	searches int
	// If it is inOrder, the rest of the round's services wait for more searches. If it is brief, its own try their cheapest routes alone.
	inOrder, brief bool
}

func (e *errand) glances() bool { return e.brief && e.searches <= 0 }

func (e *errand) halts() bool { return e.inOrder && e.searches <= 0 }

// of is for visits that all have this errand.
func (e *errand) of(*service) *errand { return e }

// placement is a visit's result.
type placement struct {
	steps   []step
	demands [2]*demand
}

// visits sees to some services, each beside what those before it have taken. It leaves out the last if an errand halts.
func (w *work) visits(services []*service, errandOf func(*service) *errand) [][]step {
	defer func() { w.thorough = nil }()
	if !w.limited {
		return mapped(services, w.visit)
	}
	lists := make([][]step, 0, len(services))
	for some := range slices.Chunk(services, together) {
		if slices.ContainsFunc(some, func(s *service) bool { return errandOf(s).halts() }) {
			break
		}
		for i, p := range mapped(some, func(s *service) placement { return w.place(s, errandOf(s)) }) {
			e := errandOf(some[i])
			if w.outrun(p) {
				if e.halts() {
					return lists
				}
				e.count(p)
				p = w.place(some[i], e)
			}
			e.count(p)
			lists = append(lists, w.commit(p))
		}
	}
	return lists
}

// outrun reports whether the round has given away room that a placement counted on.
func (w *work) outrun(p placement) bool {
	return slices.ContainsFunc(p.demands[:], func(d *demand) bool { return d != nil && !d.overbooks && len(p.steps) > 0 && w.exceeds(d, d.laid) })
}

func (e *errand) count(p placement) {
	for _, d := range p.demands {
		if d != nil {
			e.searches -= d.Searches
		}
	}
}

// commit counts a placement for the rest of the round. What it leaves is free only once the view shows that.
func (w *work) commit(p placement) []step {
	for _, d := range p.demands {
		if d == nil || len(p.steps) == 0 {
			continue
		}
		if d.found {
			w.moved[d.service] = d.laid
		}
		for i, c := range d.laid {
			if sumAt(d.laid[:i], c.lane).paths == 0 {
				own := sumAt(d.own, c.lane)
				w.placed[c.lane] += max(0, sumAt(d.laid, c.lane).paths-own.paths-own.detours)
			}
		}
	}
	return p.steps
}

// place is visit with the demands of a service and its partner. One that finds no room for more bandwidth is seen to at its present rate.
func (w *work) place(s *service, e *errand) placement {
	partner := w.partner(s)
	p := placement{demands: [2]*demand{w.demandOf(s, e.aim, e), w.demandOf(partner, e.aim, e)}}
	switch d := p.demands[0]; {
	case p.demands == [2]*demand{}:
		return placement{steps: w.visit(s)}
	case d != nil && d.crowded && e.aim != shedding && !s.unfinished && partner == nil && !w.parted.has(s): // Only so many are to leave as must.
		return placement{}
	}
	for _, d := range p.demands {
		if d.refused() && d.service.state.Entered() && !d.service.onBackup && !d.service.outdated && !d.service.spread {
			if claims := w.holdingsAt(d.service, d.Rate); !w.exceeds(d, claims) {
				p.steps, d.laid = w.policing(w.book(d.service), uint64(d.Rate), false), claims
				return p
			}
		}
	}
	w.attempt(s, &p)
	tried := p.demands
	for i, d := range tried {
		if d.refused() && d.service.state.Entered() {
			p.demands[i] = w.demandOf(d.service, keeping, e)
			p.demands[i].Searches = d.Searches
		}
	}
	if p.demands != tried {
		w.attempt(s, &p)
	}
	for _, d := range tried {
		if d.refused() && !e.glances() && !w.rebooted(d.service) && !slices.ContainsFunc(p.steps, func(s step) bool {
			return fabric.Place{Switch: s.sw, Key: s.Key} == fabric.IngressOf(&d.service.Service)
		}) {
			p.steps = append(p.steps, w.refusal(d)...)
		}
	}
	return p
}

// attempt visits a service under some demands. Others' loads are not part of an era, so no visit that they bear on is spared, or spares another.
func (w *work) attempt(s *service, p *placement) {
	swayed := func(d *demand) bool { return d != nil && (d.swayed || d.crowded || d.service.state.Asks()) }
	if slices.ContainsFunc(p.demands[:], swayed) {
		s.idle = idleness{}
	}
	own := *w
	own.demands = p.demands
	if p.steps = own.visit(s); slices.ContainsFunc(p.demands[:], swayed) {
		s.idle = idleness{}
	}
}

// refusal returns the steps by which a service that has found no path leaves the queue, unless its rule already says what is true.
func (w *work) refusal(d *demand) []step {
	s := d.service
	if !d.Met && (s.Constraints == "" || s.begun) {
		return nil
	}
	if lane, named := w.Lacking(&s.Service, s.refused); named && d.Met && w.stillLacks(s, lane) {
		return nil
	}
	refused := segment.Refusal{Rate: uint64(s.Bandwidth)}
	if d.Met {
		refused = w.refusalAt(s, d.Full)
	}
	b := w.book(s)
	if refused == s.refused {
		return nil
	} else if b.current == nil {
		return w.parking(b, 0, refused)
	}
	r := b.ingress.Rule
	r.Refused = refused
	changed, _ := w.setting(s.From, r.Entry())
	return []step{changed}
}

func (x *index) refusalAt(s *service, lane fabric.Lane) segment.Refusal {
	from, _ := x.Start(lane)
	return segment.Refusal{Rate: uint64(s.Bandwidth), Switch: from, Hop: x.Numbers(from, lane.Link()).Own}
}

// stillLacks reports whether a lane is in a waiting service's way.
func (w *work) stillLacks(s *service, lane fabric.Lane) bool {
	return w.lacks(&demand{own: w.holdingsAt(s, s.rate)}, lane, int64(s.Bandwidth))
}
