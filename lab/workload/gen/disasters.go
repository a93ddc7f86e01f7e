package gen

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/lab/workload"
)

// A disaster takes the place of a burst, if the storm is long enough for its switches to return. The updates of its
// first blow come on top of the storm's rate.
type disaster struct {
	lasts  time.Duration
	strike func(s *storm, start time.Duration)
}

const disasterWidth = 10 * time.Millisecond

var (
	hurricane   = disaster{15 * time.Second, (*storm).hurricane}
	gridFailure = disaster{35 * time.Second, (*storm).gridFailure}
)

// hurricane kills every fourth switch of a fifth of the network, and cuts ducts round them until that makes the
// largest burst. The switches return one by one.
func (s *storm) hurricane(start time.Duration) {
	area := s.aroundATown()
	var victims []int
	for _, sw := range area[:len(area)/4] {
		if s.state.Alive(sw) && len(victims) < len(area)/20 && s.rng.IntN(4) == 0 {
			victims = append(victims, sw)
		}
	}
	updates := s.powerOff(victims, start, disasterWidth/2)
	s.cutAtOnce(area, s.preset.largestBurst()-updates, start+disasterWidth/2, disasterWidth/2)
	for _, sw := range victims {
		s.bootAfter(sw, s.between(3*time.Second, 12*time.Second))
	}
}

// gridFailure takes the power from 30% of the switches. It returns to a twenty-fourth of the network every 3 s.
func (s *storm) gridFailure(start time.Duration) {
	const dark, blockEvery = 5 * time.Second, 3 * time.Second
	area := s.aroundATown()
	block := max(1, len(area)/24)
	victims := slices.DeleteFunc(area[:len(area)*3/10], func(sw int) bool { return !s.state.Alive(sw) })
	s.powerOff(victims, start, disasterWidth)
	for i, sw := range victims {
		s.bootAfter(sw, dark+time.Duration(i/block)*blockEvery+s.between(0, 2*blockEvery/3))
	}
}

// aroundATown lists all switches, outwards from a random town.
func (s *storm) aroundATown() (switches []int) {
	for _, town := range nearestFirst(s.topo.pops, pick(s.rng, s.topo.pops).at) {
		switches = append(switches, town.switches...)
	}
	return switches
}

func (s *storm) powerOff(switches []int, start, width time.Duration) (updates int) {
	for i, sw := range switches {
		s.now = within(start, width, i, len(switches))
		updates += s.record(workload.Event{Kind: workload.SwitchDown, Switch: s.topo.net.Switches[sw].Name})
	}
	return updates
}

func (s *storm) bootAfter(sw int, wait time.Duration) { s.after(wait, func() { s.boot(sw) }) }

// within returns the time of the ith of so many events that share a width evenly.
func within(start, width time.Duration, i, of int) time.Duration {
	return start + (width * time.Duration(i) / time.Duration(of)).Truncate(time.Microsecond)
}
