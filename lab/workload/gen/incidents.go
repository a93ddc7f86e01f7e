package gen

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/lab/workload"
)

const (
	flapHalfPeriod = 25 * time.Millisecond // 20 Hz
	cutUpdates     = 2                     // each end reports
)

// linkIncident starts trouble on some links, and reports whether it found any
// to trouble.
func (s *storm) linkIncident() bool {
	before := s.spent
	for try := 0; try < 8 && s.spent == before; try++ {
		// Going by switch spreads the work more evenly than going by link.
		link := pick(s.rng, s.state.LinksOf(s.rng.IntN(s.preset.Switches)))
		switch draw := s.rng.IntN(100); {
		case draw < 1 && !s.preset.Spread:
			s.cutConduit()
		case draw < 5 && !s.preset.Spread:
			s.flap(link, 2+s.rng.IntN(7))
		case draw < 45:
			s.cut(link, s.repairTime())
		default:
			s.changeCost(link)
		}
	}
	return s.spent > before
}

// repairTime draws how long a cut lasts: seconds, or less where that would
// leave more than a few percent of the links down.
func (s *storm) repairTime() time.Duration {
	mean := time.Duration(s.preset.Links) * time.Second / time.Duration(8*s.preset.Rate)
	mean = min(4*time.Second, max(50*time.Millisecond, mean))
	return s.between(mean/2, 3*mean/2)
}

func (s *storm) cuttable(link int) bool {
	return !slices.ContainsFunc(s.topo.duct(link), func(link int) bool { return !s.state.Up(link) || s.claimed[link] })
}

// linkEvent names a link by either of its ends.
func (s *storm) linkEvent(kind workload.Kind, link int, cost uint32) workload.Event {
	end := s.topo.net.Links[link].Ends()[s.rng.IntN(2)]
	return workload.Event{Kind: kind, Switch: end.Switch, Port: end.Name, Cost: cost}
}

// cut takes a link and its duct down for a while, if it can.
func (s *storm) cut(link int, lasts time.Duration) bool {
	duct := s.topo.duct(link)
	if !s.cuttable(link) || s.room() < cutUpdates*len(duct) {
		return false
	}
	for _, link := range duct {
		s.emit(s.linkEvent(workload.LinkDown, link, 0))
		s.repairAfter(link, lasts)
	}
	return true
}

// repairAfter mends a link, later than asked if one of its switches is dead by then.
func (s *storm) repairAfter(link int, wait time.Duration) {
	s.claimed[link] = true
	s.after(wait, func() {
		if !s.state.Powered(link) {
			s.repairAfter(link, 100*time.Millisecond)
			return
		}
		s.emit(s.linkEvent(workload.LinkUp, link, s.state.Cost(link)))
		s.claimed[link] = false
	})
}

func (s *storm) flap(link, times int) {
	if s.cut(link, flapHalfPeriod) && times > 1 {
		s.after(2*flapHalfPeriod, func() { s.flap(link, times-1) })
	}
}

// cutConduit cuts a conduit's fibres at one instant. They are spliced one by one.
func (s *storm) cutConduit() {
	lasts := s.repairTime()
	for _, link := range pick(s.rng, s.topo.conduits) {
		s.cut(link, lasts+s.between(0, lasts/2))
	}
}

// changeCost gives a link another cost, from its usual one to twice that.
func (s *storm) changeCost(link int) {
	if !s.state.Up(link) {
		return
	}
	usual := s.topo.usual[link]
	cost := usual + s.rng.Uint32N(usual)
	if cost == s.state.Cost(link) {
		cost++
	}
	s.emit(s.linkEvent(workload.LinkCost, link, cost))
}

// cutAtOnce cuts one duct at each of the first switches of an area, until that makes so many updates.
// No switch loses two, since it would put both in one report.
func (s *storm) cutAtOnce(area []int, updates int, start, width time.Duration) {
	hit := make([]bool, s.preset.Switches)
	var ducts [][]int
	for _, sw := range area {
		for _, link := range s.state.LinksOf(sw) {
			ends, duct := s.state.Ends(link), s.topo.duct(link)
			if cutUpdates*(len(duct)-1) < updates && s.cuttable(link) && !hit[ends[0]] && !hit[ends[1]] {
				ducts, hit[ends[0]], hit[ends[1]] = append(ducts, duct), true, true
				updates -= cutUpdates * len(duct)
			}
		}
	}
	for i, duct := range ducts {
		s.now = within(start, width, i, len(ducts))
		for _, link := range duct {
			s.record(s.linkEvent(workload.LinkDown, link, 0))
			s.repairAfter(link, s.between(500*time.Millisecond, burstEvery/2))
		}
	}
}

func (s *storm) boot(sw int) {
	s.emit(workload.Event{Kind: workload.SwitchUp, Switch: s.topo.net.Switches[sw].Name})
	s.tables.flows[sw] = nil
}

// failSwitch kills an edge switch for 10 ms to 1 s, and then plans the next
// failure. One switch is dead at a time, and none dies in the last seconds.
func (s *storm) failSwitch() {
	const margin = 2 * time.Second
	sw := pick(s.rng, s.topo.edges)
	bootUpdates := 1 + len(s.state.LinksOf(sw))
	if s.now+margin > s.preset.duration() || s.room() < 4*bootUpdates+s.preset.Rate*3/2 {
		return
	}
	if !s.state.Alive(sw) {
		s.after(time.Second, s.failSwitch)
		return
	}
	s.emit(workload.Event{Kind: workload.SwitchDown, Switch: s.topo.net.Switches[sw].Name})
	s.after(pick(s.rng, []time.Duration{10 * time.Millisecond, 200 * time.Millisecond, time.Second}), func() {
		if s.room() < bootUpdates {
			return
		}
		s.boot(sw)
		// A switch is worth dozens of updates, which a slow storm can afford only rarely.
		pause := max(time.Second, time.Duration(40*bootUpdates)*time.Second/time.Duration(s.preset.Rate))
		s.after(s.between(pause/2, pause), s.failSwitch)
	})
}

// changeFlow adds, moves or removes a flow. Unless the storm is spread, a
// large share of the changes is on busy switches.
func (s *storm) changeFlow() {
	sw := s.rng.IntN(s.preset.Switches)
	if !s.preset.Spread && s.rng.IntN(s.tables.changesPerBusy) == 0 {
		sw = pick(s.rng, s.tables.busy)
	}
	if !s.state.Alive(sw) {
		return
	}
	kind, change := workload.FlowAdd, s.tables.add
	if len(s.tables.flows[sw]) > 0 {
		switch s.rng.IntN(5) {
		case 0, 1:
			kind, change = workload.FlowDel, s.tables.remove
		case 2:
			if s.topo.ports[sw] > 1 {
				change = s.tables.move
			}
		}
	}
	f := s.tables.expand(sw, change(sw, s.rng))
	e := workload.Event{Kind: kind, Switch: f.Switch, Priority: f.Priority, Prefix: f.Prefix}
	if kind == workload.FlowAdd {
		e.Port = f.OutPort
	}
	s.emit(e)
}
