package fabric

import (
	"cmp"
	"math"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// Obstacles says what keeps a service from getting a path at all. It holds while the plan stays, and it outlasts each link that changes.
//
// It joins the switches into a forest: first by the links that take services, then by those that are up and take none, and last by the rest.
// The link that first joined two switches lies on the way between them that is least in need of repair.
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
	trees := make(shortcuts, len(f.nodes))
	for sw := range o.members {
		o.members[sw], trees[sw] = member{size: 1, joined: never}, ident.Switch(sw)
	}
	var later [3][]uint32
	for id := range uint32(len(f.links)) {
		if rank := o.rank(id); rank > 0 {
			later[rank] = append(later[rank], id)
		} else if o.join(trees, id, o.open) {
			o.open++
		}
	}
	joins := o.open
	for _, id := range slices.Concat(later[:]...) {
		if o.join(trees, id, joins) {
			joins++
		}
	}
	return o
}

var ranks = [...]int{Open: 0, Unknown: 1, Shut: 1, Drained: 2, Barred: 2, Down: 2, Unattended: 2}

// rank orders the links' turns to join. Within a rank they go by id.
func (o *Obstacles) rank(id uint32) int { return ranks[o.f.LinkState(id)] }

// Outlasts reports whether the forest is the same after a link has changed its state: others join its ends before its turn.
func (o *Obstacles) Outlasts(id uint32) bool {
	l := o.f.plan.Link(id)
	by := o.between(l.A, l.B).by
	return cmp.Or(cmp.Compare(o.rank(by), o.rank(id)), cmp.Compare(by, id)) < 0
}

func (o *Obstacles) join(trees shortcuts, id uint32, when int) bool {
	l := o.f.plan.Link(id)
	a, b := trees.root(l.A), trees.root(l.B)
	if a == b {
		return false
	}
	if o.members[a].size > o.members[b].size {
		a, b = b, a
	}
	o.members[b].size += o.members[a].size
	o.members[a], trees[a] = member{parent: b, joined: when, by: id}, b
	return true
}

// shortcuts leads from each switch towards the root of its tree, in fewer steps than the parents do.
type shortcuts []ident.Switch

func (s shortcuts) root(sw ident.Switch) ident.Switch {
	for s[sw] != sw {
		s[sw] = s[s[sw]]
		sw = s[sw]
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
		joined := o.between(from, sw).joined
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
