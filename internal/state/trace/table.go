package trace

import (
	"cmp"
	"iter"
	"net/netip"
	"slices"
	"sort"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// mplsBits selects the part of a label that a plain MPLS rule looks at.
const mplsBits = 1<<20 - 1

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

func (e *entry) isRule() bool { return e.cookie&rule.CookieMask == rule.Cookie }

// actsAs reports whether a packet goes the same ways by either entry.
func (e *entry) actsAs(other *entry) bool {
	return e.isRule() == other.isRule() && e.isTunnels() == other.isTunnels() &&
		slices.EqualFunc(e.actions, other.actions, func(a, b *pb.Action) bool { return proto.Equal(a, b) })
}

func (e *entry) flow() *pb.Flow {
	match := &pb.Match{Prefix: evidence.PrefixBytes(e.prefix), InPort: e.inPort, Label: e.label, Other: e.other}
	return &pb.Flow{Table: e.table, Priority: e.priority, Match: match, Actions: e.actions, Cookie: e.cookie}
}

// Table is one switch's flows. Its zero value is empty.
type Table struct {
	entries []entry
	sorted  bool
	// trapped says that the switch is a bridge with an agent, and fenced that it has some of a fence.
	trapped, fenced bool
	fence           rule.Fence
	// router says that the switch is an IP router, and its entries are routes.
	router bool
	// protections is by port. Cut has the ports that are only supposed to have failed.
	protections map[string]*entry
	cut         map[string]bool
	// bars has the admissions too.
	bars map[rule.Attachment][]*entry
	// exempt has the services that take no bypass.
	exempt map[uint32]bool
	// sentries has the zero post if one takes every packet.
	sentries map[post]bool
	// filters says that the operator has a filter in the local table.
	filters bool
	// applianceIn is the port by which an appliance gives packets back.
	applianceIn    string
	appliancePorts map[string]bool
	traits         rule.Traits
	unread         []string
	// gateways has those of each port and family.
	gateways map[rule.PortTrait][]rule.PortTrait
	// continues has a stand-in for each table that sends its misses on to the next. MissesUnknown says that any may.
	continues     map[uint32]*entry
	missesUnknown bool
	// shapes lists the kinds of prefix in use, and tables the tables.
	shapes []shape
	tables []uint32
	// ruleTails has the part of each rule's label that travels as MPLS.
	ruleTails map[uint64]bool
	// outputs lets the many flows that only name a port share their details. Tables may share it.
	outputs map[string]*details
	// links has the link at each port, in a Snapshot.
	links map[string]link
}

// shape is a prefix's length in bits, and its address's. With no prefix they are -1 and 0.
type shape struct{ bits, of int }

// Add takes a well-formed flow.
func (t *Table) Add(f *pb.Flow) {
	if f.Cookie == rule.NoPortCookie || f.Cookie == rule.DoorCookie && f.Table >= rule.GuardTable || (f.Cookie == rule.FilterCookie || f.Cookie == rule.SentryCookie) && onlyDoes(f, rule.Placeholder) {
		return
	}
	if trait, isTrait := rule.ParseTrait(f); isTrait {
		t.addTrait(trait)
		return
	}
	m := f.GetMatch()
	prefix, _ := evidence.ParsePrefix(m.GetPrefix()) // The voters checked it.
	e := entry{key{f.Table, m.GetLabel(), prefix}, f.Priority, t.detailsOf(f)}
	if f.Cookie == rule.RouterCookie && proto.Equal(f, rule.Router()) {
		t.router = true
		return
	}
	if g, isGuard := rule.ParseGuard(f); isGuard {
		if g.From.Port != "" { // The others stop no packet that is for its service's prefix.
			put(&t.bars, g.From, append(t.bars[g.From], &entry{e.key, e.priority, e.details}))
		}
		return
	}
	if f.Cookie == rule.SentryCookie && onlyDoes(f, rule.StopTenants) {
		vlan, _ := rule.VLANOf(e.other)
		put(&t.sentries, post{prefix, vlan}, true)
		return
	}
	if service, exact := rule.ParseExemption(f); exact {
		put(&t.exempt, uint32(service), true)
		return
	}
	if f.Cookie == rule.MissCookie {
		if len(f.Actions) == 0 {
			t.missesUnknown = true
		} else {
			put(&t.continues, f.Table, &entry{e.key, e.priority, e.details})
		}
		return
	}
	if f.Table == rule.ProtectionTable && e.isTunnels() && e.inPort != "" {
		put(&t.protections, e.inPort, &entry{e.key, e.priority, e.details})
		return
	}
	if f.Cookie == rule.FenceCookie && m != nil {
		t.fence.Count(f, +1)
	}
	t.filters = t.filters || rule.Filters(f)
	if f.Cookie == rule.FilterCookie && e.other == rule.GivenBack {
		t.applianceIn = e.inPort
	}
	if f.Cookie == rule.FilterCookie && e.other == rule.NotPassed {
		put(&t.appliancePorts, e.inPort, true)
	}
	if s := (shape{prefix.Bits(), prefix.Addr().BitLen()}); !slices.Contains(t.shapes, s) {
		t.shapes = append(t.shapes, s)
	}
	if !slices.Contains(t.tables, f.Table) {
		t.tables = append(t.tables, f.Table)
	}
	if e.isRule() && e.label&mplsBits != 0 {
		put(&t.ruleTails, e.label&mplsBits, true)
	}
	t.trapped, t.fenced = t.trapped || f.Cookie == rule.TrapCookie, t.fenced || f.Cookie == rule.FenceCookie
	t.entries, t.sorted = append(t.entries, e), false
}

func onlyDoes(f *pb.Flow, action string) bool {
	return len(f.Actions) == 1 && f.Actions[0].GetOther() == action
}

func put[K comparable, V any](m *map[K]V, key K, value V) {
	if *m == nil {
		*m = map[K]V{}
	}
	(*m)[key] = value
}

func (t *Table) detailsOf(f *pb.Flow) *details {
	m, port := f.GetMatch(), ""
	if len(f.Actions) == 1 && m.GetInPort() == "" && m.GetOther() == "" && f.Cookie == 0 {
		port = f.Actions[0].GetOutput()
	}
	if shared := t.outputs[port]; shared != nil {
		return shared
	}
	d := &details{m.GetInPort(), m.GetOther(), f.Actions, f.Cookie}
	if port != "" && t.outputs != nil {
		t.outputs[port] = d
	}
	return d
}

func (t *Table) sort() {
	if !t.sorted {
		slices.SortStableFunc(t.entries, func(a, b entry) int { return a.compare(&b.key) })
		t.entries, t.sorted = slices.Clone(t.entries), true // The copy has no room to spare.
	}
}

// tableAfter returns the next table that has flows.
func (t *Table) tableAfter(table uint32) (next uint32, ok bool) {
	for _, other := range t.tables {
		if other > table && (!ok || other < next) {
			next, ok = other, true
		}
	}
	return next, ok
}

// from returns the entries from a key on.
func (t *Table) from(k key) []entry {
	t.sort()
	return t.entries[sort.Search(len(t.entries), func(i int) bool { return t.entries[i].compare(&k) >= 0 }):]
}

// matching returns the entries that may take a packet, by falling priority, and of equals the most
// specific first.
func (t *Table) matching(at *Step, p *Packet) (found []*entry) {
	table, inPort, label := at.table, at.Port, top(at.labels)
	ethType, dst := p.typeUnder(label), p.Dst
	noTenants := at.End == p.End && !p.Tag.Known
	look := func(label uint64, prefix netip.Prefix) {
		k := key{table, label, prefix}
		for rest := t.from(k); len(rest) > 0 && rest[0].key == k; rest = rest[1:] {
			if e := &rest[0]; (e.inPort == "" || e.inPort == inPort) && e.takesType(ethType) && !e.excludes(at) && (!noTenants || !e.tag().Known) {
				found = append(found, e)
			}
		}
	}
	if rule.Label(at.fenceLabel()).Service() != 0 && inPort != "" && !at.again {
		if look(rule.AnyLabel, netip.Prefix{}); slices.ContainsFunc(found, (*entry).isGate) {
			found = nil // The gate has the table look again, as if there were no fence.
		}
	}
	if label != 0 {
		look(label, netip.Prefix{})
	}
	if plain := label & mplsBits; plain != label && plain != 0 {
		look(plain, netip.Prefix{})
	}
	for _, s := range t.shapes {
		if s.of == 0 {
			look(0, netip.Prefix{})
		} else if label == 0 && s.of == dst.BitLen() {
			look(0, netip.PrefixFrom(dst, s.bits).Masked())
		}
	}
	slices.SortStableFunc(found, func(a, b *entry) int {
		return cmp.Or(cmp.Compare(b.priority, a.priority), cmp.Compare(b.prefix.Bits(), a.prefix.Bits()))
	})
	return found
}

// within yields the prefixes of the entries that lie inside p.
func (t *Table) within(p netip.Prefix) iter.Seq[netip.Prefix] {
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
