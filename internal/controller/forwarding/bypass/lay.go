package bypass

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/rule"
)

// maxSalts bounds the labels that are tried for a ring.
const maxSalts = 64

// mend lays the bypasses that traffic is waiting for.
func (r *round) mend() {
	for a := range r.take(&r.urgent, len(r.guards), maxMends, true) {
		r.spend(r.lay(r.guards[a], r.guards[a].mend))
	}
}

// protect lays the other missing bypasses, and replaces those with flaws. One that it cannot better waits for a change nearby.
func (r *round) protect() {
	for a := range r.take(&r.wanting, len(r.guards), r.mayLay, !r.storm) {
		g, within := r.guards[a], apart
		if r.failed(g) {
			within = anyOpen
		}
		if found := r.search(g.arc, within); found.arcs != nil && found.flaws < g.flaws {
			r.spend(r.lay(g, found.arcs))
		} else {
			r.watch(g, found.read)
			r.wanting.remove(a)
		}
	}
}

// lay takes the next step in giving a guard a way, and counts the rules that it sets. The label comes from the
// ring's switches, so the ring's other links arrive at the same. A mend passes over a label that it would have to wait for.
func (r *round) lay(g *guard, arcs []arc) int {
	name := hashOfHop(r.far(g.arc), r.near(g.arc))
	for _, a := range arcs {
		name += hashOfHop(r.near(a), r.far(a))
	}
	for salt := range uint64(maxSalts) {
		label := rule.MinRing + rule.Ring(mix(name+salt)%uint64(rule.MaxRing-rule.MinRing+1))
		missing, old, fits := r.survey(g, arcs, label)
		switch {
		case !fits, len(old) > 0 && g.state == Mendable:
		case len(old) > 0 && !r.mayJoin(old):
			return 0
		default:
			return r.build(g, arcs, label, missing)
		}
	}
	return 0
}

// survey returns the arcs of a way that have no rule for a label, and the rules that a sweep could be about to take. The
// label does not fit if a switch uses it for another port.
func (r *round) survey(g *guard, arcs []arc, label rule.Ring) (missing []arc, old []*transit, fits bool) {
	head, named := r.near(g.arc), len(arcs) == 1
	for i, a := range slices.Backward(arcs) {
		// A sweep waits only for the switches that a ring's rules name or are at. If need be, the head gets one for that.
		if i == 0 && (named || len(missing) > 0) {
			break
		}
		t := r.holders[r.near(a)].transits[label]
		if t == nil {
			if port, taken := r.laid[slot{r.near(a), label}]; taken && port != r.port(a) {
				return nil, nil, false
			}
			missing = append(missing, a)
			continue
		}
		if t.Port != r.port(a) {
			return nil, nil, false
		}
		if named = named || t.Head == head; t.date+youth <= r.view.Time() && !slices.Contains(g.rules, t) {
			old = append(old, t)
		}
	}
	return missing, old, true
}

// mayJoin reports whether old rules are sure to stay until a protection that is decided now is in the view, or void.
func (r *round) mayJoin(old []*transit) bool {
	if r.sweeping {
		return false
	}
	all := true
	for _, t := range old {
		all = (t.users > 0 || r.acknowledged(t.sw)) && all
	}
	return all
}

// acknowledged reports whether a switch has acknowledged the start of this turn, and otherwise asks it to.
func (r *round) acknowledged(sw ident.Switch) bool {
	if r.view.Acknowledged(sw) >= r.since {
		return true
	}
	if !r.env.Deaf(sw) {
		r.out.Barrier(sw, r.since)
	}
	return false
}

// build sets the missing rules, and once there are none, the protection. A port's first protection has nothing to spoil, and does not wait.
func (r *round) build(g *guard, arcs []arc, label rule.Ring, missing []arc) (changes int) {
	head, urgent := r.near(g.arc), g.state == Mendable
	for _, a := range missing {
		if at := (slot{r.near(a), label}); r.laid[at] == "" {
			r.laid[at] = r.port(a)
			r.out.Set(urgent, at.sw, rule.Transit{Ring: label, Port: r.port(a), Head: head}.Flow(), nil)
			changes++
		}
	}
	has, wants := r.protectionOf(g.arc), rule.Protection{Port: r.port(g.arc), Via: r.port(arcs[0]), Ring: label, Hops: uint8(len(arcs))}
	if has == nil || has.Protection != wants && len(missing) == 0 {
		r.out.Set(urgent, head, wants.Flow(), has.flow())
		changes++
	}
	return changes
}
