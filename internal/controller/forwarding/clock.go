package forwarding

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

	// These periods, in ticks, spread work over rounds. Nothing is safe or unsafe by them. They are odd, since
	// controllers that are behind decide only every second, fourth or eighth round.
	tidyEvery, reviewEvery, slowReviewEvery = 21, 63, 3 * reviewEvery
	// idleEvery is the time between the rounds of a plan that has never had a service. Two fall in each turn of the bypasses' sweeps.
	idleEvery = 16

	// A storm is over stormPorts changes of ports in this second of block time and the two before.
	stormPorts, stormSeconds, aftermathSeconds = 512, 3, 30
)

// Round is a version at which the controllers decide.
type Round struct {
	View *view.View
	// The round stands for the ticks after since, up to Tick.
	since, Tick uint64
}

// RoundAt returns the round of a version, if it is one, given the time of the version before. A plan that
// has never had a service has a few, for the rules that an earlier cluster may have left.
func RoundAt(v *view.View, before int64) (Round, bool) {
	tick, since := uint64(v.Time()/Tick.Microseconds()), uint64(before/Tick.Microseconds())
	r := Round{v, max(since, tick-min(tick, maxTicks)), tick}
	if !v.HadServices() {
		return r, tick/idleEvery > since/idleEvery
	}
	return r, tick > since || v.Version()%everyVersions == 0
}

// Rarity is k for about one round in 2^k.
func (r Round) Rarity() int { return bits.Len64(r.since ^ r.Tick) }

// stride is the ticks that a round stands for when controllers decide none that is less rare.
func (r Round) stride() uint64 { return min(uint64(1)<<min(r.Rarity(), 16)/2, maxTicks) }

// scaled returns a bound on a round's work, given that for a common one. A rare round makes up for half of those that it stands for.
func (r Round) scaled(bound int) int { return bound * max(1, int(r.stride()/2)) }

// widened returns the round with the ticks too that a slow controller would have skipped for it.
func (r Round) widened() Round {
	r.since = min(r.since, r.Tick-min(r.Tick, r.stride()))
	return r
}

// phases yields the round's ticks, modulo a period.
func (r Round) phases(period uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for tick := r.since + 1; tick <= r.Tick; tick++ {
			if !yield(tick % period) {
				return
			}
		}
	}
}

// due reports whether the turn of a number, which comes once in a period, falls in the round.
func (r Round) due(number uint32, period uint64) bool {
	for phase := range r.phases(period) {
		if phase == uint64(number)%period {
			return true
		}
	}
	return false
}

// weather counts the ports by the second of their newest statement.
type weather map[int64]int

func (w weather) count(at int64, delta int) {
	second := at / time.Second.Microseconds()
	if w[second] += delta; w[second] == 0 {
		delete(w, second)
	}
}

// ports counts those that were last stated in so many seconds, up to that of now.
func (w weather) ports(now, seconds int64) (n int) {
	for ago := range seconds {
		n += w[now/time.Second.Microseconds()-ago]
	}
	return n
}

func (w weather) storm(now int64) bool { return w.ports(now, stormSeconds) > stormPorts }

// aftermath reports whether there has lately been a storm's worth of change, so that many paths may be off their routes.
func (w weather) aftermath(now int64) bool {
	return w.ports(now, aftermathSeconds) > stormPorts*aftermathSeconds/stormSeconds
}
