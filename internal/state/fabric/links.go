package fabric

import (
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/costs"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// LinkState is what becomes of the packets that are sent over a link. An adjacency has the last of its members' states in this order.
type LinkState uint8

// The states.
const (
	unread LinkState = iota
	// Down links are known to their switches to be so, and those take a backup.
	Down
	// Unattended links are reported down, and carry all the same, since only the agent at one end is gone.
	Unattended
	Open
	// Unknown links are up, and have a restored end. A path that has one is left alone, and no path gets one.
	Unknown
	// Drained links still carry packets, but paths must leave them.
	Drained
	// Shut links are usable by routes, and lose a service's packets. So does a number that is not in use.
	Shut
	// Barred links are up, and against the plan or not to be trusted. No packet is to be sent over one.
	Barred
)

// Carries reports whether packets cross.
func (s LinkState) Carries() bool { return s >= Unattended && s <= Drained }

// Withheld reports whether the plan wants no packet to.
func (s LinkState) Withheld() bool { return s == Drained || s == Barred }

// Numbers is those of a link at one end.
type Numbers struct{ Own, Bundle segment.Adjacency }

type link struct {
	ends [2]Numbers
	// higher is the switch on side 1, once that has been read. It is never 0.
	higher ident.Switch
	state  LinkState
}

func side(sw, peer ident.Switch) int {
	if sw < peer {
		return 0
	}
	return 1
}

// Numbers returns those of a link at a switch.
func (f *Fabric) Numbers(sw ident.Switch, id uint32) Numbers {
	if !f.spans[sw].read {
		f.node(sw)
	}
	if l := &f.links[id]; sw != 0 && sw == l.higher {
		return l.ends[1]
	}
	return f.links[id].ends[0]
}

// LinkState returns that of a planned link.
func (f *Fabric) LinkState(id uint32) LinkState {
	l := &f.links[id]
	if l.state == unread {
		l.state = f.judge(id)
	}
	return l.state
}

func (f *Fabric) judge(id uint32) LinkState {
	state, down := Open, false
	if f.view.Costs().At(id) == costs.Unusable {
		status := fact.Down
		if !f.saidDown(id) {
			status = new(f.view.Link(id)).Status()
		}
		switch status {
		case fact.Down:
			if f.cautious || !f.echoes(f.plan.Link(id)) {
				return Down
			}
			state, down = Unattended, true
		case fact.Drained:
			state = Drained
		default:
			return Barred
		}
	}
	l := f.plan.Link(id)
	for _, sw := range [...]ident.Switch{l.A, l.B} {
		switch n, port := f.node(sw), l.From(sw).Port; {
		case n.restored && !n.overdue:
			state = max(state, Unknown)
		case n.overdue || n.forwardsSince == 0 || f.Has(sw, segment.GateShut, port) || f.Has(sw, segment.NoRoom, port) || f.Numbers(sw, id).Own == 0 || f.shuts(sw, id):
			state = Shut
		}
	}
	if state != Unattended && down { // An end has shut it, or is not back from a recovery.
		return Down
	}
	return state
}

// Echoes reports whether a link is only reported down since the agent at one end is gone.
func (f *Fabric) Echoes(id uint32) bool { return f.echoes(f.plan.Link(id)) }

// echoes reports whether one end of a link says that the other forwards with no agent.
func (f *Fabric) echoes(l plan.Link) bool {
	vouches := func(sw ident.Switch, port string) bool { return f.Has(sw, segment.NoAgent, port) && !f.Absent(sw) }
	return vouches(l.A, l.APort) || vouches(l.B, l.BPort)
}

// shuts reports whether a switch has an entry that leaves one of its links no member.
func (f *Fabric) shuts(sw ident.Switch, id uint32) bool {
	i := f.hopAt(sw, f.Numbers(sw, id).Own)
	return i >= 0 && f.hops[i].narrowed && len(f.members[i]) == 0
}

// Links returns those that a switch's number stands for, in the order of its ports. There are none if it is not in use.
func (f *Fabric) Links(sw ident.Switch, a segment.Adjacency) []uint32 {
	i := f.hopAt(sw, a)
	if i < 0 {
		return nil
	}
	h := f.hops[i]
	return f.bundled[h.first:][:h.count:h.count]
}

// Members returns those of them that the switch sends packets over.
func (f *Fabric) Members(sw ident.Switch, a segment.Adjacency) []uint32 {
	if i := f.hopAt(sw, a); i >= 0 && f.hops[i].narrowed {
		return f.members[i]
	}
	return f.Links(sw, a)
}

// Hop returns where a switch's number leads, and its state. It is not ok if the number is not in use.
func (f *Fabric) Hop(sw ident.Switch, a segment.Adjacency) (peer ident.Switch, _ LinkState, ok bool) {
	i := f.hopAt(sw, a)
	if i < 0 {
		return 0, Shut, false
	}
	if f.hops[i].state == unread {
		state := Down
		for _, id := range f.Members(sw, a) {
			if !f.shuts(sw, id) { // The switch takes another member, or a backup.
				state = max(state, f.LinkState(id))
			}
		}
		f.hops[i].state = state
	}
	return f.hops[i].peer, f.hops[i].state, true
}

// Cost returns the most that a packet pays for a hop. While no member is usable, that is the plan's cost.
func (f *Fabric) Cost(sw ident.Switch, a segment.Adjacency) uint64 {
	var cost uint32
	links := f.Members(sw, a)
	if len(links) == 0 { // It is shut for now, and will not be free afterwards.
		links = f.Links(sw, a)
	}
	for _, id := range links {
		cost = max(cost, f.view.Costs().At(id), f.plan.Link(id).Floor)
	}
	return uint64(cost)
}
