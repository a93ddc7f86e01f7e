package paths

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/costs"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// terrain is the links as searches see them.
type terrain struct {
	ends  [][2]ident.Switch
	role  []netfile.RoleSet
	going []going
	// closed has the links that routes may use and services may not, and shunned those and the shaky ones.
	closed, shunned set[uint32]
	unsteady        set[uint32]

	// island has a switch of each switch's island, and roles those that the island has, as of the era mapped.
	island []ident.Switch
	roles  []netfile.RoleSet
	mapped uint64
}

// going says whether a new path or backup may take a link.
type going uint8

const (
	never going = iota
	// A shaky link is taken only if there is no other way. It is unsteady, or an end is silent or has lost its filter.
	shaky
	good
)

// resurvey is survey for when any switch or link may have changed, and the links' ids.
func (x *index) resurvey() {
	x.era++
	links, switches := x.plan.NumLinks(), x.plan.NumSwitches()
	x.terrain = terrain{ends: make([][2]ident.Switch, links), going: make([]going, links), role: make([]netfile.RoleSet, switches)}
	x.stations = append(x.stations, make([]station, switches-len(x.stations))...)
	x.resetLedger()
	x.watchers, x.unbundled = map[outlet][]turnID{}, nil
	for sw := range ident.Switch(switches) {
		x.role[sw], x.stations[sw].unbundled = netfile.SetOf(x.plan.Switch(sw).Role), nil
		x.noteSwitch(sw)
	}
	for _, id := range x.View().Unsteady() {
		x.unsteady.put(id, true)
	}
	for id := range uint32(links) {
		l := x.plan.Link(id)
		x.ends[id] = [2]ident.Switch{l.A, l.B}
		x.grade(id)
	}
	for sw := range ident.Switch(switches) {
		x.noteIsolation(sw)
		for _, id := range x.plan.LinksOf(sw) {
			x.rebundle(sw, x.Numbers(sw, id).Bundle)
		}
		for _, t := range x.stations[sw].turns {
			x.rejudge(x.turns.at(t.id))
		}
	}
}

func (t *terrain) across(link uint32, from ident.Switch) ident.Switch {
	return t.ends[link][0] ^ t.ends[link][1] ^ from
}

// survey takes in the news of switches and links, and of the links that may have turned unsteady or steady.
func (x *index) survey(news fabric.News, wavering []uint32) {
	if len(news.Links)+len(news.Switches)+len(wavering) == 0 {
		return
	}
	x.era++
	for _, sw := range slices.Compact(news.Switches) {
		x.noteSwitch(sw)
	}
	for _, id := range wavering {
		x.unsteady.put(id, x.View().IsUnsteady(id))
	}
	for _, id := range slices.Concat(news.Links, wavering) {
		x.grade(id)
		for _, sw := range x.ends[id] {
			numbers := x.Numbers(sw, id)
			x.rebundle(sw, numbers.Bundle)
			x.noteHop(outlet{sw, numbers.Own})
			x.noteHop(outlet{sw, numbers.Bundle})
			x.noteIsolation(sw)
		}
	}
	for s := range x.unsure {
		x.touch(s)
	}
}

func (x *index) noteSwitch(sw ident.Switch) {
	if is := x.Unfiltering(sw); is != x.stations[sw].unfiltering {
		x.stations[sw].unfiltering = is
		x.touchRulesAt(sw)
	}
	// That bears on a service's verdict even if the switch has no rule of it.
	if st, is := &x.stations[sw], x.Restored(sw); is != st.restored {
		st.restored = is
		for _, s := range st.claims {
			x.touch(s)
		}
	}
}

func (x *index) noteIsolation(sw ident.Switch) {
	x.stations[sw].isolated = !slices.ContainsFunc(x.plan.LinksOf(sw), func(id uint32) bool { return x.LinkState(id).Carries() })
}

func (x *index) grade(id uint32) {
	doubtful := func(sw ident.Switch) bool { return x.Absent(sw) || x.stations[sw].unfiltering }
	switch {
	case x.LinkState(id) != fabric.Open:
		x.going[id] = never
	case x.unsteady.has(id) || doubtful(x.ends[id][0]) || doubtful(x.ends[id][1]):
		x.going[id] = shaky
	default:
		x.going[id] = good
	}
	usable := x.View().Costs().At(id) != costs.Unusable
	x.closed.put(id, usable && x.going[id] == never)
	x.shunned.put(id, usable && x.going[id] != good)
}

// touchRulesAt touches the services that have a rule at a switch, and may keep it.
func (x *index) touchRulesAt(sw ident.Switch) {
	x.Entries(sw, 0, func(e segment.Entry, _ int64) bool {
		if segment.KindOf(e.Key) < segment.KindIngress || x.unwanted[sw][e.Key] != (reasons{}) {
			return true
		}
		x.touch(x.filing(fabric.Place{Switch: sw, Key: e.Key}, fabric.Record{Value: e.Value, Has: true}, false).service)
		return true
	})
}

// mayConnect reports whether a service's ends take rules, and lie on one island with the roles that it needs. That is far cheaper than a search that fails.
func (x *index) mayConnect(n *need) bool {
	return x.sameIsland(n.from, n.to) && x.roles[x.island[n.from]]&n.roles == n.roles && (n.from != n.to || x.TakesRules(n.from))
}

func (t *terrain) sameIsland(a, b ident.Switch) bool { return t.island[a] == t.island[b] }

// mapIslands must come before mayConnect and sameIsland.
func (x *index) mapIslands() {
	if x.mapped == x.era {
		return
	}
	if x.mapped = x.era; x.island == nil {
		x.island, x.roles = make([]ident.Switch, len(x.stations)), make([]netfile.RoleSet, len(x.stations))
	}
	island := x.island
	for sw := range island {
		island[sw] = ident.Switch(sw)
	}
	root := func(sw ident.Switch) ident.Switch {
		for island[sw] != sw {
			island[sw], sw = island[island[sw]], island[island[sw]]
		}
		return sw
	}
	for id, ends := range x.ends {
		if x.going[id] != never && island[ends[0]] != island[ends[1]] {
			a, b := root(ends[0]), root(ends[1])
			island[max(a, b)] = min(a, b)
		}
	}
	clear(x.roles)
	for sw := range island { // Each points to a lower one, which is done.
		island[sw] = island[island[sw]]
		x.roles[island[sw]] |= x.role[sw]
	}
}
