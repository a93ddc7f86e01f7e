package provision

import (
	"fmt"
	"slices"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// traffic is an end of a service, or the claim of one.
type traffic struct {
	circuit plan.Circuit
	claim   string
}

// holdings says what the saved services hold. It numbers the switches as it meets them, and so needs no plan.
type holdings struct {
	switches map[string]ident.Switch
	holders  map[traffic][]string
	partners map[string]string
}

// holdingsOf leaves out the services that a batch does not touch.
func holdingsOf(saved []*client.ServiceStatus, b Batch) holdings {
	h, places := holdings{map[string]ident.Switch{}, map[traffic][]string{}, map[string]string{}}, b.places()
	for _, s := range saved {
		if _, touched := places[s.Name]; touched {
			held, _ := h.trafficOf(specOf(s))
			for _, t := range held {
				h.holders[t] = append(h.holders[t], s.Name)
			}
			h.partners[s.Name] = s.Constraints.GetDiverseFrom()
		}
	}
	return h
}

// trafficOf returns what a service holds, and what no other may hold beside it.
func (h holdings) trafficOf(spec *client.ServiceSpec) (held, needed []traffic) {
	s, _ := plan.Numbering(func(name string) (ident.Switch, bool) { // The controllers refuse a bad one, in any order.
		if _, met := h.switches[name]; !met {
			h.switches[name] = ident.Switch(len(h.switches))
		}
		return h.switches[name], true
	}).ParseService(plan.SpecRow(spec))
	if !s.Line {
		claim := traffic{claim: string(s.Claim())}
		held, needed = append(held, claim), append(needed, claim)
	}
	for _, c := range s.Circuits() {
		held = append(held, traffic{circuit: c}, traffic{circuit: c.Any()})
		for _, rival := range c.Rivals() {
			needed = append(needed, traffic{circuit: rival})
		}
	}
	return held, needed
}

// blockers returns the other services that hold what an item needs.
func (h holdings) blockers(item Item) (names []string) {
	if item.Put == nil {
		return nil
	}
	_, needed := h.trafficOf(item.Put)
	for _, t := range needed {
		names = append(names, h.holders[t]...)
	}
	return slices.DeleteFunc(names, func(name string) bool { return name == item.name() })
}

// step is an item in its place. It must share a write with all from the place tied on, and should with all from near on.
type step struct {
	Item
	tied, near int
}

// ordering has each put follow the steps that free its traffic. Services that are or become a diverse pair form a group, which takes its place as one.
type ordering struct {
	holdings
	batch  Batch
	places map[string]int
	// exchanges lets it remove a service and put it again, where several exchange their traffic.
	exchanges bool
	// groups has each item's, by place, unless it is in no pair.
	groups      []*group
	begun, done []bool
	// removed has the step that removed a service.
	removed map[string]int
	steps   []step
}

type group struct {
	members []int
	// first is its first step, or -1.
	first int
}

func (b Batch) ordered(h holdings, exchanges bool) []step {
	o := ordering{holdings: h, batch: b, places: b.places(), exchanges: exchanges, begun: make([]bool, len(b)), done: make([]bool, len(b)), removed: map[string]int{}}
	o.findGroups()
	for i := range b {
		o.visit(i)
	}
	return o.steps
}

func (o *ordering) findGroups() {
	o.groups = make([]*group, len(o.batch))
	groupOf := func(i int) *group {
		if o.groups[i] == nil {
			o.groups[i] = &group{members: []int{i}, first: -1}
		}
		return o.groups[i]
	}
	for i, item := range o.batch {
		for _, partner := range []string{item.Put.GetConstraints().GetDiverseFrom(), o.partners[item.name()]} {
			if partner == "" {
				continue
			}
			own := groupOf(i)
			if j, listed := o.places[partner]; listed && groupOf(j) != own {
				other := groupOf(j)
				if len(other.members) > len(own.members) {
					own, other = other, own
				}
				own.members = append(own.members, other.members...)
				for _, k := range other.members {
					o.groups[k] = own
				}
			}
		}
	}
}

func (o *ordering) visit(i int) {
	if o.begun[i] {
		return
	}
	members := []int{i}
	if g := o.groups[i]; g != nil {
		members = slices.Sorted(slices.Values(g.members))
	}
	blockers := make([][]string, len(members))
	for k, m := range members {
		o.begun[m], blockers[k] = true, o.blockers(o.batch[m])
	}
	for _, name := range slices.Concat(blockers...) {
		o.visit(o.places[name])
	}
	for k, m := range members {
		for _, name := range blockers[k] { // One that has yet to give way is of this group, or waits for it.
			if _, gone := o.removed[name]; !gone && !o.done[o.places[name]] && o.exchanges {
				o.add(removal(name), nil)
			}
		}
		if !o.done[m] {
			o.add(o.batch[m], blockers[k])
		}
	}
}

// add keeps an item near the removals that make way for it, so that no failure between two writes leaves traffic with no service.
func (o *ordering) add(item Item, blockers []string) {
	i, here := o.places[item.name()], len(o.steps)
	s := step{item, here, here}
	if g := o.groups[i]; g != nil {
		if g.first < 0 {
			g.first = here
		}
		s.tied, s.near = g.first, g.first
	}
	for _, name := range append(blockers, item.name()) {
		if at, gone := o.removed[name]; gone {
			s.near = min(s.near, at)
		}
	}
	if at, gone := o.removed[item.name()]; gone { // Between two writes it would be gone, and would lose its room.
		s.tied = min(s.tied, at)
	}
	if item.Put == nil {
		o.removed[item.name()] = here
	}
	o.steps, o.done[i] = append(o.steps, s), item.Put != nil || o.batch[i].Put == nil
}

// cut makes writes of steps, and keeps their order.
func cut(steps []step) (parts []part, _ error) {
	// A cut before a place parts no steps that are tied, or near, if that place has itself here.
	tied, near, items := make([]int, len(steps)+1), make([]int, len(steps)+1), make(Batch, len(steps))
	tied[len(steps)], near[len(steps)] = len(steps), len(steps)
	for i, s := range slices.Backward(steps) {
		tied[i], near[i], items[i] = min(s.tied, tied[i+1]), min(s.near, near[i+1]), s.Item
	}
	for start := 0; start < len(items); {
		last := func(reach []int) int {
			end := start + items[start:].room()
			for end > start && reach[end] < end {
				end--
			}
			return end
		}
		end := last(near)
		if end == start {
			end = last(tied)
		}
		if end == start {
			return nil, items[start].blame(fmt.Errorf("to keep a pair together, or each service through an exchange of traffic, needs more changes at once than the %d of one write; make them in several steps. Nothing was sent", items[start:].room()))
		}
		parts, start = append(parts, part{Batch: items[start:end:end]}), end
	}
	return parts, nil
}

// room returns how many of the first items fit in one write. One that is too large by itself is left for the client to refuse.
func (b Batch) room() int {
	const framing = 4 // bytes round an operation
	size := 0
	for i, item := range b {
		if size += item.SizeVT() + framing; i == client.MaxOperations || size > client.MaxWriteSize && i > 0 {
			return i
		}
	}
	return len(b)
}

func (b Batch) places() map[string]int {
	places := make(map[string]int, len(b))
	for i, item := range b {
		places[item.name()] = i
	}
	return places
}
