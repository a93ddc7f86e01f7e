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
}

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

func (f *flood) mark(at stage) *mark { return &f.marks[at.passed*len(f.exits)+int(at.sw)] }

// between returns a short way over open lanes, from any of the first stages to any of the second, if there is one.
func (f *flood) between(ends [2][]stage, roles []plan.Role, open func(fabric.Lane) bool) (_ detour, found bool) {
	if f.serial += 2; len(f.marks) < (len(roles)+1)*len(f.exits) || f.serial == 0 {
		f.marks, f.serial = make([]mark, (len(roles)+1)*len(f.exits)), 2
	}
	// Each side goes on from its queue while it has done less, so that a search which fails reads little more than the smaller part.
	var queues [2][]stage
	var work [2]int
	var met detour
	reach := func(side int, at stage, by uint32) bool {
		switch m := f.mark(at); m.serial {
		case f.serial + uint32(side):
		case f.serial + uint32(1-side):
			met, found = f.joined(side, at, by), true
		default:
			*m, queues[side] = mark{f.serial + uint32(side), by}, append(queues[side], at)
		}
		return found
	}
	for side, stages := range ends {
		if slices.ContainsFunc(stages, func(at stage) bool { return reach(side, at, byStart) }) {
			return met, true
		}
	}
	for len(queues[0]) > 0 && len(queues[1]) > 0 {
		side := 0
		if work[1] < work[0] {
			side = 1
		}
		at := queues[side][0]
		queues[side], work[side] = queues[side][1:], work[side]+len(f.exits[at.sw])
		if due := at.passed - side; due >= 0 && due < len(roles) && f.plan.Switch(ident.Switch(at.sw)).Role == roles[due] && reach(side, stage{at.sw, due + 1 - side}, byWaypoint) {
			return met, true
		}
		for _, e := range f.exits[at.sw] {
			if next := (stage{e.peer, at.passed}); f.mark(next).serial != f.serial+uint32(side) && open(e.lane^fabric.Lane(side)) && reach(side, next, e.lane.Link()) {
				return met, true
			}
		}
	}
	return detour{}, false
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
