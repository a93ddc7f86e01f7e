package intake

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/evidence"
)

// switchCredit is the most that one switch adds to the load in two deadlines. It takes about fifty
// stolen keys to make a leader look busy.
const switchCredit = 32 * evidence.ReportWork

// fewSwitches is how many switches it takes for a load to be broad: none counts for more than half of
// that share of it.
const fewSwitches = 8

// load measures how much the leader has lately put in blocks, against what the plan promises.
type load struct {
	rate     int
	deadline time.Duration
	// recent holds the blocks of the last two deadlines. Total is their credit, work all of their work,
	// and spread that part of it which is no switch's outsize share.
	recent              []proposal
	total, work, spread evidence.Work
	// flying holds the present term's blocks of reports that are not final, and proposed is when the
	// newest came.
	flying   []proposal
	proposed time.Duration
	// shown is when the newest block of any kind came.
	shown time.Duration
	// added holds what each switch has added to the load, and since when.
	added []share
	surge surge
}

// proposal is a block's part of the load.
type proposal struct {
	at                   time.Duration
	credit, work, spread evidence.Work
	last                 *Item
}

type share struct {
	since time.Duration
	work  evidence.Work
}

// over returns the work of twice the promised rate for that long. Over a deadline that is K.
func (l *load) over(d time.Duration) evidence.Work {
	return min(evidence.Work(2*float64(l.rate)*d.Seconds()+1)*evidence.ReportWork, homeRoom/2)
}

// proposed counts a block towards the load.
func (p *Pool) proposed(now time.Duration, block []*Item) {
	l, c := &p.load, proposal{at: now}
	if more := p.view.Plan().NumSwitches() - len(l.added); more > 0 {
		l.added = append(l.added, make([]share, more)...)
	}
	for _, it := range block {
		if it.Report == nil || int(it.Report.Switch) >= len(l.added) {
			continue
		}
		own := &l.added[it.Report.Switch]
		if own.work == 0 || now-own.since > 2*l.deadline {
			*own = share{since: now}
		}
		within := func(limit evidence.Work) evidence.Work { return min(max(limit-own.work, 0), it.work) }
		c.credit, c.spread = c.credit+within(switchCredit), c.spread+within(max(switchCredit, l.work/(2*fewSwitches)))
		own.work, c.work = own.work+it.work, c.work+it.work
		if it.included && p.items[it.ID] == it {
			c.last = it
		}
	}
	if c.last != nil {
		l.flying, l.proposed = append(l.flying, c), now
	}
	c.last, l.shown = nil, now
	l.recent, l.total, l.work, l.spread = append(l.recent, c), l.total+c.credit, l.work+c.work, l.spread+c.spread
}

func (l *load) advance(now, deadline time.Duration) {
	l.deadline = deadline
	for ; len(l.recent) > 0 && now-l.recent[0].at > 2*deadline; l.recent = l.recent[1:] {
		c := &l.recent[0]
		l.total, l.work, l.spread = l.total-c.credit, l.work-c.work, l.spread-c.spread
	}
	// Blocks become final in order, so an older one that still seems to fly has been left behind.
	for i, c := range slices.Backward(l.flying) {
		if c.last.gone {
			l.flying = slices.Delete(l.flying, 0, i+1)
			break
		}
	}
}

// full reports whether the leader has in flight what the promised rate brings in a deadline. If those
// blocks are certified in time, it keeps up that rate.
func (l *load) full() bool {
	var total evidence.Work
	for _, c := range l.flying {
		total += c.credit
	}
	return total >= l.over(l.deadline/2) && l.broad()
}

// broad reports whether the load comes from more than a few switches.
func (l *load) broad() bool { return 2*l.spread >= l.work }

// Load returns how much the leader has lately proposed. It is 1 at one and a half times the promised
// rate, which a steady storm stays under.
func (p *Pool) Load() float64 {
	l := &p.load
	if l.deadline == 0 {
		return 0 // There has been no review yet.
	}
	return float64(l.total) / float64(l.over(l.deadline*3/2))
}

// Busy reports whether that is well over the promised rate. The leader and the voters judge it alike.
func (p *Pool) Busy() bool { return p.Load() >= 1 }
