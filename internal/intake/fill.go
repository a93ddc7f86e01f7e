package intake

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/evidence"
	"github.com/cairn-sdn/cairn/internal/ident"
	"github.com/cairn-sdn/cairn/internal/view"
)

// turnWork is what a switch may put in a block before the next has its turn.
const turnWork = 32 * evidence.ReportWork

// filler holds a leader's queues. Entries that are not reports go first, then overdue reports, taking
// the peers that pressed for them in turn, and then all other reports, taking the switches in turn.
type filler struct {
	leading bool
	// others is set if an entry that is not a report may be waiting.
	others  bool
	overdue []lane
	streams []*stream
}

func (f *filler) offer(s *stream) {
	if f.leading && !s.queued {
		s.queued, f.streams = true, append(f.streams, s)
	}
}

func (f *filler) press(it *Item, from ident.Member) {
	if !f.leading || it.included || it.Report == nil || it.urgedBy&(1<<(from%64)) != 0 {
		return
	}
	it.urgedBy |= 1 << (from % 64)
	i := slices.IndexFunc(f.overdue, func(l lane) bool { return l.from == from })
	if i < 0 {
		i, f.overdue = len(f.overdue), append(f.overdue, lane{from: from})
	}
	f.overdue[i].items = append(f.overdue[i].items, it)
}

// Waiting reports whether the leader may have something to put in a block.
func (p *Pool) Waiting() bool {
	f := &p.filler
	return f.leading && (f.others || len(f.overdue) > 0 || len(f.streams) > 0)
}

// draft is a block in the making.
type draft struct {
	Content
	limit evidence.Work
	full  bool
}

// Pick chooses about that much work to follow the leader's blocks so far.
func (p *Pool) Pick(now time.Duration, limit evidence.Work) *Content {
	d, f := &draft{limit: limit}, &p.filler
	if f.others {
		for _, it := range p.others {
			d.take(it)
		}
		f.others = d.full
	}
	for len(f.overdue) > 0 && !d.full {
		l, before := f.overdue[0], d.Work
		if it := l.items[0]; !it.gone && !it.included {
			d.takeReports(p.streams[it.Report.Switch].floor, p.shortestTo(it), evidence.MaxBlockWork)
		}
		if d.full && d.Work == before {
			break // It keeps its turn for the next block.
		}
		if f.overdue = f.overdue[1:]; !d.full {
			l.items = l.items[1:]
		}
		if len(l.items) > 0 {
			f.overdue = append(f.overdue, l)
		}
	}
	for len(f.streams) > 0 && !d.full {
		s := f.streams[0]
		more := d.takeReports(s.floor, s.items, turnWork)
		if d.full {
			break
		}
		if f.streams, s.queued = f.streams[1:], false; more {
			f.offer(s)
		}
	}
	p.proposed(now, d.Items)
	return &Content{d.Items, d.Work, d.size}
}

// takeReports takes those of one switch's reports that follow its final position without a gap, and
// reports whether its turn ended first.
func (d *draft) takeReports(at evidence.Position, items []*Item, turn evidence.Work) bool {
	start := d.Work
	for _, it := range items {
		if !it.Report.Follows(at) {
			continue
		}
		if !it.included && (d.full || d.Work-start >= turn) {
			return true
		}
		d.take(it)
		at = it.Report.Position
	}
	return false
}

func (d *draft) take(it *Item) {
	switch {
	case it.included:
	case d.Work >= d.limit || !d.fits(it):
		d.full = true
	default:
		it.included = true
		d.add(it)
	}
}

// Build applies picked entries to the view after the leader's newest block, and returns those that
// applied with the view after them. The others are in a block of an earlier term that is still in
// flight, or are void because of one. It may be called on any goroutine.
func (c *Content) Build(tip *view.View, height uint64, time int64) (*Content, *view.View) {
	ed, built := tip.Edit(), &Content{Items: make([]*Item, 0, len(c.Items))}
	ed.Expect(c.entries)
	for _, it := range c.Items {
		if ed.Apply(it.Entry, time) == nil {
			built.add(it)
		}
	}
	return built, ed.Finish(height, time)
}
