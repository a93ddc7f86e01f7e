package paths

import (
	"iter"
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

const (
	// Paced is the Rarity of one round in four. Those do all the work that nobody waits for, so skipping the others delays none of it.
	Paced = 3
	// Rare is that of one round in eight. Controllers skip those only if they cannot keep up.
	Rare = 4
	// Rarest is that of one round in 32, which no controller skips by choice.
	Rarest = 6
)

// Rarity is k for about one round in 2^k. Controllers that cannot keep up take the rarer ones.
func (r Round) Rarity() int { return bits.Len64(r.since ^ r.Tick) }

// span is the ticks since the last round that was at least as rare, up to eight. A round may repair as much as all of them, which may have been skipped.
func (r Round) span() int { return 1 << (min(max(r.Rarity(), 1), Rare) - 1) }

// turn counts the rounds of its span.
func (r Round) turn() uint32 { return uint32(r.Tick / uint64(r.span())) }

// window is the ticks whose paced work falls to a round: those after one, up to the last. Those up to own are earlier rounds' too.
type window struct{ after, own, last uint64 }

// window goes back to the last round that was at least as rare, up to some Rarity. All between may have been skipped, and no round may
// depend on whether they were. So controllers that skip none look at some things twice, and those that skip lose nothing.
func (r Round) window(rarest int) window {
	const between = 1<<(Paced-1) - 1
	w := window{r.since &^ between, r.since &^ between, r.Tick &^ between}
	if ticks := uint64(1) << max(0, min(r.Rarity(), rarest)-1); r.Rarity() > Paced {
		w.after = min(w.after, max(r.Tick&^(ticks-1), ticks)-ticks)
	}
	return w
}

func (w window) ticks() int { return int(w.last - w.after) }

// A period is the ticks over which some work is spread. It is odd, since controllers that are behind decide only
// every eighth round, or fewer. Nothing is safe or unsafe by one.
type period uint64

const (
	shortPeriod  period = 63
	mediumPeriod        = 3 * shortPeriod
	longPeriod          = 5 * shortPeriod
	// allPeriods is a multiple of each.
	allPeriods = 15 * shortPeriod
)

// phases yields the window's ticks modulo a period, and whether each is an earlier round's too.
func (w window) phases(p period) iter.Seq2[int, bool] {
	return func(yield func(int, bool) bool) {
		for tick := w.after + 1; tick <= w.last; tick++ {
			if !yield(int(tick%uint64(p)), tick <= w.own) {
				return
			}
		}
	}
}

// due reports whether the turn of a number, which comes once in a period, falls in the window.
func (w window) due(number uint32, p period) bool {
	return (w.last+uint64(p)-uint64(number)%uint64(p))%uint64(p) < w.last-w.after
}
