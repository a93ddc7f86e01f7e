package intake

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/accuse"
	"github.com/cairn-sdn/cairn/internal/evidence"
	"github.com/cairn-sdn/cairn/internal/ident"
)

// stream is one switch's placed reports. It is never empty while the pool lists it.
type stream struct {
	// floor is the switch's final position.
	floor evidence.Position
	// items is in order of position, with one report for each.
	items []*Item
	work  evidence.Work
	// queued is set while the stream waits for a turn in a block.
	queued bool
}

// near reports whether a report could commit with no more than a window of others. A voter may be timing
// any such report, so each has a place, whatever else the holder of the switch's key has sent.
func (s *stream) near(it *Item) bool {
	boots, seq := it.Report.Boot-s.floor.Boot, it.Report.Seq
	if boots == 0 {
		seq -= s.floor.Seq
	}
	return boots <= evidence.Window && seq <= evidence.Window-boots
}

// placeReport returns the item that holds the report's place, or nil if there is no such place.
func (p *Pool) placeReport(it *Item) *Item {
	r := it.Report
	s := p.streams[r.Switch]
	if s == nil {
		s = &stream{floor: p.view.Position(r.Switch)}
	}
	i, taken := slices.BinarySearchFunc(s.items, r.Position, func(o *Item, at evidence.Position) int { return o.Report.Compare(at) })
	switch {
	case r.Compare(s.floor) <= 0 || i >= streamReports && !s.near(it):
		return nil
	case taken:
		return s.items[i]
	}
	it.placed, s.items, s.work = true, slices.Insert(s.items, i, it), s.work+it.work
	p.streams[r.Switch] = s
	for _, last := range slices.Backward(s.items[min(len(s.items), streamReports):]) {
		if !s.near(last) {
			p.drop(last)
			break
		}
	}
	p.filler.offer(s)
	return it
}

// placeOther keeps one plan change, and one proof and one rejoin for each member.
func (p *Pool) placeOther(it *Item) *Item {
	if p.screen(it) != nil {
		return nil
	}
	for _, o := range p.others {
		if o.Kind == it.Kind && subject(o.Entry) == subject(it.Entry) {
			return o
		}
	}
	it.placed, p.others = true, append(p.others, it)
	p.filler.others = true
	return it
}

func subject(e *evidence.Entry) ident.Member {
	if e.Kind == evidence.KindProof {
		accused, _ := accuse.Accused(e) // It has been verified.
		return accused
	}
	return ident.Member(e.Rejoin.GetMember())
}

func (p *Pool) unplace(it *Item) {
	same := func(o *Item) bool { return o == it }
	if it.Report == nil {
		p.others = slices.DeleteFunc(p.others, same)
		return
	}
	s := p.streams[it.Report.Switch]
	s.items, s.work = slices.DeleteFunc(s.items, same), s.work-it.work
	if len(s.items) == 0 {
		delete(p.streams, it.Report.Switch)
	}
}

// passStream notes a switch's new final position, which settles every report up to it.
func (p *Pool) passStream(now time.Duration, sw ident.Switch, at evidence.Position) {
	s := p.streams[sw]
	if s == nil {
		return
	}
	s.floor = at
	for len(s.items) > 0 && s.items[0].Report.Compare(at) <= 0 {
		p.finish(now, s.items[0])
	}
	// The block may have filled a gap.
	if len(s.items) > 0 && !s.items[0].included {
		p.filler.offer(s)
	}
}

// ready reports whether a placed entry could commit with no more than a window of others, all held.
func (p *Pool) ready(it *Item) bool {
	if it.Report == nil {
		return true
	}
	s := p.streams[it.Report.Switch]
	at := s.floor
	for _, o := range s.items[:min(len(s.items), evidence.Window)] {
		if o.Report.Follows(at) {
			at = o.Report.Position
			if o == it {
				return true
			}
		}
	}
	return false
}

// upTo returns the placed entries that must be passed on with this one, and then itself.
func (p *Pool) upTo(it *Item) []*Item {
	if it.Report == nil {
		return []*Item{it}
	}
	items := p.streams[it.Report.Switch].items
	return items[:slices.Index(items, it)+1]
}

// shortestTo is upTo without the reports of earlier boots that a later boot can do without.
func (p *Pool) shortestTo(it *Item) []*Item {
	return slices.DeleteFunc(slices.Clone(p.upTo(it)), func(o *Item) bool { return o.Report.Boot < it.Report.Boot && o.Report.Seq > 0 })
}
