package delivery

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/proto/pb"
)

const never time.Duration = math.MinInt64

// station is what a switch has reported.
type station struct {
	adjacencies []adjacency
	// entries has its rules, backups and nested claims, by their keys.
	entries map[string]*entry
	// lengths has, in order, the prefix length of each claim that it has ever had. Those who look for a wider claim watch for a new one.
	lengths    []int
	newLengths watchers

	forwards bool
	faults   []condition
	// barred has the links that an entry leaves no member. It sends nothing over them, and lets nothing in.
	barred []int
	// stopped is when a loss of power ended its forwarding, unless it has reported on that since.
	stopped time.Duration
	// unreadable says that a malformed entry of its has been told of.
	unreadable bool
}

type condition struct {
	kind uint64
	port string
}

func (st *station) has(kind uint64, port string) bool {
	return slices.Contains(st.faults, condition{kind, port})
}

func (st *station) isBlocked(port string) bool {
	return st.has(portMissing, port) || st.has(portDark, port)
}

func (st *station) isShut(port string) bool { return st.has(gateShut, port) || st.has(noRoom, port) }

func (st *station) cannotFilter() bool {
	return slices.ContainsFunc(st.faults, func(c condition) bool { return c.kind == applianceCutOff || c.kind == filterLost })
}

// entry is a key that has an action, or that a packet has looked for.
type entry struct {
	*action
	// wiped is when a loss of power emptied it, unless it has been written since.
	wiped    time.Duration
	watchers watchers
}

func (st *station) entry(key []byte) *entry {
	e := st.entries[string(key)]
	if e == nil {
		if e = (&entry{wiped: never}); st.entries == nil {
			st.entries = map[string]*entry{}
		}
		st.entries[string(key)] = e
	}
	return e
}

func (r *replay) lookUp(p *probe, sw int, key []byte) *entry {
	e := r.stations[sw].entry(key)
	r.watch(&e.watchers, p)
	return e
}

// wipe empties a switch's table.
func (r *replay) wipe(sw int) {
	st := &r.stations[sw]
	for _, e := range st.entries {
		if e.action != nil {
			e.action, e.wiped = nil, r.now
		}
	}
	for i := range st.adjacencies {
		st.adjacencies[i].members = st.adjacencies[i].links
	}
	if st.forwards {
		st.stopped = r.now
	}
	st.forwards, st.faults, st.barred = false, nil, nil
	r.touchSwitch(sw)
}

func (r *replay) touchSwitch(sw int) {
	for _, e := range r.stations[sw].entries {
		r.touch(&e.watchers)
	}
	for _, link := range r.truth.LinksOf(sw) {
		r.touchLink(link)
	}
}

// observe applies an observation, and reports whether it was of an entry that the controllers decide.
func (r *replay) observe(sw int, o *pb.Observation) bool {
	key, rawValue := entryIn(cmp.Or(o.GetFlowSet(), o.GetFlowDelete()))
	if key == nil {
		return false
	}
	set, st := o.GetFlowSet() != nil, &r.stations[sw]
	k, value := &fields{rest: key[1:]}, &fields{rest: rawValue}
	if !set { // A removal may repeat what it removes.
		value.rest = nil
	}
	var next *action
	switch kind := key[0]; {
	case kind == ofCondition:
		r.setCondition(sw, condition{k.number(), string(k.text())}, set)
	case kind == ofMembers:
		r.setMembers(r.adjacency(sw, k.number()), value, set)
	case !set:
		k.rest = nil
	case kind == ofNested:
		k.circuit()
		next = &action{payload: k.payload()}
	case kind == ofBackup:
		k.skip(3)
		next = &action{hops: value.hops()}
	case kind == ofIngress, kind == ofArrival:
		next = readRule(kind, k, value)
	default:
		k.bad = true
	}
	if !k.done() || !value.done() {
		if next = nil; !st.unreadable {
			st.unreadable, r.Violations = true, append(r.Violations, fmt.Sprintf("switch %s reported a malformed entry, with the key %x", r.network.Switches[sw].Name, key))
		}
	}
	if key[0] != ofCondition && key[0] != ofMembers {
		r.setEntry(st, key, next)
	}
	return key[0] != ofCondition
}

func (r *replay) setEntry(st *station, key []byte, next *action) {
	e := st.entry(key)
	e.action, e.wiped = next, never
	if next == nil && len(e.watchers) == 0 {
		delete(st.entries, string(key))
	}
	r.touch(&e.watchers)
	if next != nil && (key[0] == ofIngress || key[0] == ofNested) {
		if i, known := slices.BinarySearch(st.lengths, next.payload.Bits()); !known {
			st.lengths = slices.Insert(st.lengths, i, next.payload.Bits())
			r.touch(&st.newLengths)
		}
	}
}

func (r *replay) setCondition(sw int, c condition, holds bool) {
	st := &r.stations[sw]
	if c.kind == forwards {
		st.forwards, st.stopped = holds, never
	} else if st.faults = slices.DeleteFunc(st.faults, func(other condition) bool { return other == c }); holds {
		st.faults = append(st.faults, c)
	}
	r.touchSwitch(sw)
}

func (r *replay) setMembers(a *adjacency, value *fields, narrowed bool) {
	var ports []string
	if narrowed {
		value.each(func() { ports = append(ports, string(value.text())) })
	}
	if a != nil {
		a.members = slices.DeleteFunc(slices.Clone(a.links), func(link int) bool { return narrowed && !slices.Contains(ports, r.portOf(a.from, link)) })
		r.touch(&a.watchers)
		if st := &r.stations[a.from]; len(a.links) == 1 {
			if st.barred = slices.DeleteFunc(st.barred, func(link int) bool { return link == a.links[0] }); narrowed && ports == nil {
				st.barred = append(st.barred, a.links[0])
			}
			r.touchLink(a.links[0])
		}
	}
}
