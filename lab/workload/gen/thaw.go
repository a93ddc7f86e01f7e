package gen

import (
	"math/rand/v2"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/workload"
)

const (
	// repairWidth is the time in which all that a storm has left broken returns.
	repairWidth = 2 * time.Second
	// A normal day has normalRate updates a second. It goes on for watched after the services must have recovered.
	normalRate, watched = 800, 20 * time.Second
)

func thaw() Preset {
	p := national
	p.Name, p.About = "thaw", "a storm on full trunks, a whole repair, and a normal day after it"
	p.Regions, p.Switches, p.Links, p.Flows, p.Services = 9, 36_000, 90_000, 3_000_000, 60_000
	p.Rate, p.Seconds, p.burst, p.thaws = 5000, 108, 3000, true
	p.disasters = map[time.Duration]disaster{15 * time.Second: hurricane, 45 * time.Second: gridFailure, 85 * time.Second: hurricane}
	return p
}

// fillTrunks makes each trunk in use 60 to 90% full. Those beside it in a duct get as much as the largest.
func (t *topology) fillTrunks(loads []netfile.Rate, rng *rand.Rand) {
	capacities := make([]netfile.Rate, len(loads))
	for link, load := range loads {
		capacities[link] = load * 100 / netfile.Rate(60+rng.IntN(31))
	}
	for link, ends := range t.ends {
		capacity := capacities[link]
		for _, other := range t.duct(link) {
			if capacities[link] == 0 {
				capacity = max(capacity, capacities[other])
			}
		}
		if capacity == 0 || t.net.Switches[ends[0]].Role == netfile.Edge || t.net.Switches[ends[1]].Role == netfile.Edge {
			capacity = max(leastCapacity, headroom*loads[link])
		}
		t.net.Links[link].Capacity = min(capacity, netfile.MaxRate)
	}
}

// repairAll brings back every switch, and then every link at its usual cost.
func (s *storm) repairAll() {
	var broken []workload.Event
	for sw := range s.preset.Switches {
		if !s.state.Alive(sw) {
			broken, s.tables.flows[sw] = append(broken, workload.Event{Kind: workload.SwitchUp, Switch: s.topo.net.Switches[sw].Name}), nil
		}
	}
	start := max(s.now, s.preset.duration())
	for i, e := range broken {
		s.now = within(start, repairWidth/2, i, len(broken))
		s.record(e)
	}
	broken = nil
	for link, l := range s.topo.net.Links {
		if !s.state.Up(link) {
			broken = append(broken, s.linkEvent(workload.LinkUp, link, l.Cost))
		} else if s.state.Cost(link) != l.Cost {
			broken = append(broken, s.linkEvent(workload.LinkCost, link, l.Cost))
		}
	}
	for i, e := range broken {
		s.now = within(start+repairWidth/2, repairWidth/2, i, len(broken))
		s.record(e)
	}
}

// normalDay changes flows, and the costs of spurs, so that the controllers see no calm and every route stays.
func (s *storm) normalDay() {
	var spurs []int
	for link := range s.preset.Links {
		if s.state.IsSpur(link) {
			spurs = append(spurs, link)
		}
	}
	_, due, _ := (&workload.Workload{Network: s.topo.net, Events: s.events}).Repaired()
	for gap := time.Second / normalRate; s.now < due+watched; {
		if s.now += gap; len(spurs) > 0 && s.rng.IntN(100) < s.preset.linkPercent() {
			s.changeCost(pick(s.rng, spurs))
		} else {
			s.changeFlow()
		}
	}
}
