package view

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"sort"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Applications' services take their numbers from a ring. From rules 4 on a removed service's number is free at once, since a packet's
// tag binds its service's ends. Under earlier rules a tombstone holds it, until the first switch has no rule that could give it to a
// packet and has acknowledged a later time. That stays for the blocks that were made under them.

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

// bury frees a service's number, or leaves its tombstone. It needs none if its first switch has never booted.
func (t *transaction) bury(s plan.Service) {
	if t.rules >= evidence.Rules4 || t.Position(s.From).Boot == 0 {
		t.set(fact.NumberKey(s.ID), mark, nil)
		return
	}
	due := uint64(t.now/microseconds) + dueEvery
	stone := fact.Tombstone{Number: s.ID, Due: due - (due+uint64(s.From))%dueEvery, Ingress: fact.AppendFlowKey(nil, s.From, labellingFlow(s))}
	t.set(fact.TombstoneKey(s.Owner, stone.Place()), nil, stone.Ingress)
	if t.hasRules3() {
		t.set(stone.KeyBySwitch(s.Owner), nil, mark)
	}
	key, awaited := fact.AwaitedKey(s.From), binary.BigEndian.AppendUint64(nil, stone.Due)
	if record := t.record(key); bytes.Compare(record, awaited) < 0 {
		t.set(key, record, awaited)
	}
}

// labellingCookie, with a service's number, is that of its labellingFlow.
const labellingCookie uint64 = 0xca12 << 48

// labellingFlow returns the priority and match of the flow by which an agent of rules 3 gives a service's packets its number.
func labellingFlow(s plan.Service) *pb.Flow {
	f := &pb.Flow{Priority: 60000 + uint32(s.Prefix.Bits()), Match: &pb.Match{Prefix: evidence.PrefixBytes(s.Prefix), InPort: s.In.Port}}
	if s.In.Port != "" {
		f.Priority, f.Match.Other = f.Priority+400, fmt.Sprintf("vlan_vid=0x%x%03x", min(s.In.VLAN, 1), s.In.VLAN)
	}
	return f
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
	if t.rules >= evidence.Rules4 {
		return true
	}
	sw, _, _ := fact.Owner(stone.Ingress)
	if revoked := t.plan.Switch(sw).Revoked; revoked || t.Restored(sw) || t.acknowledged(sw, t.now) < int64(stone.Due)*microseconds {
		return revoked
	}
	t.flush()
	flow := t.record(stone.Ingress)
	return flow == nil || must(fact.DecodeFlow(stone.Ingress, flow)).Cookie != labellingCookie|uint64(stone.Number)
}

// HadServices reports whether the operators or an application have, or ever had, a service.
func (v *View) HadServices() bool { return v.plan.HadServices() || v.tree.Has(fact.RingKey()) }
