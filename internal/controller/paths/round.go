package paths

import (
	"math/bits"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/view"
)

const (
	// Tick is the block time between rounds.
	Tick = 40 * time.Millisecond
	// everyVersions makes a round of a version though a leader holds block time still.
	everyVersions = 64
	// maxTicks bounds the ticks that one round makes up for. They outlast the 250 ms between an idle cluster's versions.
	maxTicks = 8
	// idleEvery is the ticks between the rounds of a cluster that has never had a service.
	idleEvery = 16
)

// Round is a version at which the controllers decide.
type Round struct {
	View *view.View
	// The round stands for the ticks after since, up to Tick.
	since, Tick uint64
	// Resumed says that the log has lately stood still, so that the view may lack failures that are seconds old. No working path then moves by choice.
	Resumed bool
}

// RoundAt returns the round of a version, if it is one, given the time of the version before. A cluster that
// has never had a service has a few, for the rules that an earlier cluster may have left.
func RoundAt(v *view.View, before int64) (Round, bool) {
	tick, since := uint64(v.Time()/Tick.Microseconds()), uint64(before/Tick.Microseconds())
	r := Round{View: v, since: min(tick, max(since, tick-min(tick, maxTicks))), Tick: tick}
	if !v.HadServices() {
		return r, tick/idleEvery > since/idleEvery
	}
	return r, tick > since || v.Version()%everyVersions == 0
}

// Rare is the Rarity of one round in eight. Controllers skip those only if they cannot keep up.
const Rare = 4

// Rarity is k for about one round in 2^k. Controllers that cannot keep up take the rarer ones.
func (r Round) Rarity() int { return bits.Len64(r.since ^ r.Tick) }

func (r Round) ticks() int { return int(r.Tick - r.since) }

// A period is the ticks over which some work is spread. It is odd, since controllers that are behind decide only
// every second, fourth or eighth round. Nothing is safe or unsafe by one.
type period uint64

const (
	shortPeriod  period = 63
	mediumPeriod        = 3 * shortPeriod
	longPeriod          = 5 * shortPeriod
)

// phases returns the round's ticks, modulo a period.
func (r Round) phases(p period) (phases []int) {
	for tick := r.since + 1; tick <= r.Tick; tick++ {
		phases = append(phases, int(tick%uint64(p)))
	}
	return phases
}

// due reports whether the turn of a number, which comes once in a period, falls in the round.
func (r Round) due(number uint32, p period) bool {
	return (r.Tick+uint64(p)-uint64(number)%uint64(p))%uint64(p) < r.Tick-r.since
}
