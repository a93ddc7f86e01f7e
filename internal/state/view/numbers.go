package view

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"
	"sort"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/rule"
)

// Applications' services take their numbers from a ring. A first switch that is out of reach goes on giving its packets a
// removed service's number, and would send them into the next service to have it. So a tombstone holds that number until the switch
// has no such rule, and has acknowledged a later time, after which no late decision can give it one.

const (
	microseconds = 1_000_000
	// dueEvery is in seconds. One acknowledgement serves all that was removed at a switch within that time.
	dueEvery = 32
	// sweptPerOperation is more than the one tombstone that an operation can leave.
	sweptPerOperation = 2
	// An application may have as many tombstones as services, and those of so many seconds at its rate.
	tombstoneSeconds = 4 * dueEvery
)

// mark is the record of a key that says all there is to say.
var mark = []byte{1}

func (t *transaction) takeNumber(first ident.Switch) (uint32, plan.Refusal) {
	if q := t.grant.Quota; t.count(fact.TombstonesPrefix(t.grant.ID)) >= q.Services+tombstoneSeconds*q.Rate && !t.makeRoomAt(first) {
		return 0, plan.TooManyRemoved
	}
	record, holders := t.record(fact.RingKey()), t.count(fact.NumbersPrefix())
	if holders == plan.RingSize {
		return 0, plan.NoNumberLeft
	}
	ring := fact.DecodeRing(record)
	number := t.plan.Head().RingNumber(ring.Passed)
	for ; t.tree.Has(fact.NumberKey(number)); number = t.plan.Head().RingNumber(ring.Passed) {
		ring.Passed += uint64(t.heldFrom(number))
	}
	t.set(fact.RingKey(), record, fact.Ring{Passed: ring.Passed + 1, Peak: max(ring.Peak, holders+1)}.Record())
	t.set(fact.NumberKey(number), nil, mark)
	return number, 0
}

// makeRoomAt reports whether an application that has too many tombstones may still start a service at a switch. It may if
// fewer lie there than it may have services there, or if the oldest of them can go. So neither a dead switch nor
// a narrower grant stops it elsewhere, and the numbers that a stolen key can hold stay bounded.
func (t *transaction) makeRoomAt(sw ident.Switch) bool {
	g, here := t.grant, fact.TombstonesAt(t.grant.ID, sw)
	if t.count(here) < min(g.Quota.PerSwitch, g.Quota.Services) {
		return t.hasRules3()
	}
	key, _ := t.tree.Seek(here)
	oldest, _ := t.tombstoneFrom(binary.BigEndian.Uint64(key[len(here):]))
	return t.freeIfSpent(oldest)
}

// heldFrom returns how many numbers in a row are held, from one on.
func (s *state) heldFrom(number uint32) int {
	return sort.Search(plan.RingSize, func(n int) bool {
		return s.tree.Count(merkle.Range{From: fact.NumberKey(number), To: fact.NumberKey(number + uint32(n) + 1)}) <= n
	})
}

// bury leaves the tombstone of a service. It needs none if its first switch has never booted.
func (t *transaction) bury(s plan.Service) {
	if t.Position(s.From).Boot == 0 {
		t.set(fact.NumberKey(s.ID), mark, nil)
		return
	}
	ingress := rule.Rule{Match: rule.Match{Prefix: s.Prefix, From: rule.Attachment(s.In)}}.Flow()
	due := uint64(t.now/microseconds) + dueEvery
	stone := fact.Tombstone{Number: s.ID, Due: due - (due+uint64(s.From))%dueEvery, Ingress: fact.AppendFlowKey(nil, s.From, ingress)}
	t.set(fact.TombstoneKey(s.Owner, stone.Place()), nil, stone.Ingress)
	if t.hasRules3() {
		t.set(stone.KeyBySwitch(s.Owner), nil, mark)
	}
	key, awaited := fact.AwaitedKey(s.From), binary.BigEndian.AppendUint64(nil, stone.Due)
	if record := t.record(key); bytes.Compare(record, awaited) < 0 {
		t.set(key, record, awaited)
	}
}

// sweep looks at up to so many of the application's tombstones, in turn, and frees the numbers that it can.
// It stands even if the write is refused.
func (t *transaction) sweep(count int) {
	for range count {
		stone, found := t.tombstoneFrom(t.writer.Swept)
		if !found || int64(stone.Due)*microseconds > t.now {
			t.writer.Swept = 0
			return
		}
		t.writer.Swept = stone.Place() + 1
		t.freeIfSpent(stone)
		t.undo = t.undo[:0]
	}
}

func (t *transaction) freeIfSpent(stone fact.Tombstone) bool {
	if stone.Ingress = bytes.Clone(stone.Ingress); !t.isSpent(stone) {
		return false
	}
	t.set(fact.TombstoneKey(t.grant.ID, stone.Place()), stone.Ingress, nil)
	t.set(fact.NumberKey(stone.Number), mark, nil)
	if t.hasRules3() {
		t.set(stone.KeyBySwitch(t.grant.ID), mark, nil)
	}
	return true
}

func (t *transaction) tombstoneFrom(place uint64) (fact.Tombstone, bool) {
	if key, value := t.tree.Seek(fact.TombstoneKey(t.grant.ID, place)); bytes.HasPrefix(key, fact.TombstonesPrefix(t.grant.ID)) {
		return fact.DecodeTombstone(key, value), true
	}
	return fact.Tombstone{}, false
}

// isSpent reports whether a tombstone's number may be given out again. No neighbour takes labels from a revoked switch.
func (t *transaction) isSpent(stone fact.Tombstone) bool {
	sw, _, _ := fact.Owner(stone.Ingress)
	if revoked := t.plan.Switch(sw).Revoked; revoked || t.Restored(sw) || t.acknowledged(sw, t.now) < int64(stone.Due)*microseconds {
		return revoked
	}
	t.flush()
	flow := t.record(stone.Ingress)
	return flow == nil || must(fact.DecodeFlow(stone.Ingress, flow)).Cookie != rule.Cookie|uint64(stone.Number)
}

// Owned reports whether a removed service, which began at a switch, is known to have been an owner's. The operators are 0.
func (v *View) Owned(owner ident.Application, number uint32, first ident.Switch) bool {
	if owner == 0 {
		return !v.plan.InRing(number)
	}
	here := fact.TombstonesAt(owner, first)
	at := func(stone fact.Tombstone) []byte {
		return binary.BigEndian.AppendUint64(slices.Clip(here), stone.Place())
	}
	for key, _ := v.tree.Seek(here); bytes.HasPrefix(key, here); {
		due := fact.DecodeTombstone(key, nil).Due
		if v.tree.Has(at(fact.Tombstone{Number: number, Due: due})) {
			return true
		}
		key, _ = v.tree.Seek(at(fact.Tombstone{Due: due + 1}))
	}
	return false
}

// Awaited yields those of the switches from one number up to another whose tombstones wait for them to acknowledge a time, and that time.
func (v *View) Awaited(from, to ident.Switch) iter.Seq2[ident.Switch, int64] {
	return func(yield func(ident.Switch, int64) bool) {
		for key, value := range v.tree.Scan(merkle.Range{From: fact.AwaitedKey(from), To: fact.AwaitedKey(to)}) {
			sw, due := ident.Switch(binary.BigEndian.Uint32(key[1:])), int64(binary.BigEndian.Uint64(value))*microseconds
			if due > v.time { // There may be older ones.
				due -= dueEvery * microseconds
			}
			if due <= v.time && due > v.Acknowledged(sw) && !yield(sw, due) {
				return
			}
		}
	}
}

// ServicesEver bounds the services that the switches can have rules of: all that the plan has had, and the most
// numbers that applications have held at once.
func (v *View) ServicesEver() int {
	return v.plan.ServicesEver() + fact.DecodeRing(v.record(fact.RingKey())).Peak
}

// HadServices reports whether the operators or an application have, or ever had, a service.
func (v *View) HadServices() bool { return v.plan.HadServices() || v.tree.Has(fact.RingKey()) }
