package replica

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/ident"
	"github.com/cairn-sdn/cairn/internal/intake"
	"github.com/cairn-sdn/cairn/internal/pace"
)

// maxRepeated is how many late entries are sent again at a heartbeat, in case they were lost. One is enough to
// end a term. More would pile up for as long as the controller is cut off, and swamp its peers when that ends.
// In bytes they stay within repeatedPerBeat on average, since the peers allow no more while nothing commits.
const maxRepeated, repeatedPerBeat = 16, allowancePerBeat / 2

// watch is a controller's eye on the leader.
type watch struct {
	judge *pace.Judge
	term  uint64
	began time.Duration
	// toLeader is the round trip to the leader.
	toLeader time.Duration
	// next is when to look again.
	next time.Time
	// reviewed is when it last looked, and period how much later it meant to look again.
	reviewed, period time.Duration
	// complained is set once the controller has complained about this term, and passed if that took in
	// the next. repeat is set at each heartbeat, when it may say again what it has said.
	complained, passed, repeat bool
	// owed is set while the leader has reports in flight, or knows of overdue ones.
	owed bool
	// overspent is the size of the entries sent again that later heartbeats have yet to pay for.
	overspent int
}

// again returns the late entries to send again at this heartbeat.
func (w *watch) again(late []*intake.Item) []*intake.Item {
	w.overspent = max(w.overspent-repeatedPerBeat, 0)
	n := 0
	for ; n < min(len(late), maxRepeated) && w.overspent < repeatedPerBeat; n++ {
		w.overspent += copyCost(late[n].Raw)
	}
	return late[:n]
}

// followTerm starts over if the core has entered a new term.
func (r *Replica) followTerm() {
	if r.core.Term() != r.watch.term {
		r.beginTerm()
	}
}

func (r *Replica) beginTerm() {
	w, leader := &r.watch, r.core.Leader()
	w.term, w.complained, w.next, w.toLeader = r.core.Term(), false, time.Time{}, r.peers.trips.To(leader)
	w.began, w.owed = r.awake, false
	w.judge.Begin(r.awake, leader)
	r.allow(copiesHeld) // Homes send a new leader all that they hold.
	r.pool.BeginTerm(r.awake, w.term, leader == r.self.ID)
	r.office = office{window: newWindow()}
	r.wakeAt(r.now)
}

// review presses the leader for what is overdue, and complains if there is a reason to.
func (r *Replica) review() {
	w := &r.watch
	if r.now.Before(w.next) && (w.complained || !r.core.Resigned()) {
		r.wakeAt(w.next)
		return
	}
	r.excuseLag()
	if !w.next.IsZero() {
		w.judge.Hiccup(r.awake, r.now.Sub(w.next))
	}
	period := r.timing.Heartbeat() / 10
	if r.pool.Len() == 0 {
		period *= 3
	}
	if left := w.judge.Hush(r.awake) - r.mute(); left > 0 {
		period = min(period, left)
	}
	w.next, w.reviewed, w.period = r.now.Add(period), r.awake, period
	r.wakeAt(w.next)

	review := r.pool.Review(r.awake, r.patience(), w.judge.Deadline())
	for _, delay := range review.Delays {
		w.judge.Timed(delay)
	}
	w.owed = !r.leads() && (review.InFlight || review.Ignored > w.toLeader)
	if w.repeat {
		review.Escalate = append(review.Escalate, w.again(review.Late)...)
	}
	r.sendEntries(r.core.Others(), review.Escalate, true)
	r.sendEntries(r.toLeader(), review.Urge, true)
	r.status.Doubt, r.status.Silent = r.doubts(&review), r.silentPeers(&review)
	if r.status.Doubt != "" {
		if passes := r.passesNext(&review); !w.complained || w.repeat || passes && !w.passed {
			w.complained, w.passed = true, passes
			r.core.Complain(passes)
		}
	}
	w.repeat = false
	r.drain()
}

// patience returns how long a home waits to see a report in a block. The judge's allows for the time
// between blocks in a cluster of seven, and a larger one cuts them less often.
func (r *Replica) patience() time.Duration {
	const usualMembers = 7
	return r.watch.judge.Patience(r.watch.toLeader) + time.Duration(max(r.roster().N()-usualMembers, 0))*intervalPerMember*3/2
}

func (r *Replica) leads() bool { return r.core.Leader() == r.self.ID }

// mute returns how long the leader has said nothing, if it has work in hand.
func (r *Replica) mute() time.Duration {
	if !r.watch.owed || r.core.Leader() == 0 {
		return 0
	}
	return r.awake - r.peer(r.core.Leader()).heardAwake
}

// leaderless is the reason to end an epoch's term 0.
const leaderless pace.Doubt = "the epoch has no leader yet"

func (r *Replica) doubts(review *intake.Review) pace.Doubt {
	judge, leader := r.watch.judge, r.core.Leader()
	unfit := !r.core.Voting() || r.behind()
	switch {
	case leader == r.self.ID && (unfit || r.core.Barred()) && !r.restart.probing():
		// So nobody has to wait for it.
		return pace.Resigned
	case unfit && leader != 0 && r.core.Seconded():
		// An honest peer has judged for it. The leader may be what keeps it behind, so that the term cannot end.
		return pace.Trusting
	case unfit || leader == 0 && !r.assembled():
		judge.Excuse(r.awake)
		return ""
	case leader == 0:
		return leaderless
	}
	e := pace.Evidence{
		Service: review.Service, Self: r.leads(), Overdue: len(review.Late) > 0, Empty: r.pool.Len() == 0,
		Seconded: r.core.Seconded(), Mute: r.mute(),
	}
	e.Ignored -= r.watch.toLeader
	if e.Self {
		e.Unheard = r.unheard()
	} else {
		p := r.peer(leader)
		e.Resigned, e.Convicted, e.Gone = r.core.Resigned(), r.lied(p), p.gone
		// One that stopped while it sent a block leaves that in flight for good.
		e.Unheard = r.awake - p.heardAwake
		e.Idle = max(e.Idle, e.Unheard)
		// One that falls silent only in office may just be hard at work on its backlog.
		beat := r.timing.Heartbeat()
		e.Silent = r.silent(p, review) && r.watch.began-p.heardAwake > beat || r.deaf(p, review) && r.watch.began-p.answered > beat*3/2
	}
	return judge.Doubts(r.awake, e)
}

func (r *Replica) lied(p *peer) bool { return r.convicted(p) || r.shuns(p) }

// silence returns how long a peer may say nothing.
func (r *Replica) silence(review *intake.Review) time.Duration {
	if review.Strained {
		return 3 * r.watch.judge.Silence()
	}
	return r.watch.judge.Silence()
}

func (r *Replica) silent(p *peer, review *intake.Review) bool {
	return p.gone || r.awake-p.heardAwake > r.silence(review)
}

// deaf reports whether a peer has stopped answering, though it may still be heard.
func (r *Replica) deaf(p *peer, review *intake.Review) bool {
	return r.awake-p.answered > r.timing.Heartbeat()+r.silence(review)
}

// unheard returns how long it is since the controller heard from more than f peers.
func (r *Replica) unheard() time.Duration {
	var times []time.Duration
	for _, id := range r.core.Others() {
		times = append(times, r.awake-r.peer(id).heardAwake)
	}
	slices.Sort(times)
	return times[r.roster().F()]
}

// passesNext reports whether to complain about the next term along with this one.
func (r *Replica) passesNext(review *intake.Review) bool {
	next, judge := r.roster().Leader(r.core.Term()+1), r.watch.judge
	if next == r.self.ID || r.core.Leader() == 0 {
		return false
	}
	p := r.peer(next)
	// It may have stopped with the leader, and been heard a little later. One that runs pings at every heartbeat.
	stopped := r.status.Doubt == pace.Mute && r.awake-p.heardAwake > r.timing.Heartbeat()
	return judge.Passes(next, r.lied(p) || stopped || r.silent(p, review) || r.deaf(p, review))
}

// assembled reports whether to open an epoch's first term. Controllers that have just started give
// the others a moment to, so that the first leader is not passed over for being the last up.
func (r *Replica) assembled() bool {
	return r.awake > r.timing.Promise/2 || !slices.ContainsFunc(r.core.Others(), func(id ident.Member) bool { return !r.peer(id).voting })
}
