package gen

import (
	"container/heap"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/lab/workload"
)

const (
	// gust is how long the rate stays at one level.
	gust = 250 * time.Millisecond
	// preludeGap is the time between the events before the storm.
	preludeGap = 200 * time.Microsecond
)

// storm turns a number of updates into events that fit the network's state.
//
// It first draws the time of every update outside the bursts. It then spends
// those slots in order, on a sequel that is due (a repair, the next flap, a
// boot) or else on a new incident. An incident worth k updates happens at the
// first of k slots, so the total comes out exact.
type storm struct {
	preset Preset
	topo   *topology
	tables *flowTables
	state  *workload.State
	rng    *rand.Rand

	now         time.Duration
	slots       []time.Duration
	spent       int    // slots used
	linkUpdates int    // those of them that were about links
	claimed     []bool // by link: a sequel is still to come
	sequels     agenda
	events      []workload.Event
}

func playStorm(p Preset, t *topology, tables *flowTables, rng *rand.Rand) []workload.Event {
	s := &storm{preset: p, topo: t, tables: tables, state: workload.NewState(t.net), rng: rng, claimed: make([]bool, p.Links)}
	prelude := s.prelude()
	s.slots = s.drawSlots(p.Rate*p.Seconds - p.bursts()*p.burstUpdates())
	if !p.Spread {
		s.after(s.between(0, time.Second), s.failSwitch)
	}
	for i := range p.bursts() {
		start := burstEvery/2 + time.Duration(i)*burstEvery
		s.runUntil(start)
		if d, due := p.disasters[start]; due && start+d.lasts <= p.duration() {
			d.strike(s, start)
		} else {
			s.cutAtOnce(s.aroundATown(), p.burstUpdates(), start, p.width())
		}
	}
	if s.runUntil(p.duration()); p.thaws {
		s.repairAll()
		s.normalDay()
	}
	for i := range s.events {
		s.events[i].At += time.Duration(len(prelude)) * preludeGap
	}
	return append(prelude, s.events...)
}

// prelude brings the links from their floors, at which a workload starts, to their usual state.
func (s *storm) prelude() (events []workload.Event) {
	for link, cost := range s.topo.usual {
		if cost == s.state.Cost(link) {
			continue
		}
		e := s.linkEvent(workload.LinkCost, link, cost)
		if cost == dark {
			e.Kind = workload.LinkDown
		}
		e.At = time.Duration(len(events)) * preludeGap
		s.state.Apply(e)
		events = append(events, e)
	}
	return events
}

// drawSlots returns the sorted times of count updates. Unless the storm is
// spread, the rate gusts between about half and twice its mean.
func (s *storm) drawSlots(count int) []time.Duration {
	cumulative := make([]float64, s.preset.duration()/gust)
	total := 0.0
	for i := range cumulative {
		level := 1.0
		if !s.preset.Spread {
			level = math.Exp2(min(1, max(-1, 0.5*s.rng.NormFloat64())))
		}
		total += level
		cumulative[i] = total
	}
	slots := make([]time.Duration, count)
	for i := range slots {
		which, _ := slices.BinarySearch(cumulative, s.rng.Float64()*total)
		slots[i] = time.Duration(which)*gust + s.between(0, gust)
	}
	slices.Sort(slots)
	return slots
}

func (s *storm) runUntil(end time.Duration) {
	for s.room() > 0 && s.slots[s.spent] < end {
		s.now = max(s.now, s.slots[s.spent])
		if len(s.sequels) > 0 && s.sequels[0].due <= s.now {
			heap.Pop(&s.sequels).(sequel).run()
		} else if 100*s.linkUpdates > s.preset.linkPercent()*s.spent || !s.linkIncident() {
			s.changeFlow()
		}
	}
}

// room is how many updates the storm has left.
func (s *storm) room() int { return len(s.slots) - s.spent }

// emit makes e happen now, and pays for it in slots.
func (s *storm) emit(e workload.Event) {
	updates := s.record(e)
	s.spent += updates
	if !e.Kind.IsFlow() {
		s.linkUpdates += updates
	}
}

func (s *storm) record(e workload.Event) (updates int) {
	e.At = s.now
	s.events = append(s.events, e)
	return s.state.Apply(e)
}

// between draws a whole number of microseconds from least up to most.
func (s *storm) between(least, most time.Duration) time.Duration {
	return (least + time.Duration(s.rng.Int64N(int64(most-least)))).Truncate(time.Microsecond)
}

func (s *storm) after(wait time.Duration, run func()) {
	heap.Push(&s.sequels, sequel{s.now + wait, run})
}

type sequel struct {
	due time.Duration
	run func()
}

// agenda is a heap of sequels, the soonest first.
type agenda []sequel

func (a agenda) Len() int           { return len(a) }
func (a agenda) Less(i, j int) bool { return a[i].due < a[j].due }
func (a agenda) Swap(i, j int)      { a[i], a[j] = a[j], a[i] }
func (a *agenda) Push(x any)        { *a = append(*a, x.(sequel)) }

func (a *agenda) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}
