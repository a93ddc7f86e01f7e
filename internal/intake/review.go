package intake

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/evidence"
	"github.com/cairn-sdn/cairn/internal/pace"
)

// How much is escalated and timed.
//
// A sample of the oldest late reports exposes a leader that stalls or censors, and it is all that a home
// escalates while there is a reason for the delay: the home is behind with the leader's blocks, or the
// leader has plenty in flight. Copies would only take cores when they are scarcest.
//
// A leader could serve the sample and throttle the rest. So when reports stay late with no such reason,
// a home escalates at twice the promised rate, which comes to K of work in a deadline. Clocks start at
// that rate too. What the leader has lately put in blocks counts towards K, down to a floor. The home's
// own lag only puts that off, since liars may be its cause.
const (
	// A sample, and the floor of what is timed, are these fractions of K.
	samplesInK, floorsInK = 96, 16
	// busyDeadlines is the time that a leader gets for an entry if it is busy meanwhile. Its blocks then
	// queue at the voters, also for a while after it has stopped. Nothing gives it longer to propose one.
	busyDeadlines = 3
	// shownDeadlines is the time for an entry that is in a block. The rest is up to the voters, unless the
	// leader keeps its blocks from some of them, and as a habit that is dawdling.
	shownDeadlines = 2
	// surgeDeadlines is the time to propose an entry while a burst reaches the homes.
	surgeDeadlines = 2
	// A controller is strained once it has lagged for this share of the last few deadlines. Its peers then
	// lag too, at other moments, so a round takes longer than its own lag explains.
	strainedShare, strainDeadlines = 0.25, 5
	// calmShare is the most that it lags while all is calm.
	calmShare = 0.02
	// A strained home bears with late reports this many times as long before it escalates them all.
	strainedPatience = 3
)

// Review is the result of looking over the pending entries.
type Review struct {
	// Escalate goes to everyone, and Urge to the leader, both as overdue.
	Escalate, Urge []*Item
	// Late lists the entries that have missed the deadline.
	Late []*Item
	pace.Service
	// Delays says how long each timed entry took that has become final since the last review.
	Delays []time.Duration
}

// strain is a running mean of the share of time that the controller has lagged.
type strain struct {
	share float64
	at    time.Duration
}

func (s *strain) add(now, lagged, over time.Duration) {
	passed := min(now-s.at, over)
	s.share, s.at = s.share+(float64(min(lagged, passed))-s.share*float64(passed))/float64(over), now
}

// allowance is how much work may be escalated, or timed.
type allowance struct {
	// held bounds the total, and more what one review adds once the total is past the floor.
	held, more, floor evidence.Work
}

// among returns one home's share of what n may escalate. Each escalation goes to every controller, so a
// larger cluster escalates no more in all than one of seven.
func (a *allowance) among(n int) allowance {
	const whole = 7
	share := func(w evidence.Work) evidence.Work { return w * whole / evidence.Work(max(n, whole)) }
	return allowance{share(a.held), share(a.more), max(share(a.floor), 1)}
}

func (a *allowance) open() bool { return a.floor > 0 || a.held > 0 && a.more > 0 }

func (a *allowance) keep(it *Item) { a.held, a.floor = a.held-it.work, a.floor-it.work }

func (a *allowance) add(it *Item) {
	a.keep(it)
	a.more -= it.work
}

// Review escalates the entries that have not been in a block within patience, and times overdue ones.
// Its cost grows with what has changed and what is timed, not with what is pending.
func (p *Pool) Review(now, patience, deadline time.Duration) Review {
	w, l := &p.watcher, &p.load
	l.advance(now, deadline)
	at, slack := w.at(now), !l.full()
	passed := max(at.judged-w.reviewed, 0)
	whole := passed + excusable(w.lagged)
	if slack {
		w.slack += (passed + whole) / 2
	}
	w.strain.add(now, w.lagged, strainDeadlines*deadline)
	r := Review{Delays: w.delays, Service: pace.Service{
		Strained: w.strain.share >= strainedShare, Calm: w.strain.share <= calmShare, Busy: p.Busy(), InFlight: len(l.flying) > 0,
		Surge: now < l.surge.until, Blockless: now - l.shown,
	}}

	full := allowance{held: l.over(deadline) - l.total/2, more: l.over(passed), floor: l.over(deadline / floorsInK)}
	own := allowance{floor: l.over(deadline / samplesInK)}
	if w.pressure >= deadline/2 {
		own.held, own.more = full.held, full.more
	}
	p.resend(now, full.more)
	change := -whole
	if p.escalate(&r, at, patience, deadline, own.among(p.view.Plan().Roster().N())) && slack {
		if change = whole / strainedPatience; !r.Strained {
			change = max(change, passed-w.lagged)
		}
	}
	w.pressure = min(max(w.pressure+change, 0), deadline)
	w.delays, w.reviewed, w.lagged = nil, at.judged, 0

	p.startClocks(&r, at, deadline, full)
	w.readClocks(&r, at, deadline)
	if !r.InFlight {
		r.Idle = now - l.proposed
	}
	return r
}

// escalate reports whether more reports are late than a sample.
func (p *Pool) escalate(r *Review, now moment, patience, deadline time.Duration, left allowance) (late bool) {
	w := &p.watcher
	w.escalated = slices.DeleteFunc(w.escalated, isGone)
	for _, it := range w.escalated {
		left.keep(it)
	}
	send := func(it *Item) {
		for _, o := range p.upTo(it) {
			if !o.escalated {
				o.escalated, r.Escalate, w.escalated = true, append(r.Escalate, o), append(w.escalated, o)
				left.add(o)
			}
		}
		p.press(it, 0)
	}
	after := func(wait time.Duration, it *Item) turn {
		switch waited, whole := now.since(it.forwarded); {
		case it.escalated:
		case waited < wait && whole < wait+deadline/2:
			return held
		case !p.ready(it):
			return blocked
		default:
			if late = late || left.floor <= 0; !left.open() {
				return held
			}
			send(it)
		}
		return served
	}
	for _, it := range p.others {
		if it.home && !it.escalated {
			send(it)
		}
	}
	w.unseen.serve(func(it *Item) turn {
		if it.included {
			w.shown.add(it)
			return served
		}
		return after(patience, it)
	})
	// The block may be one that only this controller was shown.
	w.shown.serve(func(it *Item) turn { return after(patience+deadline, it) })
	return late
}

func (p *Pool) startClocks(r *Review, now moment, deadline time.Duration, left allowance) {
	w := &p.watcher
	w.timed = slices.DeleteFunc(w.timed, isGone)
	for _, it := range w.timed {
		left.keep(it)
	}
	start := func(it *Item) {
		left.add(it)
		// A new leader must first collect the handovers and be sent what is pending.
		grace := max(w.began+deadline/2-now.judged, 0)
		it.timed, it.clock, it.slack = true, moment{now.judged + grace, now.excused}, w.slack+grace
		w.timed = append(w.timed, it)
		if !it.included && !it.escalated {
			r.Urge = append(r.Urge, it)
		}
	}
	for _, it := range p.others {
		if it.overdue && !it.timed {
			start(it)
		}
	}
	w.untimed.serve(func(it *Item) turn {
		switch {
		case !left.open():
			r.Backlog = true
			return held
		case !p.ready(it):
			return blocked
		}
		start(it)
		return served
	})
}

func (w *watcher) readClocks(r *Review, now moment, deadline time.Duration) {
	for _, it := range w.timed {
		it.crowded, it.surged = it.crowded || r.Busy || r.Strained, it.surged || r.Surge
		allowed, unexcused := deadline, deadline
		switch {
		case it.crowded || it.surged && it.included:
			allowed, unexcused = busyDeadlines*deadline, busyDeadlines*deadline
		case it.surged:
			allowed, unexcused = surgeDeadlines*deadline, surgeDeadlines*deadline
		case it.included:
			allowed *= shownDeadlines
		}
		took, whole := now.since(it.clock)
		if took > allowed || !it.included && whole > busyDeadlines*deadline {
			r.Late = append(r.Late, it)
		}
		if !it.included && it.Report != nil {
			neglected := w.slack - it.slack
			if it.surged {
				neglected -= (surgeDeadlines - 1) * deadline
			}
			r.Ignored, r.Neglected = max(r.Ignored, took), max(r.Neglected, neglected)
		}
		r.Lingering = r.Lingering || whole > unexcused
	}
}
