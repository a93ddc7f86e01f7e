package gen

import (
	"cmp"
	"fmt"
	"strings"
	"time"
)

// A storm with bursts has one in the middle of every burstEvery, and all of a
// burst's cuts fall within usualWidth.
const (
	burstEvery = 10 * time.Second
	usualWidth = 5 * time.Millisecond
)

const (
	maxUpdates  = 50_000_000 // a workload is held in memory
	maxSeconds  = 24 * 60 * 60
	maxServices = 1 << 18 // the /28s in 100.64.0.0/10
	maxSwitches = 120_000
	minRegion   = 16 // switches
)

// Preset is the size of a network and the shape of its storm.
type Preset struct {
	Name, About string

	Regions, Switches, Links, Flows int
	Services, Lines, Queries        int

	Rate    int  // updates a second over the whole storm, bursts included
	Seconds int  // the storm's length
	Bursts  bool // whether there is a burst every 10 s
	// Spread deals updates evenly over the switches, with no conduit cuts,
	// flapping or switch failures, so that few of them can share a report.
	Spread bool

	// steps build the network. Without any it is the carrier's.
	steps []func(*topology)
	// burst is the updates in a burst, and burstWidth its length, where they are not the usual ones.
	burst      int
	burstWidth time.Duration
	// rings gives the load of a transport network: fewer updates of links, and many busy switches.
	rings bool
	// thaws sells the trunks, and follows the storm with a repair and a normal day.
	thaws bool
	// disasters are by the time of the burst that each replaces.
	disasters map[time.Duration]disaster
}

var meridian = Preset{Name: "meridian", About: "the reference storm",
	Regions: 12, Switches: 12_000, Links: 180_000, Flows: 2_000_000, Queries: 2000, Rate: 5000, Seconds: 120, Bursts: true}

// Presets lists every preset.
var Presets = append([]Preset{
	{Name: "small", About: "a few seconds on a laptop",
		Regions: 3, Switches: 48, Links: 200, Flows: 2000, Queries: 100, Rate: 200, Seconds: 6, Bursts: true},
	{Name: "demo", About: "half a minute on two cores",
		Regions: 6, Switches: 120, Links: 600, Flows: 6000, Queries: 200, Rate: 300, Seconds: 30, Bursts: true},
	{Name: "tenth", About: "the reference rate on a tenth of the network",
		Regions: 6, Switches: 1200, Links: 18_000, Flows: 200_000, Queries: 1000, Rate: 5000, Seconds: 120, Bursts: true},
	meridian,
	{Name: "normal", About: "a normal day on the reference network",
		Regions: 12, Switches: 12_000, Links: 180_000, Flows: 2_000_000, Queries: 2000, Rate: 800, Seconds: 120},
	{Name: "peak", About: "about one update per report on the reference network",
		Regions: 12, Switches: 12_000, Links: 180_000, Flows: 2_000_000, Queries: 2000, Rate: 50_000, Seconds: 30, Spread: true},
	{Name: "tenfold", About: "the reference storm on ten times the network",
		Regions: 30, Switches: 120_000, Links: 1_800_000, Flows: 20_000_000, Queries: 2000, Rate: 5000, Seconds: 120, Bursts: true},
	{Name: "tenfold-peak", About: "ten times the storm on ten times the network",
		Regions: 30, Switches: 120_000, Links: 1_800_000, Flows: 20_000_000, Queries: 2000, Rate: 50_000, Seconds: 120, Bursts: true,
		burst: 40_000, burstWidth: 50 * time.Millisecond},
	national,
	nationalGrid(),
	thaw(),
}, Shapes...)

// Lookup returns the preset of that name.
func Lookup(name string) (Preset, error) {
	for _, p := range Presets {
		if p.Name == name {
			return p, nil
		}
	}
	return Preset{}, fmt.Errorf("no preset is named %q; choose from %s", name, strings.Join(presetNames(), ", "))
}

func presetNames() []string {
	var names []string
	for _, p := range Presets {
		names = append(names, p.Name)
	}
	return names
}

// Overrides changes a preset. A nil field keeps the preset's value.
type Overrides struct {
	Rate, Seconds, Services, Lines *int
	Bursts, Spread                 *bool
	// Switches scales the network: its links, flows and services change in proportion.
	Switches *int
	// Bandwidth gives the services bandwidths, and the links capacities.
	Bandwidth bool
}

func (p Preset) with(o Overrides) (Preset, error) {
	override(&p.Rate, o.Rate)
	override(&p.Seconds, o.Seconds)
	override(&p.Bursts, o.Bursts)
	override(&p.Spread, o.Spread)
	if n := o.Switches; n != nil {
		if *n < minRegion*p.Regions || *n > maxSwitches {
			return p, fmt.Errorf("switches must be from %d to %d, not %d", minRegion*p.Regions, maxSwitches, *n)
		}
		p.burst = p.burst * *n / p.Switches
		p.Switches, p.Links, p.Flows, p.Services = *n, p.Links**n/p.Switches, p.Flows**n/p.Switches, p.Services**n/p.Switches
	}
	override(&p.Services, o.Services)
	override(&p.Lines, o.Lines)
	switch {
	case p.Seconds < 0 || p.Seconds > maxSeconds:
		return p, fmt.Errorf("seconds must be from 0 to %d, not %d", maxSeconds, p.Seconds)
	case p.Rate < 0 || p.Rate > maxUpdates/max(p.Seconds, 1):
		return p, fmt.Errorf("rate must be from 0 to %d for a storm of %d s, not %d", maxUpdates/max(p.Seconds, 1), p.Seconds, p.Rate)
	case p.Lines < 0 || p.Lines > maxServices:
		return p, fmt.Errorf("lines must be from 0 to %d, not %d", maxServices, p.Lines)
	case p.Services < 0 || p.Services > maxServices:
		return p, fmt.Errorf("services must be from 0 to %d, not %d", maxServices, p.Services)
	case 2*p.bursts()*p.burstUpdates() > p.Rate*p.Seconds:
		return p, fmt.Errorf("%d updates a second leave no room for bursts of %d and their repair; raise the rate or turn bursts off",
			p.Rate, p.burstUpdates())
	}
	return p, nil
}

func override[T any](value, with *T) {
	if with != nil {
		*value = *with
	}
}

func (p Preset) duration() time.Duration { return time.Duration(p.Seconds) * time.Second }

// burstUpdates is the size of one burst.
func (p Preset) burstUpdates() int {
	return cmp.Or(p.burst, min(4000, p.Switches/3))
}

func (p Preset) width() time.Duration { return cmp.Or(p.burstWidth, usualWidth) }

// largestBurst is the updates with which a hurricane begins.
func (p Preset) largestBurst() int { return p.Switches * 29 / 120 }

// linkPercent is the share of the updates between bursts that are about links.
func (p Preset) linkPercent() int {
	if p.rings {
		return 36
	}
	return 60
}

// bursts is how many bursts the storm has.
func (p Preset) bursts() int {
	if !p.Bursts {
		return 0
	}
	return int((p.duration() + burstEvery/2 - p.width()) / burstEvery)
}
