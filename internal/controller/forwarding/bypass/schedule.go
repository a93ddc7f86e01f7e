package bypass

import (
	"iter"
	"math"
	"math/bits"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/view"
)

// Bypasses share rules, and the view does not say since when a rule has been unused. So two kinds of decision take turns in
// block time: those that lead a protection to old rules, and those that remove rules. Neither is made until the switches
// have acknowledged the end of the other's turn. So however late a switch is, the two never cross.
const (
	joinTime, sweepTime = int64(2560 * time.Millisecond / time.Microsecond), int64(1280 * time.Millisecond / time.Microsecond)
	rivalsEvery         = 2 * (joinTime + sweepTime)
	// A rule is young for this long after its report. No removal has been decided, so it may be used at any time.
	youth = int64(3 * time.Second / time.Microsecond)
)

const (
	// A backlog is worked at this many places in turn, so that what a round sends can be reported before a round comes back to it.
	// That also holds work back while the switches do not keep up. It is odd, since slow controllers decide only every second, fourth or eighth round.
	fronts = 7
	// The places move after this many ticks, so that switches which take no rules hold nobody up.
	frontTicks = 192
	// maxMends bounds a round's rules for traffic that is being lost.
	maxMends       = 8192
	ticksPerSecond = 25
	// A budget counts a change of a rule as this many looks at work that has to wait.
	looksPerChange = 4
	goldenRatio    = 0x9e3779b97f4a7c15
)

// schedule is what the time lets a round do.
type schedule struct {
	tick  uint64
	storm bool
	// sweeping says whose turn it is, and since when.
	sweeping bool
	since    int64
	// rivals says that an overdue bypass may try other ways. That is seldom so, since it may have waited only for its place in a backlog.
	rivals bool
	// mayLay is the rules that the round may set for traffic that is not being lost.
	mayLay int
	// left is what remains of the budget for the backlog in hand.
	left int
}

func scheduleAt(v *view.View, tick uint64, storm bool) schedule {
	s := schedule{tick: tick, storm: storm, since: v.Time() - v.Time()%(joinTime+sweepTime)}
	if s.sweeping = v.Time() >= s.since+joinTime; s.sweeping {
		s.since += joinTime
	}
	s.rivals = !storm && v.Time()%rivalsEvery < joinTime/2
	if s.mayLay = 4 * promised(v.Plan()); storm {
		s.mayLay = promised(v.Plan()) / 4
	}
	return s
}

// promised returns the updates that a plan promises for each tick.
func promised(p *plan.Plan) int {
	_, rate := p.Promise()
	return max(rate, plan.DefaultRate) / ticksPerSecond
}

// MaySweep returns how many of some spare rules a round may remove. Each costs about two reports, and no packet waits for it.
// So a storm leaves nearly all of them for later, until they are a quarter as many as those in use.
func MaySweep(p *plan.Plan, storm bool, spare, used int) int {
	if storm && spare <= used/4 {
		return promised(p) / 64
	}
	return 2 * promised(p)
}

// take yields a backlog's members, which are below size, from the round's place on, until a budget of changes is spent.
// In a storm it stops at the next place, since searches that find nothing may be many, and are free.
func (s *schedule) take(backlog *bitset, size, budget int, all bool) iter.Seq[uint32] {
	return s.takeFrom(s.tick/frontTicks*goldenRatio+s.tick%fronts*(1<<64/fronts), backlog, size, budget, all)
}

// sweepShare is where a round starts among the rings. An acknowledgement serves only in the turn that asked for it. So each
// place is visited once in each half of a turn, by rounds that a slow controller decides both or neither of.
func (s *schedule) sweepShare() uint64 {
	const half = uint64(sweepTime / 2 * ticksPerSecond / int64(time.Second/time.Microsecond))
	return s.tick/(2*half)*goldenRatio + s.tick%half*(math.MaxUint64/half)
}

// takeFrom starts at a share of the way, in parts of 2^64.
func (s *schedule) takeFrom(share uint64, backlog *bitset, size, budget int, all bool) iter.Seq[uint32] {
	place, _ := bits.Mul64(share, uint64(size))
	from, to := int(place), int(place)+size
	if !all {
		to = from + size/fronts + 1
	}
	s.left = budget * looksPerChange
	return func(yield func(uint32) bool) {
		for _, span := range [2][2]int{{from, min(to, size)}, {0, max(to-size, 0)}} {
			for n := range backlog.between(uint32(span[0]), uint32(span[1])) {
				if s.left <= 0 || !yield(n) {
					return
				}
			}
		}
	}
}

// spend must be called only for work that every controller would find, whatever it has cached.
func (s *schedule) spend(changes int) { s.left -= max(1, changes*looksPerChange) }
