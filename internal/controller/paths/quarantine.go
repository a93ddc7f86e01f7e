package paths

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// A transit switch follows any header that a neighbour sends, and a bridge whose agent is dead keeps its gates. So a revoked switch would
// reach the whole network through one. Each of its neighbours is therefore told to shut their link, and reports that it has.
// One that does not is shut out in its turn.

// suspicion is how far a switch is shut out. It is 0 for one that is trusted, and for an outcast it rises with the time that it has been one.
type suspicion int64

const (
	// A doubted switch loses the links that are down. While one is up, its agent may be about to hear of the plan.
	doubted suspicion = 1 + iota
	// An outcast loses them all.
	outcast
	revoked suspicion = math.MaxInt64
)

// quarantine returns the steps that shut the links from the switches that are not to be trusted, and open all others.
func (w *work) quarantine() (steps []step) {
	var wanted set[fabric.Place]
	for sw, level := range w.suspects() {
		for _, s := range w.border(sw, level) {
			wanted.put(fabric.Place{Switch: s.sw, Key: s.Key}, true)
			if s, changes := w.setting(s.sw, s.Entry); changes {
				steps = append(steps, s)
			}
		}
	}
	for at := range w.shut {
		if e, _, has := w.Entry(at); has && !wanted.has(at) && !w.sparesDeadEnd(at.Switch, e) {
			steps = append(steps, removal(at.Switch, e))
		}
	}
	slices.SortFunc(steps, func(a, b step) int { return cmp.Or(cmp.Compare(a.sw, b.sw), cmp.Compare(a.Key, b.Key)) })
	return steps
}

// sparesDeadEnd reports whether an entry that shuts a link keeps a working path on its backup, while the neighbour would lose its packets:
// it has the link shut too, or no way on for them.
func (x *index) sparesDeadEnd(sw ident.Switch, e segment.Entry) bool {
	item, _ := e.Item() // It was checked when it was filed.
	links := x.Links(sw, item.(segment.Members).Adjacency)
	return slices.ContainsFunc(x.stations[sw].turns, func(t keyedTurn) bool {
		if !x.passages[t.id].Carries() || len(links) == 0 || !slices.Contains(x.Links(sw, t.Hop), links[0]) ||
			!slices.ContainsFunc(x.presentUsers(x.turns.at(t.id)), func(id serviceID) bool { return x.services.at(id).works }) {
			return false
		}
		peer, _, _ := x.Hop(sw, t.Hop)
		_, onward, _ := x.Hop(peer, t.Next)
		back := segment.Members{Adjacency: x.Numbers(peer, links[0]).Own}
		return x.shut.has(fabric.Place{Switch: peer, Key: back.Entry().Key}) || x.passages[t.id].Way == fabric.RoundSwitch && !onward.Carries()
	})
}

// border returns the entries by which a switch's neighbours shut it out. Those that follow no headers need none.
func (x *index) border(sw ident.Switch, level suspicion) (entries []step) {
	for _, id := range x.plan.LinksOf(sw) {
		peer := x.across(id, sw)
		if own := x.Numbers(peer, id).Own; own != 0 && x.ForwardsSince(peer) != 0 && (level >= outcast || x.LinkState(id) == fabric.Down) {
			entries = append(entries, step{peer, segment.Step{Entry: segment.Members{Adjacency: own}.Entry()}})
		}
	}
	return entries
}

// suspects returns the distrusted switches, and those that may pass on their packets. The view does not date a revocation,
// so a neighbour's time runs from the first other one that has shut its link.
func (w *work) suspects() map[ident.Switch]suspicion {
	suspects, todo := map[ident.Switch]suspicion{}, slices.Collect(maps.Keys(w.distrusted))
	for _, sw := range todo {
		if suspects[sw] = doubted; w.plan.Switch(sw).Revoked {
			suspects[sw] = revoked
		}
	}
	for ; len(todo) > 0; todo = todo[1:] {
		sw := todo[0]
		raise := func(peer ident.Switch, level suspicion) {
			if level > suspects[peer] {
				suspects[peer], todo = level, append(todo, peer)
			}
		}
		var waited int64
		for _, s := range w.border(sw, suspects[sw]) {
			if e, date, has := w.Entry(fabric.Place{Switch: s.sw, Key: s.Key}); has && e == s.Entry {
				waited = max(waited, w.age(date))
			}
		}
		for _, s := range w.border(sw, outcast) {
			switch late := min(suspects[sw], suspicion(waited), suspicion(w.age(w.ForwardsSince(s.sw)))) - suspicion(grace); {
			case w.shut.has(fabric.Place{Switch: s.sw, Key: s.Key}):
			case late >= outcast:
				raise(s.sw, late)
			case w.Absent(s.sw) || w.hangsOn(s.sw, sw):
				raise(s.sw, doubted)
			}
		}
	}
	return suspects
}

// hangsOn reports whether a switch has no link that is up, but to one neighbour. The link between two dead agents can stay up in the view.
func (x *index) hangsOn(sw, neighbour ident.Switch) bool {
	return !slices.ContainsFunc(x.plan.LinksOf(sw), func(id uint32) bool {
		peer := x.across(id, sw)
		return x.LinkState(id) != fabric.Down && peer != neighbour && !x.plan.Switch(peer).Revoked
	})
}
