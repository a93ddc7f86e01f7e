package forwarding

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/controller/forwarding/bypass"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/costs"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
)

// end is a switch's port.
type end struct {
	sw   ident.Switch
	port string
}

// carriage is what becomes of the packets that are sent to a port.
type carriage uint8

const (
	// cut loses them, or must not be given them. Each path is repaired at once.
	cut carriage = iota
	sound
	// unattended is a link whose bridges forward while an agent is dead. Paths leave it, new path first.
	unattended
	// bypassed is a link that is down, and whose bypass delivers. Paths leave it at their reviews.
	bypassed
	// mending is one whose bypass is being mended, which is one repair for all its paths.
	mending
)

// wire is a port that some path leaves by. A link's id would not do, since a change of the wiring renumbers them all.
type wire struct {
	end
	// Link and far hold only if the port is planned.
	planned bool
	link    uint32
	far     end

	state carriage
	// withheld says that the link is not to be used even if it carries packets.
	withheld bool
	// lacks is why the link is not protected, if it is not.
	lacks Reason
	// restricted says that a user has constraints. Only then round has the links of its bypass, and delivers says that this does.
	restricted, delivers bool
	round                []uint32
	users                []user
}

// user is a hop of a path.
type user struct {
	*service
	hop int
}

type wires struct {
	byEnd map[end]*wire
	// shifted has those that are new, or have gained a first user or lost a last one.
	shifted []*wire
	slab[wire]
}

// move gives a service a path.
func (ws *wires) move(s *service, path []hop) {
	for i, h := range s.path {
		if w := h.wire; w != nil && (i >= len(path) || path[i].wire != w) {
			last := len(w.users) - 1
			moved := w.users[last]
			moved.path[moved.hop].slot, w.users[h.slot] = h.slot, moved
			if w.users[last], w.users = (user{}), w.users[:last]; last == 0 {
				ws.shifted = append(ws.shifted, w)
			}
		}
	}
	for i := range path {
		switch h := &path[i]; {
		case h.wire == nil:
		case i < len(s.path) && s.path[i].wire == h.wire:
			h.slot = s.path[i].slot
		default:
			if h.slot, h.wire.users = int32(len(h.wire.users)), append(h.wire.users, user{s, i}); h.slot == 0 {
				ws.shifted = append(ws.shifted, h.wire)
			}
		}
	}
	s.path = path
}

func (x *index) wireAt(at end) *wire {
	w := x.wires.byEnd[at]
	if w == nil {
		w = x.wires.add(wire{end: at})
		x.wires.byEnd[at], x.wires.shifted = w, append(x.wires.shifted, w)
		x.trace(w)
	}
	return w
}

// dropUnused forgets the wires that have no user, and tells the planner of bypasses which links carry services.
func (x *index) dropUnused() {
	ws := &x.wires
	for _, w := range ws.shifted {
		if x.doubted = append(x.doubted, w); len(w.users) == 0 && ws.byEnd[w.end] == w {
			delete(ws.byEnd, w.end)
			ws.free = append(ws.free, w)
		}
		if w.planned {
			x.bypasses.Carry(w.sw, w.link, len(w.users) > 0)
		}
	}
	ws.shifted = nil
}

// trace looks a wire up in the plan, and reports whether it now leads elsewhere.
func (x *index) trace(w *wire) bool {
	was := w.far
	w.far = end{}
	if w.link, w.planned = x.plan.LinkAt(w.sw, w.port); w.planned {
		w.far = x.farEnd(w.sw, w.link)
	}
	return w.far != was
}

func (x *index) farEnd(from ident.Switch, link uint32) end {
	planned := x.plan.Link(link).From(from)
	return end{planned.Peer, planned.PeerPort}
}

// shut reports whether the labels that a switch sends over a link meet a fence with no gate.
func (x *index) shut(from ident.Switch, link uint32) bool {
	far := &x.switches[x.plan.Across(link, from)]
	return far.Shuts("") && far.Shuts(x.farEnd(from, link).port) // No port has the empty name, so that asks for the fence alone.
}

// statement is what statedAt has found for a link, until either port changes.
type statement struct {
	at          int64
	down, known bool
}

// statedAt returns the time of a planned link's newest statement, and whether it is down. One that is drained is not.
func (x *index) statedAt(link uint32) (at int64, down bool) {
	s := &x.statements[link]
	if !s.known {
		l := x.plan.Link(link)
		near, far := x.view.Port(l.A, l.APort), x.view.Port(l.B, l.BPort)
		*s = statement{max(near.Time, far.Time), !fact.Joined(&near, &far), true}
	}
	return s.at, s.down
}

// doubt has the state of a link's wires worked out again.
func (x *index) doubt(link uint32) {
	x.bypasses.TouchLink(link)
	l := x.plan.Link(link)
	for _, at := range [...]end{{l.A, l.APort}, {l.B, l.BPort}} {
		if w := x.wires.byEnd[at]; w != nil {
			x.doubted = append(x.doubted, w)
		}
	}
}

// restate works out a wire's state, and if that has changed, has its paths filed again.
func (x *index) restate(w *wire) {
	usable := w.planned && x.view.Costs().At(w.link) != costs.Unusable
	state, lacks, withheld := cut, NoBypass, !usable && (!w.planned || x.withheld(w.link))
	switch {
	case withheld:
	case usable:
		if !x.switches[w.far.sw].Shuts(w.far.port) {
			state, lacks = sound, x.lacks(w)
		}
	case x.admits(w.end) && x.admits(w.far):
		state, lacks = unattended, x.lacks(w)
	default:
		state = x.bypassOf(w)
	}
	was := *w
	if w.round, w.delivers = nil, false; w.restricted {
		w.round, w.delivers = x.bypasses.Way(w.sw, w.link), x.bypasses.State(w.sw, w.link) == bypass.Delivers
	}
	switch w.state, w.lacks, w.withheld = state, lacks, withheld; {
	case w.delivers != was.delivers || !slices.Equal(w.round, was.round):
		x.touchUsers(w)
	case was.needsNothing() && w.needsNothing():
		x.reflaw(w, was.flaw())
	case state != was.state || lacks != was.lacks || withheld != was.withheld:
		x.touchUsers(w)
	}
}

// needsNothing reports whether a wire gives its paths no place in a queue.
func (w *wire) needsNothing() bool { return w.state == sound || w.state == bypassed }

// withheld reports whether a link is unusable by the plan's will or for want of trust, and not merely down.
func (x *index) withheld(link uint32) bool {
	planned := x.plan.Link(link)
	if _, down := x.statedAt(link); !down || x.plan.Switch(planned.A).Revoked || x.plan.Switch(planned.B).Revoked {
		return true
	}
	return lawful.IsDrained(x.plan, link, x.view.Time())
}

func (x *index) admits(at end) bool { return x.switches[at.sw].Admits(at.port) }

func (x *index) touchUsers(w *wire) {
	for _, u := range w.users {
		x.touch(u.service)
	}
}
