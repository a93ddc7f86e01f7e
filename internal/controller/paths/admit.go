package paths

import (
	"cmp"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/room"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// A round cannot know what the one before admitted. So it goes through all who ask in the order of their numbers, which is that of the
// writes, and admits again those whose rules are on their way. One that does not fit gets an ingress rule that says so, and thus leaves
// the queue. It comes back when the link that the rule names has room, and now and then in case another has.

const (
	// searchWork bounds the searches round full links, in each part of a round.
	searchWork = 256
	// together is how many services search at once, each unaware of the others.
	together = 64
	// retried is about how many waiting services are tried whatever their links, for retryTicks on end.
	retried, retryTicks = together / 2, 16
	// rebooting is how long a service keeps its room after its first switch has booted, while that has no links up.
	rebooting = int64(10 * time.Second / time.Microsecond)
)

// placement is a visit's result.
type placement struct {
	steps   []step
	demands [2]*demand
}

// visits sees to some services, each beside what those before it have taken. It leaves out the last if they need too many searches.
func (w *work) visits(services []*service, inOrder bool) [][]step {
	if !w.limited {
		return mapped(services, w.visit)
	}
	lists := make([][]step, 0, len(services))
	w.searches = w.spanning(searchWork)
	for some := range slices.Chunk(services, together) {
		for i, p := range mapped(some, func(s *service) placement { return w.place(s, false) }) {
			if w.outrun(p) {
				if w.searches <= 0 && inOrder {
					return lists
				}
				w.count(p)
				p = w.place(some[i], false)
			}
			lists = append(lists, w.commit(p))
		}
		if w.searches <= 0 && inOrder {
			break
		}
	}
	return lists
}

// outrun reports whether the round has given away room that a placement counted on.
func (w *work) outrun(p placement) bool {
	return slices.ContainsFunc(p.demands[:], func(d *demand) bool { return d != nil && !d.Lenient && len(p.steps) > 0 && w.exceeds(d, d.laid) })
}

func (w *work) count(p placement) {
	for _, d := range p.demands {
		if d != nil {
			w.searches -= d.Searches
		}
	}
}

// commit counts a placement for the rest of the round. What it leaves is free only once the view shows that.
func (w *work) commit(p placement) []step {
	w.count(p)
	for _, d := range p.demands {
		for i := 0; d != nil && len(p.steps) > 0 && i < len(d.laid); i++ {
			if lane := d.laid[i].lane; sumAt(d.laid[:i], lane).paths == 0 {
				own := sumAt(d.own, lane)
				w.placed[lane] += max(0, sumAt(d.laid, lane).paths-own.paths-own.detours)
			}
		}
	}
	return p.steps
}

// place is visit with the demands of a service and its partner. One that finds no room for more bandwidth is seen to at its present rate.
func (w *work) place(s *service, shedding bool) placement {
	partner := w.partner(s)
	p := placement{demands: [2]*demand{w.demandOf(s, !shedding), w.demandOf(partner, !shedding)}}
	switch d := p.demands[0]; {
	case p.demands == [2]*demand{}:
		return placement{steps: w.visit(s)}
	case d != nil && d.crowded && !shedding && !s.unfinished && partner == nil: // Only so many are to leave as must.
		return placement{}
	}
	for _, d := range p.demands {
		if d.refused() && d.service.entered && !d.service.onBackup && !d.service.outdated {
			if claims := w.holdingsAt(d.service, d.Rate); !w.exceeds(d, claims) {
				p.steps, d.laid = w.policing(w.book(d.service), uint64(d.Rate)), claims
				return p
			}
		}
	}
	w.attempt(s, &p)
	tried := p.demands
	for i, d := range tried {
		if d.refused() && d.service.entered {
			p.demands[i] = w.demandOf(d.service, false)
			p.demands[i].Searches = d.Searches
		}
	}
	if p.demands != tried {
		w.attempt(s, &p)
	}
	for _, d := range tried {
		if d.refused() && !slices.ContainsFunc(p.steps, func(s step) bool {
			return fabric.Place{Switch: s.sw, Key: s.Key} == fabric.IngressOf(&d.service.Service)
		}) {
			p.steps = append(p.steps, w.refusal(d)...)
		}
	}
	return p
}

// attempt visits a service under some demands. Others' loads are not part of an era, so no visit that they bear on is spared, or spares another.
func (w *work) attempt(s *service, p *placement) {
	swayed := func(d *demand) bool { return d != nil && (d.swayed || d.crowded || d.service.asks) }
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

// rebooted reports whether a service had a path until its first switch lost its rules.
func (x *index) rebooted(s *service) bool {
	if s.entered || s.refused.Rate != 0 {
		return false
	}
	for h := range s.held.all() {
		if h.stop > 0 && h.date < x.ForwardsSince(s.From) {
			return true
		}
	}
	return false
}

// admit sees to the services that ask for a bandwidth. Those come first that have some of their rules.
func (w *work) admit() {
	if len(w.queued) == 0 && (len(w.waiting) == 0 || w.ticks() == 0) {
		return
	}
	w.mapIslands()
	var begun, rest, slow, unlinked []*service
	add := func(s *service) {
		switch {
		case s.entered && s.slot != 0: // Its repair comes first.
		case !w.mayConnect(&need{from: s.From, to: s.To, roles: s.roles}):
			if w.rebooted(s) && w.age(w.ForwardsSince(s.From)) < rebooting {
				unlinked = append(unlinked, s)
			}
		case w.Absent(s.From) || w.Has(s.From, segment.TableFull, ""): // It may never install a rule, and must not hold up the queue.
			slow = append(slow, s)
		case !s.entered && s.held != "" && s.refused.Rate == 0:
			begun = append(begun, s)
		default:
			rest = append(rest, s)
		}
	}
	for s := range w.queued {
		add(s)
	}
	groups, retries := uint64(len(w.waiting)/retried)|1, len(w.queued) > 0 || w.sheds()
	for s := range w.waiting {
		if lane, named := w.Lacking(&s.Service, s.refused); named && !w.stillLacks(s, lane) || retries && uint64(scatter(s.ID)>>8)%groups == w.Tick/retryTicks%groups {
			add(s)
		}
	}
	bound := w.spanning(layWork)
	for _, s := range earliest(unlinked, bound) {
		w.keepRoom(s)
	}
	w.serveInOrder(slices.Concat(earliest(begun, bound), earliest(rest, bound), earliest(slow, bound)), bound)
}

func (w *work) serveInOrder(services []*service, bound int) {
	for _, steps := range w.visits(w.take(services, bound, layWork), true) {
		w.out.add(steps)
	}
}

// earliest returns up to so many services with the lowest numbers, in order.
func earliest(services []*service, limit int) (kept []*service) {
	beaten := ^uint32(0)
	trim := func() {
		if slices.SortFunc(kept, byNumber); len(kept) > limit {
			beaten, kept = kept[limit].ID, kept[:limit]
		}
	}
	for _, s := range services {
		if s.ID < beaten {
			if kept = append(kept, s); len(kept) > 2*limit {
				trim()
			}
		}
	}
	trim()
	return kept
}

func byNumber(a, b *service) int { return cmp.Compare(a.ID, b.ID) }

// keepRoom counts a service whose first switch has just booted, on its way from each neighbour, since its hops are lost.
func (w *work) keepRoom(s *service) {
	const neighbours = 4
	b, d := w.book(s), &demand{Demand: room.Demand{Rate: int64(s.Bandwidth)}, service: s}
	if len(b.others) == 0 {
		return
	}
	links := w.plan.LinksOf(s.From)
	for _, id := range links[:min(len(links), neighbours)] {
		at := w.across(id, s.From)
		claims := slices.Collect(s.claims([]fabric.Share{{Lane: w.Lane(s.From, id), Parts: 1}}, d.Rate))
		for _, stop := range b.others[0].Stops[1:] {
			if w.sameIsland(at, stop.Switch) {
				r, _ := w.open().Segment(uint32(at), uint32(stop.Switch))
				claims = append(claims, w.claimsOf(d, r)...)
			}
			at = stop.Switch
		}
		d.laid = append(d.laid, slices.DeleteFunc(claims, func(c claim) bool { return sumAt(d.laid, c.lane).paths > 0 })...)
	}
	for _, c := range d.laid {
		w.placed[c.lane] += c.rate
	}
}
