package change

import (
	"context"
	"slices"
	"sync"
	"time"
	"github.com/cairn-sdn/cairn/internal/state/room"
	"github.com/cairn-sdn/cairn/internal/state/route"
	"github.com/cairn-sdn/cairn/internal/state/fabric"

	"github.com/cairn-sdn/cairn/internal/process/cores"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/lawful/diverse"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

func (w *world) waysByName(services []plan.Service) map[string]lawful.Way {
	ways := make(map[string]lawful.Way, len(services))
	for i, way := range w.ways(services) {
		ways[services[i].Name] = way
	}
	return ways
}

// crowd finds each failure's shortage, on all cores.
func (s *simulator) crowd(ctx context.Context) {
	if !s.Plan.HasCapacities() {
		return
	}
	whole := newBooking(s.world, s.services)
	for _, i := range whole.admitAll(s.waysByName(whole.services)) {
		s.waiting = append(s.waiting, whole.services[i].Name)
	}
	slices.Sort(s.waiting)
	whole.mark()
	crossing := make([][]int, s.Plan.NumLinks())
	for i, h := range whole.held {
		for k := 0; h != nil && k < len(h.Links); k++ {
			crossing[h.Links[k]] = append(crossing[h.Links[k]], i)
		}
	}
	brokenBy := func(f int) (broken []int) {
		for _, link := range s.failures[f].links {
			broken = append(broken, crossing[link]...)
		}
		slices.Sort(broken)
		return slices.Compact(broken)
	}
	forks := sync.Pool{New: func() any { return whole.fork() }}
	without := func(f int, try func(b *booking)) {
		b, links := forks.Get().(*booking), s.failures[f].links
		b.left, b.failed = b.Avoiding(diverse.Ban{Links: links}), slices.Sorted(slices.Values(links))
		try(b)
		b.undo()
		forks.Put(b)
	}
	t0 := time.Now()
	var hard []int
	cores.Fill(len(s.failures), func(f int) {
		if broken := brokenBy(f); len(broken) > 0 && ctx.Err() == nil {
			without(f, func(b *booking) {
				if len(broken) <= few {
					s.failures[f].Shortage = b.repair(broken)
				} else if !b.bypass(broken) {
					s.mu.Lock()
					hard = append(hard, f)
					s.mu.Unlock()
				}
			})
		}
	})
	println("stage 1", time.Since(t0).String(), len(hard))
	var wg sync.WaitGroup
	for _, f := range hard {
		wg.Go(func() {
			without(f, func(b *booking) { s.failures[f].Shortage = b.repair(brokenBy(f)) })
			println(s.failures[f].name(s.Plan), len(brokenBy(f)), len(s.failures[f].NoRoom), time.Since(t0).String())
		})
	}
	wg.Wait()
}

const few = 4

// bypass reports whether it finds room for all of some services that are left a route.
func (b *booking) bypass(broken []int) bool {
	detours := map[[2]uint32][]route.Route{}
	for _, i := range broken {
		if b.splice(i, detours) {
			continue
		}
		if moved, met := b.move(i, b.held[i].rate); met && !moved {
			return false
		}
	}
	return true
}

func (b *booking) splice(i int, detours map[[2]uint32][]route.Route) bool {
	h, first, last := b.held[i], -1, 0
	for k, link := range h.Links {
		if _, failed := slices.BinarySearch(b.failed, link); failed {
			if last = k + 1; first < 0 {
				first = k
			}
		}
	}
	if first < 0 {
		return true
	}
	if b.terms[i].Limits != nil || slices.ContainsFunc(h.Waypoints(), func(k int) bool { return first < k && k < last }) {
		return false
	}
	take := func(detour route.Route) bool {
		r := route.Route{Switches: slices.Concat(h.Switches[:first], detour.Switches, h.Switches[last+1:]), Links: slices.Concat(h.Links[:first], detour.Links, h.Links[last:])}
		return b.take(i, b.holding(i, r, h.rate))
	}
	ends := [2]uint32{h.Switches[first], h.Switches[last]}
	for _, detour := range slices.Backward(detours[ends]) {
		if take(detour) {
			return true
		}
	}
	search := b.search(i, &room.Demand{Rate: h.rate, Tries: room.StrictTries})
	detour, ok := search.Find(func(r *route.Router) (route.Route, bool) { return r.Segment(ends[0], ends[1]) }, diverse.Ban{})
	if ok {
		detours[ends] = append(detours[ends], detour)
	}
	return ok && take(detour)
}

// take gives a service a holding if that fits.
func (b *booking) take(i int, h *holding) bool {
	if slices.ContainsFunc(h.lanes, func(lane fabric.Lane) bool { return b.lacks(i, lane, h.of(lane)) }) {
		return false
	}
	b.hold(i, h)
	return true
}
