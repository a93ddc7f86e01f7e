package fabric

import (
	"bytes"
	"slices"
	"sync"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/costs"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/state/view"
)

// News is what may differ between two versions. A list may repeat itself.
type News struct {
	// Links have another state or cost, or a bundle of theirs has other members.
	Links []uint32
	// Switches have other conditions, or have fallen silent or come back. Stated ones have said something new of a port.
	Switches, Stated []ident.Switch
	Entries          []EntryChange
	// Reloaded says that the links have other ids, and that any link or switch may have changed. Only Entries is then filled.
	// Rewired has the switches at which a number leads elsewhere, or no longer anywhere.
	Reloaded bool
	Rewired  []ident.Switch
	// Enrolled says that there are more switches, so that a rule which names one may have become genuine.
	Enrolled bool
}

// EntryChange is a place whose entry may have changed.
type EntryChange struct {
	Place
	Old, New Record
}

// Record is what the view has at a place.
type Record struct {
	Value string
	Date  int64
	Has   bool
}

func recordOf(raw []byte) Record {
	if raw == nil {
		return Record{}
	}
	value, date, _ := fact.DecodeEntry(raw) // The view wrote it.
	return Record{string(value), date, true}
}

// Reaches reports whether Advance can move a loaded fabric to a version: it has the same rules, and all the same seeds and switches.
func (f *Fabric) Reaches(v *view.View) bool {
	seed, _ := v.SeedAfter(f.renewals)
	for sw := 0; sw < len(f.names) && v.Plan().Hash() != f.plan.Hash(); sw++ {
		if nameOf(v.Plan().Switch(ident.Switch(sw))) != f.names[sw] {
			return false
		}
	}
	return seed == f.seed && v.Rules() == f.view.Rules()
}

// difference is how some switches differ between two versions.
type difference struct {
	News
	ports portTally
	// moved has those whose presence does.
	moved []ident.Switch
}

// differences compares two versions, a few switches at a time: merkle.Diff can then fetch all their paths at once.
// With ports, it takes in the changes of those.
func (f *Fabric) differences(old *view.View, spread Spread, ports bool) []difference {
	const together = 1024
	all := make([]difference, len(f.nodes)/together+1)
	spread(len(all), func(i int) {
		from, to := fact.SwitchPrefix(ident.Switch(i*together)), fact.SwitchPrefix(ident.Switch((i+1)*together))
		d, next := &all[i], ident.Switch(0)
		for change := range merkle.BorrowDiff(old.Tree(), f.view.Tree(), merkle.Range{From: from[:], To: to[:]}) {
			sw, part, _ := fact.Owner(change.Key)
			if key, is := fact.EntryKey(change.Key); is {
				d.Entries = append(d.Entries, EntryChange{Place{sw, string(key)}, recordOf(change.Old), recordOf(change.New)})
			} else if part == fact.PartPort && ports {
				if id, planned := f.notePort(change, &d.ports); planned {
					d.Links = append(d.Links, id)
				}
				d.Stated = append(d.Stated, sw)
			}
			if sw+1 != next && f.presenceOf(sw, f.nodes[sw].revoked) != f.nodes[sw].presence {
				d.moved = append(d.moved, sw)
			}
			next = sw + 1
		}
	})
	return all
}

// Advance moves a loaded fabric to any version that it Reaches. The cost follows the differences, unless the wiring differs.
func (f *Fabric) Advance(v *view.View, spread Spread) (news News) {
	if !v.Plan().SameWiring(f.plan) || v.Plan().NumSwitches() != len(f.nodes) {
		return f.reload(v, spread)
	}
	old := f.view
	f.view, f.plan = v, v.Plan()
	replanned := old.Plan().Hash() != f.plan.Hash()
	if replanned {
		f.seed, _ = v.Seed()
		f.renewals = v.Renewals()
		f.policies, f.spurs, f.ports.anyRevoked = new(sync.Map), new(sync.Map), anyRevoked(f.plan)
	}
	for _, d := range f.differences(old, spread, true) {
		news.Links, news.Stated = append(news.Links, d.Links...), append(news.Stated, d.Stated...)
		f.ports.add(d.ports)
		for _, change := range d.Entries {
			f.restate(change, &news)
		}
		for _, sw := range d.moved {
			f.attend(sw, false, &news)
		}
	}
	was, _ := old.Tree().Get(fact.RollCallKey())
	if is, _ := v.Tree().Get(fact.RollCallKey()); replanned || !bytes.Equal(was, is) {
		for sw := range ident.Switch(len(f.nodes)) {
			if f.attend(sw, replanned, &news); replanned && old.Plan().Switch(sw) != f.plan.Switch(sw) {
				news.doubtSwitch(f.plan, sw)
			}
		}
	}
	news.Links = slices.AppendSeq(news.Links, costs.Diff(old.Costs(), v.Costs()))
	for _, d := range slices.Concat(old.Plan().Drains(), f.plan.Drains()) {
		if changed := replanned || d.Holds(old.Time()) != d.Holds(v.Time()); changed && d.Port == "" {
			news.doubtSwitch(f.plan, d.Switch)
		} else if changed {
			news.doubtPort(f.plan, d.Switch, d.Port)
		}
	}
	slices.Sort(news.Links)
	news.Links = slices.Compact(news.Links)
	f.rejudge(news.Links)
	return news
}

func (f *Fabric) reload(v *view.View, spread Spread) News {
	old, news := *f, News{Reloaded: true, Enrolled: v.Plan().NumSwitches() > len(f.nodes)}
	*f = *New(v)
	f.cautious = old.cautious
	f.Load(spread, nil)
	for _, d := range f.differences(old.view, spread, false) {
		news.Entries = append(news.Entries, d.Entries...)
	}
	for sw := range ident.Switch(len(old.nodes)) {
		if old.Restored(sw) != f.Restored(sw) {
			f.doubtEntries(sw, &news)
		}
		for a := range segment.Adjacency(old.spans[sw].count) {
			was, _, had := old.Hop(sw, a+1)
			if is, _, has := f.Hop(sw, a+1); had && (!has || is != was) {
				news.Rewired = append(news.Rewired, sw)
			}
		}
	}
	return news
}

func (f *Fabric) doubtEntries(sw ident.Switch, news *News) {
	f.Entries(sw, 0, func(e segment.Entry, date int64) bool {
		news.Entries = append(news.Entries, EntryChange{Place{sw, e.Key}, Record{e.Value, date, true}, Record{e.Value, date, true}})
		return true
	})
}

func (n *News) doubtPort(p *plan.Plan, sw ident.Switch, port string) {
	if id, planned := p.LinkAt(sw, port); planned {
		n.Links = append(n.Links, id)
	}
}

func (n *News) doubtSwitch(p *plan.Plan, sw ident.Switch) {
	n.Switches, n.Links = append(n.Switches, sw), append(n.Links, p.LinksOf(sw)...)
}

// restate takes in the change of an entry.
func (f *Fabric) restate(change EntryChange, news *News) {
	for i, r := range [...]Record{change.Old, change.New} {
		if r.Has {
			f.note(change.Switch, itemOf(segment.Entry{Key: change.Key, Value: r.Value}), r.Date, i == 1)
		}
	}
	news.Entries = append(news.Entries, change)
	if kind := segment.KindOf(change.Key); kind == segment.KindCondition || kind == segment.KindMembers {
		news.doubtSwitch(f.plan, change.Switch)
	}
}

// attend takes in a change of a switch's presence.
func (f *Fabric) attend(sw ident.Switch, replanned bool, news *News) {
	n := &f.nodes[sw]
	is := f.presenceOf(sw, !replanned && n.revoked || replanned && f.plan.Switch(sw).Revoked)
	if is.restored != n.restored {
		f.doubtEntries(sw, news)
	}
	if is != n.presence {
		n.presence = is
		news.doubtSwitch(f.plan, sw)
	}
}

// rejudge works out again the states of some links, and then of their adjacencies.
func (f *Fabric) rejudge(links []uint32) {
	for _, id := range links {
		f.links[id].state = f.judge(id)
	}
	for _, id := range links {
		l := f.plan.Link(id)
		for i, sw := range [...]ident.Switch{l.A, l.B} {
			for _, a := range [...]segment.Adjacency{f.links[id].ends[i].Own, f.links[id].ends[i].Bundle} {
				if a != 0 {
					f.hops[f.hopAt(sw, a)].state = unread
					f.Hop(sw, a)
				}
			}
		}
	}
}
