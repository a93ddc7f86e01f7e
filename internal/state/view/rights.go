package view

import (
	"encoding/binary"
	"iter"
	"maps"
	"net/netip"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// A switch that boots loses its rules, and a service with other ends gets another number. Neither may cost a service its room,
// so from rules 5 on the view keeps a fact.Right. Which ingress entries segment.Entry.Item decodes is thus a part of those rules.

// Right returns that of the service with a number, if the view has one.
func (s *state) Right(number uint32) (fact.Right, bool) {
	record, has := s.tree.Get(fact.RightKey(number))
	if !has {
		return fact.Right{}, false
	}
	return must(fact.DecodeRight(record)), true
}

// RightChanges yields the number of each Right that differs in another version's tree.
func (v *View) RightChanges(since merkle.Tree) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for change := range merkle.Diff(since, v.tree, merkle.Prefix(fact.RightsPrefix())) {
			if !yield(binary.BigEndian.Uint32(change.Key[len(fact.RightsPrefix()):])) {
				return
			}
		}
	}
}

// keepRight follows a change of a service. Either may be the zero Service.
func (t *transaction) keepRight(was, is plan.Service) {
	had, has := was.ID != 0 && was.Bandwidth != 0, is.ID != 0 && is.Bandwidth != 0
	if t.rules < evidence.Rules5 || had == has && (!has || was.ID == is.ID && was.From == is.From) {
		return
	}
	t.flush()
	right, known := t.Right(was.ID)
	if known {
		t.set(fact.RightKey(was.ID), right.Record(), nil)
	}
	if !has {
		return
	}
	if right.First != is.From { // Hops mean nothing at another switch.
		right.First, right.Path, right.Former, right.Overbooks = is.From, "", "", false
	}
	if !known {
		right.Rank = t.plan.Head().Rank(is.ID, fact.DecodeRing(t.record(fact.RingKey())).Passed)
	}
	t.set(fact.RightKey(is.ID), nil, right.Record())
}

// setRightAside is keepRight for a write's removal. Services that exchange their traffic need one of them removed and put again, which must not cost it its room.
func (t *transaction) setRightAside(was plan.Service) {
	if was.ID == 0 || was.Bandwidth == 0 || t.rules < evidence.Rules5 {
		return
	}
	t.flush()
	if right, known := t.Right(was.ID); known {
		if t.setAside == nil {
			t.setAside = map[string]bequest{}
		}
		t.setAside[was.Name] = bequest{right, trafficOf(was)}
	}
	t.keepRight(was, plan.Service{})
}

// returnRight follows keepRight for a put.
func (t *transaction) returnRight(is plan.Service) {
	right, aside := t.setAside[is.Name]
	if delete(t.setAside, is.Name); aside && is.Bandwidth != 0 {
		right.First = is.From
		t.set(fact.RightKey(is.ID), t.record(fact.RightKey(is.ID)), right.Record())
	}
}

// bequest is the right of a service that has been removed, and the traffic that it took.
type bequest struct {
	fact.Right
	traffic traffic
}

type traffic struct {
	from   ident.Switch
	in     plan.Attachment
	prefix netip.Prefix
}

func trafficOf(s plan.Service) traffic { return traffic{s.From, s.In, s.Prefix} }

// bequeath ends a write or a change, given the services that it has put. One that takes the traffic of a removed service is that under a new name.
func (t *transaction) bequeath(put iter.Seq[plan.Service]) {
	if len(t.setAside) == 0 {
		return
	}
	left := map[traffic]fact.Right{}
	for _, b := range t.setAside {
		if other, has := left[b.traffic]; !has || b.Rank < other.Rank {
			left[b.traffic] = b.Right
		}
	}
	for s := range put {
		own, known := t.Right(s.ID)
		if right, has := left[trafficOf(s)]; has && known && own.Granted == 0 {
			t.set(fact.RightKey(s.ID), own.Record(), right.Record())
		}
	}
}

// keepPlannedRights follows the changes of the operators' services since an earlier plan.
func (ed *Editor) keepPlannedRights(old *plan.Plan) {
	if old == ed.plan || ed.rules < evidence.Rules5 {
		return
	}
	t, put := transaction{Editor: ed}, []plan.Service(nil)
	for key := range plan.Diff(old, ed.plan) {
		name, isService := plan.ServiceOfKey(key)
		if !isService {
			continue
		}
		was, _ := old.Service(name)
		if is, stays := ed.plan.Service(name); stays {
			t.keepRight(was, is)
			put = append(put, is)
		} else {
			t.setRightAside(was)
		}
	}
	t.bequeath(slices.Values(put))
}

// enterRules5 gives each service with a bandwidth its right, as far as the ingress rules in the view show it.
func (ed *Editor) enterRules5() {
	var sold []plan.Service
	for s := range ed.Services() {
		if s.Bandwidth != 0 {
			sold = append(sold, s)
		}
	}
	firsts := map[ident.Switch]bool{}
	for _, s := range sold {
		(&transaction{Editor: ed}).keepRight(plan.Service{}, s)
		firsts[s.From] = true
	}
	for _, sw := range slices.Sorted(maps.Keys(firsts)) {
		var rules []ingress
		for key, record := range ed.tree.Scan(merkle.Prefix(fact.AppendEntryKey(nil, sw, []byte{byte(segment.KindIngress)}))) {
			own, _ := fact.EntryKey(key)
			value, date, _ := fact.DecodeEntry(record) // The view wrote it.
			rules = appendIngress(rules, own, value, date)
		}
		ed.noteIngresses(sw, rules)
	}
}

// ingress is what a reported ingress rule says of its service's right. One with no rate says that the service was refused.
type ingress struct {
	number    uint32
	path      fact.Path
	rate      uint64
	overbooks bool
	time      int64
}

// appendIngress adds an entry, if it says anything of a right.
func appendIngress(rules []ingress, key, value []byte, time int64) []ingress {
	if segment.Kind(key[0]) != segment.KindIngress {
		return rules
	}
	item, _ := segment.Entry{Key: string(key), Value: string(value)}.Item()
	switch r, sound := item.(segment.Rule); {
	case sound && r.Parked() && r.Refused.Rate != 0:
		return append(rules, ingress{number: r.Service})
	case sound && !r.Parked() && r.Rate != 0:
		return append(rules, ingress{r.Service, fact.PathOf(&r), r.Rate, r.Overbooks(), time})
	}
	return rules
}

// after returns a right as the rule leaves it.
func (r ingress) after(right fact.Right) fact.Right {
	if r.rate == 0 {
		return fact.Right{First: right.First, Rank: right.Rank}
	}
	if r.rate > right.Granted {
		right.Admitted = r.time
	}
	if r.overbooks && !right.Overbooks || !r.overbooks && r.path != right.Path {
		right.Moved = r.time
	}
	if r.path != right.Path {
		right.Path, right.Former = r.path, right.Path
	}
	right.Granted, right.Overbooks = r.rate, r.overbooks
	return right
}

// noteIngresses takes in some rules of a switch, in order. No switch has a say in another's services.
func (ed *Editor) noteIngresses(sw ident.Switch, rules []ingress) {
	for _, r := range rules {
		was, known := ed.Right(r.number)
		if !known || was.First != sw {
			continue
		}
		if is := r.after(was); is != was {
			ed.store(fact.RightKey(r.number), is.Record())
		}
	}
}
