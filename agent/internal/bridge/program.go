package bridge

import (
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/agent/internal/counters"
	"github.com/cairn-sdn/cairn/agent/internal/reconcile"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/internal/switches/pipeline"
)

// basePart names the flows that the whole switch needs. Those of some ports follow it, and then each entry's, under its key.
// They get room in that order.
const basePart = ""

func partOf(ports []string) string { return strings.Join(append([]string{basePart}, ports...), "\x00") }

// program keeps the wanted flows in step with the table and the ports, and compiles only what a change touches. It does no I/O.
type program struct {
	wanted  *reconcile.Wanted
	entries map[string]entry
	// sw is what the flows were compiled for. Of its table it has the members alone.
	sw pipeline.Switch
	// compiler has the claims and the ports of the last change that was more than a repair.
	compiler *pipeline.Compiler
	// parts has, by name, the ports of the parts that are no entry's.
	parts map[string][]string
	// refused has, by key, why a rule or a backup has no flows.
	refused map[string]error
	// needs counts the rules that have each.
	needs map[need]int
	// These say what each filter needs of Cairn.
	ingressNeeds, waypointNeeds pipeline.Needs
	// handed counts the rules that start or end at the hand-over.
	handed handed
	// fresh has the zones that are to be flushed before any flow is laid.
	fresh []uint16
	// counters is nil unless metrics are served.
	counters *counters.Collector
}

type entry struct {
	value string
	item  segment.Item
}

func newProgram(tickets pipeline.Tickets) *program {
	if tickets.Secret == 0 {
		tickets.Secret = rand.Uint64() //nolint:gosec // It comes from ChaCha8, which the system has seeded.
	}
	return &program{
		wanted: reconcile.NewWanted(), entries: map[string]entry{}, sw: pipeline.Switch{Tickets: tickets}, refused: map[string]error{}, needs: map[need]int{},
	}
}

// reach is how far a change goes beyond its own entries.
type reach struct {
	members bool
	// rules says that one has come or gone, or is more than repaired. Claims has those that have come or gone.
	rules  bool
	claims []segment.Claim
}

// update takes a change of the table, and the ports as they are. It reports whether the tickets have changed.
func (p *program) update(u update, ports pipeline.Switch) (reissued bool, err error) {
	var r reach
	for key := range u.Removed {
		p.put(key, entry{}, &r)
	}
	for key, value := range u.Set {
		item, _ := segment.Entry{Key: key, Value: value}.Item() // A malformed one permits nothing.
		p.put(key, entry{value, item}, &r)
	}
	was := p.sw
	p.sw.Links, p.sw.Ports, p.sw.Handover, p.sw.Waypoint = ports.Links, ports.Ports, ports.Handover, ports.Waypoint
	p.sw.Kernel, p.sw.TwoTags = ports.Kernel, ports.TwoTags
	if u.Adjacencies != nil {
		p.sw.Adjacencies = u.Adjacencies
	}
	replugged := p.compiler == nil || was.Kernel != p.sw.Kernel || was.TwoTags != p.sw.TwoTags || was.Waypoint != p.sw.Waypoint || !reflect.DeepEqual(was.Handover, p.sw.Handover) || !reflect.DeepEqual(was.Ports, p.sw.Ports)

	stale := slices.AppendSeq(slices.Collect(maps.Keys(u.Set)), maps.Keys(u.Removed))
	if replugged || r.members || r.rules || len(r.claims) > 0 {
		table := p.table()
		if reissued, err = p.renewCompiler(table); err != nil {
			p.compiler = nil
			return reissued, err
		}
		stale = p.appendAffected(stale, replugged, overlap(r.claims, &table))
	}
	if replugged || r.members || u.Adjacencies != nil || !reflect.DeepEqual(was.Links, p.sw.Links) || !maps.Equal(was.Mixed, p.sw.Mixed) {
		if err := p.compileBase(); err != nil {
			p.compiler = nil
			return reissued, err
		}
	}
	slices.Sort(stale)
	for _, key := range slices.Compact(stale) {
		p.compile(key)
	}
	return reissued, nil
}

func (p *program) compileBase() error {
	c, err := pipeline.NewCompiler(p.sw)
	if err != nil {
		return err
	}
	base, flows := c.Base(), map[string][]openflow.Flow{}
	for name := range p.parts {
		flows[name] = nil
	}
	p.wanted.Meters, p.wanted.Groups, p.parts = base.Meters, base.Groups, map[string][]string{}
	for _, part := range c.Parts() {
		name := partOf(part.Ports)
		flows[name], p.parts[name] = append(flows[name], part.Flows...), part.Ports
	}
	for name, all := range flows {
		p.wanted.Set(name, all)
	}
	return nil
}

// put replaces an entry, or removes it if the new one is zero.
func (p *program) put(key string, e entry, r *reach) {
	old := p.entries[key]
	if p.entries[key] = e; e.item == nil {
		delete(p.entries, key)
	}
	was, wasRule := old.item.(segment.Rule)
	is, isRule := e.item.(segment.Rule)
	p.count(&was, -1)
	p.count(&is, +1)
	r.rules = r.rules || wasRule != isRule || was.Service != is.Service || was.Payload != is.Payload ||
		!reflect.DeepEqual(was.Screen, is.Screen) || !reflect.DeepEqual(was.Filter, is.Filter) || !reflect.DeepEqual(was.Deliver, is.Deliver)
	r.members = r.members || segment.KindOf(key) == segment.KindMembers
	if (old.item == nil) == (e.item == nil) {
		return
	}
	for _, item := range []segment.Item{old.item, e.item} {
		switch item := item.(type) {
		case segment.Claim:
			r.claims = append(r.claims, item)
		case segment.Rule:
			if item.Ingress != nil {
				r.claims = append(r.claims, pipeline.IDOf(&item).Claim)
			}
		}
	}
}

func (p *program) count(r *segment.Rule, delta int) {
	p.handed.count(r, delta)
	for _, n := range needsOf(r) {
		if p.needs[n] += delta; p.needs[n] == 0 {
			delete(p.needs, n)
		}
	}
}

// table leaves out the backups, on which no other flow depends.
func (p *program) table() (t segment.Table) {
	for _, key := range slices.Sorted(maps.Keys(p.entries)) {
		switch item := p.entries[key].item.(type) {
		case segment.Rule:
			t.Rules = append(t.Rules, item)
		case segment.Members:
			t.Members = append(t.Members, item)
		case segment.Claim:
			t.Nested = append(t.Nested, item)
		}
	}
	return t
}

func (p *program) renewCompiler(table segment.Table) (reissued bool, err error) {
	tickets, fresh := p.sw.Tickets.For(table.Rules)
	reissued = !maps.Equal(tickets.Held, p.sw.Tickets.Held) || !maps.Equal(tickets.Latest, p.sw.Tickets.Latest)
	p.sw.Tickets, p.sw.Table.Members, p.fresh = tickets, table.Members, append(p.fresh, fresh...)
	p.sw.Mixed = pipeline.MixedPorts(table.Rules, p.sw.Ports)
	whole := p.sw
	whole.Table = table
	if p.compiler, err = pipeline.NewCompiler(whole); err == nil {
		p.ingressNeeds, p.waypointNeeds = p.compiler.Needs()
	}
	return reissued, err
}

// overlap reports whether some claims may bear on the flows of a table's others. For many it does not look.
func overlap(claims []segment.Claim, t *segment.Table) bool {
	const many = 64
	return len(claims) > many || slices.ContainsFunc(claims, func(c segment.Claim) bool {
		meets := func(o segment.Claim) bool { return c.Covers(o) || o.Covers(c) }
		return slices.ContainsFunc(claims, meets) || slices.ContainsFunc(t.Nested, meets) ||
			slices.ContainsFunc(t.Rules, func(r segment.Rule) bool { return r.Ingress != nil && meets(pipeline.IDOf(&r).Claim) })
	})
}

// appendAffected adds the keys of the entries that a new compiler may treat differently. One that was refused may now get a ticket.
func (p *program) appendAffected(keys []string, all, ingresses bool) []string {
	for key := range p.entries {
		if all || p.refused[key] != nil || ingresses && segment.KindOf(key) == segment.KindIngress {
			keys = append(keys, key)
		}
	}
	return keys
}

func (p *program) compile(key string) {
	var flows []openflow.Flow
	var policer openflow.Meter
	var err error
	switch item := p.entries[key].item.(type) {
	case segment.Rule:
		if flows, err = p.compiler.RuleFlows(&item); err == nil {
			policer, _ = p.compiler.Policer(&item)
		}
	case segment.Backup:
		flows, err = p.compiler.BackupFlows(&item)
	}
	if delete(p.refused, key); err != nil {
		p.refused[key], flows = err, nil
	}
	p.wanted.Set(key, flows)
	p.wanted.Police(key, policer)
	p.counters.Note(key, p.entries[key].item, flows, policer)
}

// state returns its part of what a next run needs.
func (p *program) state() state {
	s := state{Update: update{Set: make(map[string]string, len(p.entries)), Adjacencies: p.sw.Adjacencies}, Tickets: &p.sw.Tickets}
	for key, e := range p.entries {
		s.Update.Set[key] = e.value
	}
	return s
}
