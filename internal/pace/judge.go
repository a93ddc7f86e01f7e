package pace

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/ident"
)

const (
	maxDoublings = 6
	// The slower test looks at this many slots, each a fifth of the promise long.
	slots = 20
	// A slow slot adds spellCost to a leader's debt, and any other takes 1 off. So a leader that is slow
	// for more than an eighth of the time reaches maxDebt in the end.
	spellCost, maxDebt = 7, 7 * slots
)

// Judge watches the leaders of one epoch. Its times are readings of a Clock.
type Judge struct {
	timing Timing
	n, f   int
	// trip is D, and usual follows it down at once, but up only over some seconds.
	trip, usual time.Duration

	doublings int
	// shortTerms counts the terms in a row that ended soon, and barren those without a certificate.
	shortTerms, barren int
	// deposed lists the last f leaders that were too slow, oldest first.
	deposed []ident.Member

	leader ident.Member
	// calm is when the term began, or the deadline was last halved.
	began, calm, progress time.Duration
	certified, skipped    bool
	// lastResort is set if the leader follows f that were deposed one after another. If they lied, it does not.
	lastResort bool
	// doubt is why the controller complains, and doubtEnds when it stops unless it finds a reason again.
	doubt     Doubt
	doubtEnds time.Duration

	slot       slot
	slowSlots  uint32
	slotBegins time.Duration
	debt       int

	hiccups hiccups
}

// slot counts the overdue entries that were certified in one short span.
type slot struct {
	timed, slow      int
	backlog, neglect bool
}

// NewJudge returns a judge for n controllers, f of which may be faulty.
func NewJudge(timing Timing, n, f int) *Judge { return &Judge{timing: timing, n: n, f: f} }

// SetTrip gives the newest value of Trips.Quorum.
func (j *Judge) SetTrip(d time.Duration) {
	const beatsToSettle = 200
	j.trip, j.usual = d, min(d, cmp.Or(j.usual, d)+(d-j.usual)/beatsToSettle)
}

// Congested returns how much of the time that has passed is due to congestion, given how long a ping has
// been waiting for a quorum. T is four round trips only up to a bound. While they are longer than that
// allows, and longer than usual, no leader could be in time, and f liars cannot bring that about.
func (j *Judge) Congested(passed, unanswered time.Duration) time.Duration {
	trip, normal := max(j.trip, unanswered), max(j.timing.maxDeadline()/4, j.usual*3/2)
	if trip <= normal {
		return 0
	}
	return passed - time.Duration(float64(passed)*float64(normal)/float64(trip))
}

// Deadline returns T, the time that the leader has to certify an overdue entry.
func (j *Judge) Deadline() time.Duration {
	return min(max(4*j.trip, j.timing.minDeadline()), j.timing.maxDeadline()) << j.doublings
}

// Patience returns how long a home waits to see an entry in a block before it tells everyone. The
// leader can raise its own round trip, so that counts only up to a bound.
func (j *Judge) Patience(toLeader time.Duration) time.Duration {
	return min(toLeader, j.Deadline()/4) + j.Deadline()*3/20
}

// Silence returns how long a peer may say nothing, or a leader propose nothing, before it is given up.
func (j *Judge) Silence() time.Duration { return j.Deadline() * 7 / 10 }

// Begin starts a term.
func (j *Judge) Begin(now time.Duration, leader ident.Member) {
	j.lastResort = false
	if j.leader != 0 && !j.skipped {
		j.depose(now)
		j.lastResort = j.shortTerms+1 >= j.f
	}
	j.barren++
	j.leader, j.began, j.calm, j.progress = leader, now, now, now
	j.certified, j.skipped, j.doubtEnds = false, false, 0
	j.slot, j.slowSlots, j.slotBegins, j.debt = slot{}, 0, now, 0
}

// depose notes that the leader lost its term for lateness. The deadline doubles only after f+1 short
// terms, as one of them must have been an honest leader's: doubling sooner would reward liars.
func (j *Judge) depose(now time.Duration) {
	j.deposed = append(slices.DeleteFunc(j.deposed, func(m ident.Member) bool { return m == j.leader }), j.leader)
	j.deposed = j.deposed[max(0, len(j.deposed)-j.f):]
	if j.shortTerms++; now-j.began >= 10*j.Deadline() {
		j.shortTerms = 0
	}
	if j.shortTerms > j.f {
		j.shortTerms, j.doublings = 0, min(j.doublings+1, maxDoublings)
	}
}

// Certified notes a new certificate of the present term.
func (j *Judge) Certified(now time.Duration) {
	j.progress, j.certified, j.barren = now, true, 0
	if j.doublings > 0 && now-j.calm >= j.timing.quiet() {
		j.doublings, j.calm = j.doublings-1, now
	}
}

// Excuse restarts the leader's clock, for a controller that was in no state to judge.
func (j *Judge) Excuse(now time.Duration) { j.progress = now }

// Lagged takes time off the leader's clock, for a controller that was behind with its own work.
func (j *Judge) Lagged(now, excused time.Duration) { j.progress = min(j.progress+excused, now) }

// Timed notes how long the leader took over an overdue entry.
func (j *Judge) Timed(delay time.Duration) {
	j.slot.timed++
	// An honest leader needs a message delay to hear of the entry, and three to certify it.
	if t := j.Deadline(); delay > min(3*j.trip+t*3/10, t*7/10) {
		j.slot.slow++
	}
}

// Service is how the leader is serving the pending entries, and in what conditions.
type Service struct {
	// Busy is set while the leader proposes well over the promised rate, and InFlight while it has
	// proposed reports that are not final. With both, its blocks queue at the voters.
	Busy, InFlight bool
	// Surge is set while a burst has lately reached this home, or been passed on to a new leader.
	Surge bool
	// Strained is set while the controller has lagged much of late, as any leader then will, and Calm
	// while it has hardly lagged at all.
	Strained, Calm bool
	// Backlog is set if more entries are overdue than are timed.
	Backlog bool
	// Lingering is set if a timed entry would be late but for this controller's lag, or for being in a block.
	Lingering bool
	// Idle is how long the leader has proposed no report, with none in flight, and Blockless how long
	// it has proposed not even an empty block.
	Idle, Blockless time.Duration
	// Ignored is how long a timed report has waited for a block, and Neglected how long it has while
	// the leader had room for it, which no burst explains.
	Ignored, Neglected time.Duration
}

// Evidence is what the controller knows against the present leader.
type Evidence struct {
	Service
	// Self is set if the controller is the leader.
	Self                        bool
	Convicted, Silent, Resigned bool
	// Overdue is set if an entry has missed the deadline, and Empty while none is pending.
	Overdue, Empty bool
	// Seconded is set while f+1 others complain.
	Seconded bool
	// Gone is set if the leader has hung up. Mute is how long it has said nothing, with work in hand.
	Gone bool
	Mute time.Duration
	// Unheard is how long the leader has said nothing, or, for itself, has heard from no more than f peers.
	Unheard time.Duration
}

// Doubt is a reason to complain about a term. The empty Doubt is none.
type Doubt string

// The reasons not to wait for a leader at all, and the ways in which one can be late.
const (
	Resigned Doubt = "the leader has resigned"
	Lied     Doubt = "the leader has lied"
	Silent   Doubt = "the leader is silent"
	Gone     Doubt = "the leader has hung up"
	Deposed  Doubt = "the leader was deposed recently"
	Stalled  Doubt = "no block was certified in time"
	Idle     Doubt = "the leader has stopped proposing"
	Mute     Doubt = "the leader has fallen silent"
	Deaf     Doubt = "it leads, and hears too few peers"
	Overdue  Doubt = "an overdue entry was not certified in time"
	Seconded Doubt = "others complain, and an overdue entry is not certified"
	Trusting Doubt = "others complain, and it is in no state to judge for itself"
	Neglect  Doubt = "the leader had room for an overdue entry, and left it out"
	Dawdling Doubt = "overdue entries keep taking longer than the round trips explain"
)

// Doubts returns why the controller should be complaining about the present term, if it should.
func (j *Judge) Doubts(now time.Duration, e Evidence) Doubt {
	late := j.late(now, e)
	doubt := cmp.Or(late, j.skips(e))
	if now >= j.doubtEnds {
		// A term counts as skipped only if that was the first thing held against it.
		j.doubt, j.skipped = doubt, doubt != late
	}
	if doubt != "" {
		j.doubtEnds = now + j.timing.Promise/2
	}
	return j.doubt
}

// skips returns a reason not to wait for the leader at all. Most lapse after n barren terms, so that
// they cannot keep every leader out.
func (j *Judge) skips(e Evidence) Doubt {
	switch {
	case e.Resigned:
		return Resigned
	case j.barren > j.n:
	case e.Convicted:
		return Lied
	case e.Gone:
		return Gone
	case j.certified:
	case e.Silent:
		return Silent
	case slices.Contains(j.deposed, j.leader):
		return Deposed
	}
	return ""
}

// Passes reports whether the next leader would be skipped, given whether it has lied or is silent.
func (j *Judge) Passes(next ident.Member, unfit bool) bool {
	return j.barren < j.n && (unfit || slices.Contains(j.deposed[max(0, len(j.deposed)+1-j.f):], next))
}

func (j *Judge) late(now time.Duration, e Evidence) Doubt {
	allowed, creeping := j.Deadline()+j.timing.Heartbeat()/2, j.creeping(now, e)
	// A leader that inherits a burst is slow to open its term, and one of last resort is worth waiting for.
	opening := j.lastResort && !j.certified && e.Surge
	// While nothing waits, patience costs nothing, so long as answers stay fresh. A second bad leader in a
	// row would be too much for that.
	if opening || (e.Busy || e.Surge) && e.InFlight || e.Strained || e.Empty && now-j.began >= 10*j.Deadline() {
		allowed *= 2
	}
	if e.Self {
		// A leader's own complaint is a resignation, so it lets the others speak first.
		allowed *= 2
	}
	switch {
	case now-j.progress > allowed:
		return Stalled
	case e.Self && j.certified && e.InFlight && !e.Strained && e.Unheard > j.Hush(now)+j.Deadline()/5:
		// The others may still hear it, and would wait for its blocks.
		return Deaf
	case e.Self:
	case e.Overdue:
		return Overdue
	case e.Lingering && e.Seconded:
		// A leader may show its blocks only to the f whose complaints it fears, and keep them lagging.
		return Seconded
	case !e.Strained && e.Neglected > j.Deadline()*3/2:
		return Neglect
	case j.certified && (!e.Strained && e.Mute >= j.Hush(now) || e.Seconded && e.Unheard >= j.leastHush()):
		return Mute
	case j.idle(e) || j.blockless(now, e):
		return Idle
	case creeping:
		return Dawdling
	}
	return ""
}

// idle is the quick test. A leader that has work, and nothing in flight to wait for, needs no time for
// votes. A burst can keep a leader from its work for longer. So can whatever makes this controller lag,
// unless f+1 others see the same.
func (j *Judge) idle(e Evidence) bool {
	sure := e.Calm && e.Ignored > j.Deadline()*3/10 || e.Seconded && e.Ignored > 0
	return j.certified && sure && !e.Busy && !e.Surge && e.Idle > j.Silence()
}

// blockless is the quick test in a burst. However far behind it is with the reports, a leader with
// none in flight proposes an empty block at each heartbeat.
func (j *Judge) blockless(now time.Duration, e Evidence) bool {
	sure := !e.Strained && !e.InFlight && e.Ignored > 0 && e.Blockless > j.Hush(now)
	return j.certified && (sure || e.Seconded) && e.Blockless > j.Deadline()
}

// creeping is the slower test. A slot is slow if the 95th percentile of its delays is more than the
// round trips explain, with no backlog to blame. A burst spoils a slot or two; half of them is a habit,
// and so are spells that keep coming back. No backlog excuses neglect, as a leader can make one by hoarding.
func (j *Judge) creeping(now time.Duration, e Evidence) bool {
	j.slot.backlog = j.slot.backlog || e.Backlog || e.Busy || e.Strained
	j.slot.neglect = j.slot.neglect || e.Neglected > j.Deadline()*7/10
	if now-j.slotBegins >= j.timing.Promise/5 {
		j.slowSlots = j.slowSlots << 1 & (1<<slots - 1)
		if j.slot.neglect || !j.slot.backlog && 20*j.slot.slow > j.slot.timed {
			j.slowSlots, j.debt = j.slowSlots|1, min(j.debt+spellCost, maxDebt+slots)
		} else {
			j.debt = max(j.debt-1, 0)
		}
		j.slot, j.slotBegins = slot{}, now
	}
	return bits.OnesCount32(j.slowSlots) >= slots/2 || j.debt >= maxDebt
}
