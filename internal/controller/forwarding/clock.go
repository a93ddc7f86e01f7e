package forwarding

import (
	"iter"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/state/view"
)

const (
	// Tick is the block time between rounds.
	Tick = 40 * time.Millisecond
	// everyVersions makes a round of a version though a leader holds block time still.
	everyVersions = 64
	// maxTicks bounds the ticks that one round makes up for. They outlast the 250 ms between an idle cluster's versions.
	maxTicks = 8

	// A cycle has at least minCycle ticks, and more if over reviewsPerTick would start in one.
	minCycle, reviewsPerTick = 64, 20
	// A move that starts at tick 0 may go on every followEvery ticks, up to lastFollow.
	followEvery, lastFollow = 6, 18
	// At the next tick, new labels change colour. A second later, the spare rules of the other colour
	// are removed: no turn into them has been decided since, so none should be on its way.
	recolour = lastFollow + 1
	sweepAt  = recolour + 25
)

// Round is a version at which the controllers decide.
type Round struct {
	View *view.View
	// The round stands for the ticks after since, up to Tick.
	since, Tick uint64
}

// RoundAt returns the round of a version, if it is one, given the time of the version before. A plan that
// has never had a service has one a cycle, for the rules that an earlier cluster may have left.
func RoundAt(v *view.View, before int64) (Round, bool) {
	tick, since := uint64(v.Time()/Tick.Microseconds()), uint64(before/Tick.Microseconds())
	r := Round{v, max(since, tick-min(tick, maxTicks)), tick}
	if !v.Plan().HadServices() {
		return r, tick/minCycle > since/minCycle
	}
	return r, tick > since || v.Version()%everyVersions == 0
}

// thins reports whether it is time to remove rules from a switch that is over its limit.
func (r Round) thins(sw ident.Switch) bool {
	return !r.View.Plan().HadServices() || r.choresOf(uint32(sw)).sweep
}

// chores is what a round asks of a service whose path works.
type chores struct{ review, follow, sweep bool }

func (r Round) cycle() uint64 { return cycleOf(r.View.Plan()) }

func cycleOf(p *plan.Plan) uint64 { return uint64(max(minCycle, len(p.Services())/reviewsPerTick)) }

// colourOf returns the lowest bit of the labels that a service is given in this round.
func (r Round) colourOf(service uint32) uint32 {
	return uint32((r.Tick + uint64(service) + r.cycle() - recolour) / r.cycle() % 2)
}

// doomed reports whether a sweep is under a second away that takes a label, should it find it off the path.
func (r Round) doomed(service uint32, l rule.Label) bool {
	phase := (r.Tick + uint64(service)) % r.cycle()
	return recolour <= phase && phase < sweepAt && colourOf(l) != r.colourOf(service)
}

// at returns c and the chores of a tick at that phase of a service's cycle.
func (c chores) at(phase uint64) chores {
	return chores{c.review || phase == 0, c.follow || phase <= lastFollow && phase%followEvery == 0, c.sweep || phase == sweepAt}
}

func (r Round) choresOf(service uint32) (c chores) {
	cycle := r.cycle()
	for tick := r.since + 1; tick <= r.Tick; tick++ {
		c = c.at((tick + uint64(service)) % cycle)
	}
	return c
}

// phasesWithChores yields the numbers, modulo the cycle, of the services that have chores.
func (r Round) phasesWithChores() iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		cycle := r.cycle()
		for tick := r.since + 1; tick <= r.Tick; tick++ {
			for phase := range uint64(sweepAt + 1) {
				if (chores{}).at(phase) != (chores{}) && !yield((phase+cycle-tick%cycle)%cycle) {
					return
				}
			}
		}
	}
}
