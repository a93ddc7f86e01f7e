package fabric

import (
	"math"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// Obstacles says what keeps a service from getting a path at all. It holds while the plan is the same, and it outlasts each link that changes.
//
// It joins the switches into a forest: first by the links that take services, then by those that are up and take none, and last by the rest.
// The link that first joined two switches lies on the way between them that is least in need of repair. No answer depends on the order of the first joins.
type Obstacles struct {
	f       *Fabric
	members []member
	// open is how many of the joins are by links that take services.
	open      int
	waypoints map[plan.Role][]ident.Switch
}

// member is a switch in the forest. A root has never been joined.
type member struct {
	parent ident.Switch
	size   int
	joined int
	by     uint32
}

const never = math.MaxInt

// Obstacles reads every link.
func (f *Fabric) Obstacles() *Obstacles {
	o := &Obstacles{f: f, members: make([]member, len(f.nodes)), waypoints: map[plan.Role][]ident.Switch{}}
	for sw := range o.members {
		o.members[sw] = member{size: 1, joined: never}
	}
	joins := 0
	for rank := range 3 {
		for id := range uint32(len(f.links)) {
			if rank == [...]int{Open: 0, Unknown: 1, Shut: 1, Drained: 2, Barred: 2, Down: 2, Unattended: 2}[f.LinkState(id)] && o.join(id, joins) {
				joins++
			}
		}
		if rank == 0 {
			o.open = joins
		}
	}
	return o
}

// Outlasts reports whether a link's change of state is sure to alter no answer: links that take services joined its ends, and still do.
func (o *Obstacles) Outlasts(id uint32) bool {
	l := o.f.plan.Link(id)
	return o.between(l.A, l.B).joined < o.open && (o.f.LinkState(id) == Open || o.f.near(l.A, l.B))
}

// near reports whether a short search from both of two switches finds a way between them that takes services.
func (f *Fabric) near(a, b ident.Switch) bool {
	const mostSwitches = 64
	queue, origins := []ident.Switch{a, b}, map[ident.Switch]ident.Switch{a: a, b: b}
	for i := 0; i < min(len(queue), mostSwitches); i++ {
		at := queue[i]
		for _, id := range f.plan.LinksOf(at) {
			if f.LinkState(id) != Open {
				continue
			}
			peer := f.plan.Link(id).From(at).Peer
			if origin, seen := origins[peer]; !seen {
				queue, origins[peer] = append(queue, peer), origins[at]
			} else if origin != origins[at] {
				return true
			}
		}
	}
	return false
}

func (o *Obstacles) join(id uint32, when int) bool {
	l := o.f.plan.Link(id)
	a, b := o.root(l.A), o.root(l.B)
	if o.members[a].size > o.members[b].size {
		a, b = b, a
	}
	if a != b {
		o.members[b].size += o.members[a].size
		o.members[a] = member{parent: b, joined: when, by: id}
	}
	return a != b
}

func (o *Obstacles) root(sw ident.Switch) ident.Switch {
	for o.members[sw].joined != never {
		sw = o.members[sw].parent
	}
	return sw
}

// between returns the join that first connected two switches.
func (o *Obstacles) between(a, b ident.Switch) member {
	last := member{joined: -1}
	for a != b && last.joined != never {
		if o.members[a].joined > o.members[b].joined {
			a, b = b, a
		}
		last = o.members[a]
		a = last.parent
	}
	return last
}

// Explain returns a service's finding, or a more telling one if that only says that it has no path.
func (o *Obstacles) Explain(s *plan.Service, plain Finding) Finding {
	if !plain.Why.Unlaid() {
		return plain
	}
	found := o.blame(s.From, s.To)
	for _, role := range o.f.Terms(s).Roles {
		found.add(o.nearest(s.From, role))
	}
	found.add(plain)
	return found
}

// Unlaid reports whether a reason only says that a service has no path.
func (r Reason) Unlaid() bool { return r == NotLaid || r == Unmet || r == Unpaired }

// nearest returns what is wrong with the waypoint of a role that is easiest to reach, unless one is sound and in reach.
func (o *Obstacles) nearest(from ident.Switch, role plan.Role) Finding {
	if _, listed := o.waypoints[role]; !listed {
		o.waypoints[role] = nil
		for sw := range ident.Switch(len(o.members)) {
			if at := o.f.plan.Switch(sw); at.Role == role && !at.Revoked {
				o.waypoints[role] = append(o.waypoints[role], sw)
			}
		}
	}
	best, soonest := Finding{Why: NoWaypoint, Switch: from}, never
	for _, sw := range o.waypoints[role] {
		found := flawless
		o.f.blameStop(&found, sw)
		o.f.blameWaypoint(&found, sw)
		joined := max(o.between(from, sw).joined, o.open-1)
		if joined < o.open && found == flawless {
			return found
		} else if joined < soonest {
			found.add(o.blame(from, sw))
			best, soonest = found, joined
		}
	}
	return best
}

func (o *Obstacles) blame(from, to ident.Switch) Finding {
	found, join := flawless, o.between(from, to)
	if join.joined < o.open {
		return found
	} else if join.joined == never {
		return Finding{Why: NoRoute, Switch: from}
	}
	l := o.f.plan.Link(join.by)
	if o.f.LinkState(join.by) <= Unattended {
		found.stop(LinkDown, l.A, l.APort)
	}
	o.f.blameLink(&found, l.A, join.by)
	found.stop(LinkBarred, l.A, l.APort)
	return found
}
