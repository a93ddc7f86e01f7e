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
	// Switches have other conditions, or have fallen silent or come back.
	Switches []ident.Switch
	Entries  []EntryChange
	Ports    []merkle.Change
	// Reloaded says that the links have other ids, and that any link or switch may have changed. Links and Switches are then empty.
	// Rewired has the switches at which a number leads elsewhere, or no longer anywhere.
	Reloaded bool
	Rewired  []ident.Switch
}

// EntryChange is a place whose entry may have changed. A value is nil if there was, or is, none that is known.
type EntryChange struct {
	Place
	Old, New []byte
}

// Reaches reports whether Advance can move to a version: it has the same seed, and all the switches.
func (f *Fabric) Reaches(v *view.View) bool {
	seed, _ := v.Seed()
	return v.Plan().NumSwitches() >= len(f.nodes) && seed == f.seed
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
		f.policies, f.spurs = new(sync.Map), new(sync.Map)
	}
	first, last := fact.SwitchPrefix(0), ident.Switch(0)
	for change := range merkle.Diff(old.Tree(), v.Tree(), merkle.Range{From: first[:]}) {
		sw, part, _ := fact.Owner(change.Key)
		if key, is := fact.EntryKey(change.Key); is {
			f.restate(Place{sw, string(key)}, change, &news)
		} else if part == fact.PartPort {
			news.Ports = append(news.Ports, change)
			news.doubtPort(f.plan, sw, string(change.Key[len(first)+1:]))
		}
		if sw+1 != last {
			last = sw + 1
			f.attend(sw, old, &news)
		}
	}
	was, _ := old.Tree().Get(fact.RollCallKey())
	if is, _ := v.Tree().Get(fact.RollCallKey()); replanned || !bytes.Equal(was, is) {
		for sw := range ident.Switch(len(f.nodes)) {
			if f.attend(sw, old, &news); replanned && old.Plan().Switch(sw) != f.plan.Switch(sw) {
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
	old, news, first := *f, News{Reloaded: true}, fact.SwitchPrefix(0)
	*f = *New(v)
	f.cautious = old.cautious
	f.Load(spread)
	for change := range merkle.Diff(old.view.Tree(), v.Tree(), merkle.Range{From: first[:]}) {
		sw, part, _ := fact.Owner(change.Key)
		if key, is := fact.EntryKey(change.Key); is {
			values, _ := valuesOf(change)
			news.Entries = append(news.Entries, EntryChange{Place{sw, string(key)}, values[0], values[1]})
		} else if part == fact.PartPort {
			news.Ports = append(news.Ports, change)
		}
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

// valuesOf returns an entry's before and after a change, and the date of the second.
func valuesOf(change merkle.Change) (values [2][]byte, date int64) {
	for i, record := range [...][]byte{change.Old, change.New} {
		if record != nil {
			values[i], date, _ = fact.DecodeEntry(record) // The view wrote it.
		}
	}
	return values, date
}

func (f *Fabric) doubtEntries(sw ident.Switch, news *News) {
	f.Entries(sw, 0, func(e segment.Entry, _ int64) bool {
		value := append([]byte{}, e.Value...)
		news.Entries = append(news.Entries, EntryChange{Place{sw, e.Key}, value, value})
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
func (f *Fabric) restate(at Place, change merkle.Change, news *News) {
	values, date := valuesOf(change)
	for i, value := range values {
		if value != nil {
			f.note(at.Switch, segment.Entry{Key: at.Key, Value: string(value)}, date, i == 1)
		}
	}
	news.Entries = append(news.Entries, EntryChange{at, values[0], values[1]})
	if kind := segment.KindOf(at.Key); kind == segment.KindCondition || kind == segment.KindMembers {
		news.doubtSwitch(f.plan, at.Switch)
	}
}

// attend takes in a change of a switch's presence, or that its key is contested.
func (f *Fabric) attend(sw ident.Switch, old *view.View, news *News) {
	n, is := f.nodes[sw], f.presenceOf(sw)
	if is.restored != n.restored {
		f.doubtEntries(sw, news)
	}
	if is != n.presence || old.IsContested(sw) != f.view.IsContested(sw) {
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
