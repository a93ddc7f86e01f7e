package change

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// flood searches breadth first from both ends, over links that may be open one way only. A router cannot.
type flood struct {
	plan *plan.Plan
	// exits has the lanes that leave each switch. Copies share it.
	exits [][]exit
	// marks has one for each stage. Those of the present search have serial or, from its far end, one more.
	marks  []mark
	serial uint32
	queues [2][]stage
	// cuts has those that ended the latest long searches.
	cuts []cut
}

// cut is the stages that one side of a search could not get out of, and the lanes that it would have needed.
// For as long as none of those is open, it spares the search to thousands of services with the same roles.
type cut struct {
	roles  []plan.Role
	side   int
	within []bool
	lanes  []fabric.Lane
}

// A search is worth a cut if it has read a lane for every so many switches, as each of those takes a byte of it.
const switchesPerLane, maxCuts = 32, 32

type exit struct {
	lane fabric.Lane
	peer uint32
}

// mark says how a search came to a stage: by a link, by passing a waypoint, or as one of its ends.
type mark struct{ serial, by uint32 }

const byWaypoint, byStart = ^uint32(0), ^uint32(1)

func newFlood(p *plan.Plan) flood {
	f := flood{plan: p, exits: make([][]exit, p.NumSwitches())}
	for sw := range ident.Switch(len(f.exits)) {
		for _, id := range p.LinksOf(sw) {
			f.exits[sw] = append(f.exits[sw], exit{fabric.LaneOf(p, sw, id), uint32(p.Across(id, sw))})
		}
	}
	return f
}

// fork returns a flood that shares no memory of searches.
func (f *flood) fork() flood { return flood{plan: f.plan, exits: f.exits} }

func (f *flood) index(at stage) int { return at.passed*len(f.exits) + int(at.sw) }

func (f *flood) mark(at stage) *mark { return &f.marks[f.index(at)] }

// parts reports whether a known cut lies between some stages and some others.
func (f *flood) parts(ends [2][]stage, roles []plan.Role, open func(fabric.Lane) bool) bool {
	for _, c := range slices.Backward(f.cuts) {
		within, beyond := func(at stage) bool { return c.within[f.index(at)] }, func(at stage) bool { return !c.within[f.index(at)] }
		if slices.Equal(c.roles, roles) && !slices.ContainsFunc(ends[c.side], beyond) && !slices.ContainsFunc(ends[1-c.side], within) && !slices.ContainsFunc(c.lanes, open) {
			return true
		}
	}
	return false
}

// keepCut remembers that of a side which has come to its end.
func (f *flood) keepCut(side int, roles []plan.Role) {
	c := cut{roles: roles, side: side, within: make([]bool, (len(roles)+1)*len(f.exits))}
	for _, at := range f.queues[side] {
		c.within[f.index(at)] = true
	}
	for _, at := range f.queues[side] {
		for _, e := range f.exits[at.sw] {
			if !c.within[f.index(stage{e.peer, at.passed})] {
				c.lanes = append(c.lanes, e.lane^fabric.Lane(side))
			}
		}
	}
	f.cuts = append(f.cuts[max(0, len(f.cuts)+1-maxCuts):], c)
}

// between returns a short way over open lanes, from any of the first stages to any of the second, if there is one.
func (f *flood) between(ends [2][]stage, roles []plan.Role, open func(fabric.Lane) bool) (_ detour, found bool) {
	if f.parts(ends, roles, open) {
		return detour{}, false
	}
	if f.serial += 2; len(f.marks) < (len(roles)+1)*len(f.exits) || f.serial == 0 {
		f.marks, f.serial = make([]mark, (len(roles)+1)*len(f.exits)), 2
	}
	// Each side goes on from its queue while it has done less, so that a search which fails reads little more than the smaller part.
	f.queues = [2][]stage{f.queues[0][:0], f.queues[1][:0]}
	var next, work [2]int
	var met detour
	reach := func(side int, at stage, by uint32) bool {
		switch m := f.mark(at); m.serial {
		case f.serial + uint32(side):
		case f.serial + uint32(1-side):
			met, found = f.joined(side, at, by), true
		default:
			*m, f.queues[side] = mark{f.serial + uint32(side), by}, append(f.queues[side], at)
		}
		return found
	}
	for side, stages := range ends {
		if slices.ContainsFunc(stages, func(at stage) bool { return reach(side, at, byStart) }) {
			return met, true
		}
	}
	for {
		var due [2]int
		for side, queue := range f.queues {
			if next[side] == len(queue) {
				if work[side]*switchesPerLane > len(f.exits) {
					f.keepCut(side, roles)
				}
				return detour{}, false
			}
			due[side] = work[side] + len(f.exits[queue[next[side]].sw])
		}
		side := 0
		if due[1] < due[0] {
			side = 1
		}
		at := f.queues[side][next[side]]
		next[side], work[side] = next[side]+1, due[side]
		if k := at.passed - side; k >= 0 && k < len(roles) && f.plan.Switch(ident.Switch(at.sw)).Role == roles[k] && reach(side, stage{at.sw, k + 1 - side}, byWaypoint) {
			return met, true
		}
		for _, e := range f.exits[at.sw] {
			if to := (stage{e.peer, at.passed}); f.mark(to).serial != f.serial+uint32(side) && open(e.lane^fabric.Lane(side)) && reach(side, to, e.lane.Link()) {
				return met, true
			}
		}
	}
}

// joined returns the way that one side completes when it comes to a stage of the other's.
func (f *flood) joined(side int, at stage, by uint32) (d detour) {
	var halves [2]detour
	halves[side], halves[1-side] = f.back(side, at, by), f.back(1-side, at, f.mark(at).by)
	slices.Reverse(halves[0].Switches)
	slices.Reverse(halves[0].Links)
	d.from, d.to = halves[0].to, halves[1].to
	d.Switches, d.Links = slices.Concat(halves[0].Switches, halves[1].Switches[1:]), slices.Concat(halves[0].Links, halves[1].Links)
	return d
}

// back returns the way from a stage to the end from which one side came to it.
func (f *flood) back(side int, at stage, by uint32) (d detour) {
	for d.Switches = []uint32{at.sw}; by != byStart; by = f.mark(at).by {
		if by == byWaypoint {
			at.passed += 2*side - 1
		} else {
			at.sw = uint32(f.plan.Across(by, ident.Switch(at.sw)))
			d.Switches, d.Links = append(d.Switches, at.sw), append(d.Links, by)
		}
	}
	d.to = at
	return d
}
