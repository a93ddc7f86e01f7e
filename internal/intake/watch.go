package intake

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/evidence"
	"github.com/cairn-sdn/cairn/internal/ident"
)

// watch is what the controller has seen the present leader do with an entry.
type watch struct {
	// included is set once a block of the present term holds the entry.
	included bool
	// escalated is set once a home has told everyone, and overdue once anyone has.
	escalated, overdue bool
	// timed is set once the leader's time has begun, and crowded if the leader has been busy since,
	// or the controller strained. surged is set if the home has had a surge since.
	timed, crowded, surged bool
	// forwarded is when a home sent the entry to the leader, and clock when the leader's time began.
	forwarded, clock moment
	// slack is the watcher's at that time.
	slack time.Duration
	// urgedBy marks, at the leader, the peers whose queues hold the entry.
	urgedBy uint64
}

// moment is a time on the leader's clock, and what had been excused by then.
type moment struct{ judged, excused time.Duration }

// since returns the time from an earlier moment, on the leader's clock and in all.
func (m moment) since(earlier moment) (judged, whole time.Duration) {
	judged = m.judged - earlier.judged
	return judged, judged + m.excused - earlier.excused
}

// watcher keeps a leader from sitting on entries. A home forwards each entry to the leader, and
// escalates it to everyone if it is not soon in a block. Everyone then passes it to the leader and
// times it. review.go says how many are escalated and timed.
//
// Its times leave out what has been excused: the time that this controller took over the leader's blocks.
type watcher struct {
	term uint64
	// began is when the term did.
	began, reviewed, excused time.Duration
	// lagged is how long the controller has lagged since the last review.
	lagged time.Duration
	strain strain
	// pressure grows while reports are late and nothing explains it.
	pressure time.Duration
	// slack adds up the time in which the leader had room for more in flight. Half of any lag counts.
	slack time.Duration

	// forward goes to the leader at once, and inherited, which was pending when the term began, by and by.
	forward, inherited []*Item
	// A home's reports are unseen, then shown in a block, or escalated. Overdue ones are untimed, then timed.
	unseen, shown, untimed line
	escalated, timed       []*Item
	delays                 []time.Duration
}

// line holds reports oldest first, so that a review looks only at those whose turn has come.
type line struct {
	items []*Item
	// blocked holds those whose turn came before their predecessors did.
	blocked []*Item
}

// turn is what becomes of the report at the head of a line.
type turn uint8

const (
	served turn = iota
	// blocked lets the next report go first, and held does not.
	blocked
	held
)

func (l *line) add(it *Item) {
	if it.Report != nil {
		l.items = append(l.items, it)
	}
}

// serve gives reports their turns until one is held.
func (l *line) serve(take func(*Item) turn) {
	l.blocked = slices.DeleteFunc(l.blocked, func(it *Item) bool { return it.gone || take(it) == served })
	for ; len(l.items) > 0; l.items[0], l.items = nil, l.items[1:] {
		if it := l.items[0]; !it.gone {
			switch take(it) {
			case held:
				return
			case blocked:
				l.blocked = append(l.blocked, it)
			case served:
			}
		}
	}
}

func isGone(it *Item) bool { return it.gone }

// judged returns the time on the leader's clock.
func (w *watcher) judged(now time.Duration) time.Duration { return now - w.excused }

func (w *watcher) at(now time.Duration) moment { return moment{w.judged(now), w.excused} }

// Lagged says that the controller has lagged for that long, and returns how much of it does not count
// against the leader. That is nothing if a few switches are the cause: else a leader with a stolen key
// could keep the voters busy and take its time.
func (p *Pool) Lagged(d time.Duration) (excused time.Duration) {
	if w := &p.watcher; p.load.broad() {
		excused = excusable(d)
		w.lagged, w.excused = w.lagged+d, w.excused+excused
	}
	return excused
}

func excusable(lag time.Duration) time.Duration { return lag * 7 / 8 }

// adopt starts a home's care of a placed entry.
func (p *Pool) adopt(now time.Duration, it *Item) {
	w := &p.watcher
	it.forwarded = w.at(now)
	if it.Report == nil || p.filler.leading {
		return
	}
	p.arrived(now)
	w.unseen.add(it)
	if !it.included {
		w.forward = append(w.forward, it)
	}
}

// press notes that an entry is overdue, and so are those that must commit before it.
func (p *Pool) press(it *Item, by ident.Member) {
	p.filler.press(it, by)
	if it.overdue {
		return
	}
	for _, o := range p.upTo(it) {
		if !o.overdue {
			o.overdue = true
			p.watcher.untimed.add(o)
		}
	}
}

// finish drops an entry whose place is final.
func (p *Pool) finish(now time.Duration, it *Item) {
	if w := &p.watcher; !it.gone && it.timed {
		w.delays = append(w.delays, w.judged(now)-it.clock.judged)
	}
	p.drop(it)
}

// BeginTerm starts over with a new leader, which may be this controller.
func (p *Pool) BeginTerm(now time.Duration, term uint64, leading bool) {
	w := &p.watcher
	*w = watcher{term: term, began: w.judged(now), reviewed: w.reviewed, excused: w.excused, strain: w.strain}
	p.filler, p.load.flying = filler{leading: leading, others: true}, nil
	for _, s := range p.streams {
		s.queued = false
	}
	for _, it := range p.order {
		if it.gone {
			continue
		}
		it.watch = watch{overdue: it.overdue}
		if it.overdue {
			w.untimed.add(it)
		}
		if it.placed && it.Report != nil {
			p.filler.offer(p.streams[it.Report.Switch])
			if it.home {
				w.inherited = append(w.inherited, it)
			}
		}
	}
	p.resend(now, p.load.over(p.load.deadline/2))
}

// resend forwards about that much more of what a new leader has inherited. The whole of a backlog at
// once would keep it from opening its term, and then its successor.
func (p *Pool) resend(now time.Duration, work evidence.Work) {
	for w := &p.watcher; len(w.inherited) > 0 && work > 0; w.inherited[0], w.inherited = nil, w.inherited[1:] {
		if it := w.inherited[0]; !it.gone {
			if p.adopt(now, it); !it.included {
				work -= it.work
			}
		}
	}
}

// Forwards returns the entries to send to the leader now.
func (p *Pool) Forwards() []*Item {
	list := slices.DeleteFunc(p.watcher.forward, func(it *Item) bool { return it.gone || it.included })
	p.watcher.forward = nil
	return list
}
