package paths

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// wantedMembers returns the links of a bundle that should share its load, or nil if none is open. Those that are merely
// down stay, so that a link's fall and return cost no decision.
func (x *index) wantedMembers(sw ident.Switch, bundle segment.Adjacency) []uint32 {
	links, costs := x.Links(sw, bundle), x.View().Costs()
	var best going
	var least uint32
	for _, id := range links {
		if g := x.going[id]; g > best || g == best && costs.At(id) < least {
			best, least = g, costs.At(id)
		}
	}
	if best == never {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(links), func(id uint32) bool {
		if x.LinkState(id) == fabric.Down {
			return best == good && x.unsteady.has(id) || lawful.IsDrained(x.plan, id, x.View().Time())
		}
		return x.going[id] != best || costs.At(id) != least
	})
}

// rebundle notes whether a bundle has an open link, and yet loses packets or sends them where it must not.
func (x *index) rebundle(sw ident.Switch, bundle segment.Adjacency) {
	if bundle == 0 {
		return
	}
	st := &x.stations[sw]
	_, state, _ := x.Hop(sw, bundle)
	wrong := state != fabric.Open && slices.ContainsFunc(x.Links(sw, bundle), func(id uint32) bool { return x.LinkState(id) == fabric.Open })
	switch i, listed := slices.BinarySearch(st.unbundled, bundle); {
	case wrong && !listed:
		st.unbundled = slices.Insert(st.unbundled, i, bundle)
	case !wrong && listed:
		st.unbundled = slices.Delete(st.unbundled, i, i+1)
	}
	x.unbundled.put(sw, len(st.unbundled) > 0)
}

// membership returns the step that gives a bundle the members that it should have, and whether that is a change.
func (x *index) membership(sw ident.Switch, bundle segment.Adjacency) (_ step, changes bool) {
	wanted, m := x.wantedMembers(sw, bundle), segment.Members{Adjacency: bundle}
	if wanted == nil || slices.Equal(wanted, x.Members(sw, bundle)) {
		return step{}, false
	}
	// Packets that go round the neighbour would come to it again, and it may have no way on for them.
	if slices.ContainsFunc(x.stations[sw].by(bundle), func(t keyedTurn) bool { return x.passages[t.id].Way == fabric.RoundSwitch }) {
		return step{}, false
	}
	if len(wanted) == len(x.Links(sw, bundle)) {
		e, _, has := x.Entry(fabric.Place{Switch: sw, Key: m.Entry().Key})
		return removal(sw, e), has
	}
	for _, id := range wanted[:min(len(wanted), maxMembers)] {
		m.Ports = append(m.Ports, x.plan.Link(id).From(sw).Port)
	}
	return x.setting(sw, m.Entry())
}

// maxMembers is as many ports as surely fit in an entry.
const maxMembers = 31
