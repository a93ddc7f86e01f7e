package bypass

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/rule"
)

// maxSalts bounds the labels that are tried for a ring.
const maxSalts = 64

// A bypass that does not get its rules has firstRivals other ways laid for it, and one more for each turn that it has waited, up to maxRivals.
const firstRivals, maxRivals = 2, 16

// mend lays the bypasses that traffic is waiting for.
func (r *round) mend() {
	for a := range r.take(&r.urgent, len(r.guards), maxMends, true) {
		changes, _ := r.lay(&r.guards[a], r.mends[arc(a)])
		r.spend(changes)
	}
}

// protect lays the other missing bypasses, and replaces those with flaws. One that it cannot better waits for a change nearby.
func (r *round) protect() {
	for a := range r.take(&r.wanting, len(r.guards), r.mayLay, !r.storm) {
		g, within := &r.guards[a], apart
		if r.failed(g) {
			within = anyOpen
		}
		if found := r.search(g.arc, within); found.arcs != nil && found.flaws < g.flaws {
			changes, missing := r.lay(g, found.arcs)
			if r.rivals {
				changes += r.layRivals(g, within, missing)
			}
			r.spend(changes)
		} else {
			r.watch(g, found.read)
			r.wanting.remove(a)
		}
	}
}

// undrain takes away the protections that lead over a drained link, but for those that it has just replaced. One that is in
// use stays while another way is being laid.
func (r *round) undrain() {
	for a := range r.draining.between(0, uint32(len(r.guards))) {
		g := &r.guards[a]
		if !r.replaced[g.arc] && (!r.failed(g) || r.search(g.arc, anyOpen).arcs == nil) {
			r.remove(r.near(g.arc), r.protectionOf(g.arc).Flow())
		}
	}
}

// rivalsFor returns none until a bypass that needs replacing has been as it is for longer than that should take.
func (r *round) rivalsFor(g *guard) int64 {
	has := r.protectionOf(g.arc)
	if has == nil {
		return 0
	}
	changed := max(r.past(has.date), r.past(r.view.Port(r.near(g.arc), has.Via).Time))
	for _, id := range g.rules {
		t := &r.transits[id]
		changed = max(changed, r.past(t.date), r.past(r.view.Port(t.sw, t.Port).Time))
	}
	waited := r.view.Time() - changed - youth
	if waited < 0 {
		return 0
	}
	return min(firstRivals+waited/rivalsEvery, maxRivals)
}

// layRivals lays ways that do without the switches whose rules are missing. The view does not show every switch that takes
// no rules, as one whose table is full. The first way to be whole is used, and the others are swept.
func (r *round) layRivals(g *guard, within scope, missing []arc) (changes int) {
	var shunned []ident.Switch
	for range r.rivalsFor(g) {
		known := len(shunned)
		for _, a := range missing {
			if r.near(a) != r.near(g.arc) {
				shunned = append(shunned, r.near(a))
			}
		}
		if len(shunned) == known {
			break
		}
		found := r.search(g.arc, within, shunned...)
		if found.arcs == nil || found.flaws >= g.flaws {
			break
		}
		set, lacks := r.lay(g, found.arcs)
		changes, missing = changes+set, lacks
	}
	return changes
}

// lay takes the next step in giving a guard a way. It counts the rules that it sets, and returns the arcs that they are for. The label comes from the
// ring's switches, so the ring's other links arrive at the same. A mend passes over a label that it would have to wait for.
func (r *round) lay(g *guard, arcs []arc) (int, []arc) {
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
			return 0, nil
		default:
			return r.build(g, arcs, label, missing), missing
		}
	}
	return 0, nil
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
		t := r.transitAt(r.near(a), label)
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
		if named = named || t.Head == head; r.past(t.date)+youth <= r.view.Time() && !slices.Contains(g.rules, t.id) {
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

// acknowledged reports whether a switch has acknowledged the start of this turn, and otherwise asks it to, if the answer can come in time.
func (r *round) acknowledged(sw ident.Switch) bool {
	if r.view.Acknowledged(sw) >= r.since {
		return true
	}
	if !r.env.Deaf(sw) && (!r.sweeping || r.view.Time() < r.since+sweepTime/2) {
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
		r.replaced[g.arc] = true
		r.out.Protect(urgent, head, wants, has.flow(), linksOf(arcs))
		changes++
	}
	return changes
}
