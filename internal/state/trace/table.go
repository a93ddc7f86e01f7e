package trace

import (
	"cmp"
	"iter"
	"net/netip"
	"slices"
	"sort"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// entry is a flow, in less memory than its message takes.
type entry struct {
	key
	priority uint32
	*details
}

// details is the part of an entry that many have alike.
type details struct {
	inPort, other string
	actions       []*pb.Action
	cookie        uint64
	// rule is that of a claim, if it has one.
	rule *segment.Rule
}

// detailsOf lets the many flows that only name a port share theirs.
func detailsOf(f *pb.Flow, conditions string, outputs map[string]*details) *details {
	inPort, port := f.GetMatch().GetInPort(), ""
	if len(f.Actions) == 1 && inPort == "" && conditions == "" && f.Cookie == 0 {
		port = f.Actions[0].GetOutput()
	}
	if shared := outputs[port]; shared != nil {
		return shared
	}
	d := &details{inPort: inPort, other: conditions, actions: f.Actions, cookie: f.Cookie}
	if port != "" {
		outputs[port] = d
	}
	return d
}

type key struct {
	table  uint32
	label  uint64
	prefix netip.Prefix
}

func (k *key) compare(other *key) int {
	if k.table != other.table || k.label != other.label {
		return cmp.Or(cmp.Compare(k.table, other.table), cmp.Compare(k.label, other.label))
	}
	if order := k.prefix.Addr().Compare(other.prefix.Addr()); order != 0 {
		return order
	}
	return cmp.Compare(k.prefix.Bits(), other.prefix.Bits())
}

// actsAs reports whether a packet goes the same ways by either entry.
func (e *entry) actsAs(other *entry) bool {
	return slices.EqualFunc(e.actions, other.actions, func(a, b *pb.Action) bool { return proto.Equal(a, b) })
}

func (e *entry) flow() *pb.Flow {
	match := &pb.Match{Prefix: evidence.PrefixBytes(e.prefix), InPort: e.inPort, Label: e.label, Other: e.other}
	return &pb.Flow{Table: e.table, Priority: e.priority, Match: match, Actions: e.actions, Cookie: e.cookie}
}

// table is the flows of all of one bridge's tables. Sort it before it is read.
type table struct {
	entries []entry
	// shapes lists the kinds of prefix in use, and tables the tables.
	shapes []shape
	tables []uint32
}

// shape is a prefix's length in bits, and its address's. With no prefix they are -1 and 0.
type shape struct{ bits, of int }

func (t *table) add(e entry) {
	if s := (shape{e.prefix.Bits(), e.prefix.Addr().BitLen()}); !slices.Contains(t.shapes, s) {
		t.shapes = append(t.shapes, s)
	}
	if !slices.Contains(t.tables, e.table) {
		t.tables = append(t.tables, e.table)
	}
	t.entries = append(t.entries, e)
}

func (t *table) sort() {
	slices.SortStableFunc(t.entries, func(a, b entry) int { return a.compare(&b.key) })
	t.entries = slices.Clone(t.entries) // The copy has no room to spare.
}

// tableAfter returns the next table that has flows.
func (t *table) tableAfter(table uint32) (next uint32, ok bool) {
	for _, other := range t.tables {
		if other > table && (!ok || other < next) {
			next, ok = other, true
		}
	}
	return next, ok
}

// from returns the entries from a key on.
func (t *table) from(k key) []entry {
	return t.entries[sort.Search(len(t.entries), func(i int) bool { return t.entries[i].compare(&k) >= 0 }):]
}

// matching returns the entries that may take a packet, by falling priority, and of equals the most specific first.
func (t *table) matching(at *Step, p *Packet) (found []*entry) {
	label, ethType := top(at.labels), p.typeIn(&at.carriage)
	look := func(label uint64, prefix netip.Prefix) {
		k := key{at.table, label, prefix}
		for rest := t.from(k); len(rest) > 0 && rest[0].key == k; rest = rest[1:] {
			if e := &rest[0]; (e.inPort == "" || e.inPort == at.Port) && at.mayMeet(e, ethType) {
				found = append(found, e)
			}
		}
	}
	if ethType == typeMPLS && label != 0 {
		look(label, netip.Prefix{})
	}
	for _, s := range t.shapes {
		if s.of == 0 {
			look(0, netip.Prefix{})
		} else if isIP(ethType) && s.of == p.Dst.BitLen() {
			look(0, netip.PrefixFrom(p.Dst, s.bits).Masked())
		}
	}
	slices.SortStableFunc(found, func(a, b *entry) int {
		return cmp.Or(cmp.Compare(b.priority, a.priority), cmp.Compare(b.prefix.Bits(), a.prefix.Bits()))
	})
	return found
}

// within yields the prefixes of the entries that lie inside p.
func (t *table) within(p netip.Prefix) iter.Seq[netip.Prefix] {
	return func(yield func(netip.Prefix) bool) {
		for _, table := range t.tables {
			for _, e := range t.from(key{table, 0, p}) {
				if e.table != table || e.label != 0 || !p.Contains(e.prefix.Addr()) {
					break
				}
				if !yield(e.prefix) {
					return
				}
			}
		}
	}
}
