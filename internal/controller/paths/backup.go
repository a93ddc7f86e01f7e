package paths

import (
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/lawful/diverse"
	"github.com/cairn-sdn/cairn/internal/state/route"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// flaw is what is wrong with a link of a backup. A backup has the worst of its links'.
type flaw uint8

const (
	flawless flaw = iota
	isShaky
	// meetsNeighbour protects the link only, and not the switch at its end.
	meetsNeighbour
	sharesRisk
	useless
)

// leeway is what the constraints of some services allow a backup. Its zero value allows any.
type leeway struct {
	*lawful.Leeway
	ban diverse.Ban
	// costed says that a cost bounds it, so that the way with the fewest hops may not do where another would.
	costed bool
	// reserved says that it may only be way, which may be nil.
	reserved bool
	way      segment.Hops
}

// spareOf returns what one backup may add to the cost of a path with so many legs, each of which may be on one.
func spareOf(t *fabric.Terms, cost uint64, legs int) uint64 {
	if t.OneBackupALeg() {
		return t.Spare(cost) / uint64(max(1, legs))
	}
	return t.Spare(cost)
}

// narrow adds a service that has so much cost to spare, and which must also keep to a ban.
func (x *index) narrow(l *leeway, t *fabric.Terms, spare uint64, ban diverse.Ban, c fabric.Crossing) {
	if l.Leeway == nil {
		l.Leeway = lawful.NewLeeway(x.plan)
	}
	spared := x.Cost(c.Switch, c.Hop)
	if peer, _, _ := x.Hop(c.Switch, c.Hop); c.Next != 0 {
		spared += x.Cost(peer, c.Next)
	}
	margin := t.Margin(route.Route{}, ban)
	margin.Cost = spare
	l.Narrow(margin, spared)
	l.ban = diverse.Ban{Switches: append(l.ban.Switches, margin.Switches...), Links: append(l.ban.Links, margin.Links...)}
	l.costed = l.costed || t.Limits.MaxCost > 0
}

// reserve holds a backup to what the chain of one of a pair has reserved for it.
func (l *leeway) reserve(c *fabric.Chain, at fabric.Crossing) {
	var way segment.Hops
	if egress := c.Egress(); egress != nil {
		if i := slices.IndexFunc(egress.Reserved, func(w segment.Way) bool { return w.From == at.Switch && w.Protects == at.Turn }); i >= 0 {
			way = egress.Reserved[i].Hops
		}
	}
	if l.reserved && !slices.Equal(l.way, way) {
		way = nil
	}
	l.reserved, l.way = true, way
}

func (x *index) allows(l *leeway, from ident.Switch, hops segment.Hops) bool {
	if l.Leeway == nil {
		return true
	}
	var reach route.Route
	x.Extend(&reach, from, hops)
	return l.Allows(reach.Links) && (!l.reserved || slices.Equal(hops, l.way))
}

// leewayOf returns that of all a turn's services. It is not ok if none has the turn's class under its present terms.
func (x *index) leewayOf(t *turn) (l leeway, ok bool) {
	if t.Class == segment.Unconstrained {
		return l, true
	}
	var alike set[string] // Those that share a class mostly have the same constraints.
	for _, id := range x.presentUsers(t) {
		s := x.services.at(id)
		if s.class != t.Class || t.Class == segment.Unprotected || alike.has(string(s.Constraints)) {
			continue
		}
		if s.costed && !s.whole { // What its path leaves of its cost is not known.
			return l, false
		}
		terms := x.Terms(&s.Service)
		if x.narrow(&l, terms, s.spare, diverse.Ban{}, t.Crossing); s.paired {
			l.reserve(terms.Current(), t.Crossing)
		}
		alike.put(string(s.Constraints), !s.paired && !s.costed)
	}
	return l, l.Leeway != nil
}

// unlawfulBackups returns the places of those that a chain of the present constraints would take on a leg, and may not.
// One that goes round a link which has left the plan leads where nobody can follow.
func (x *index) unlawfulBackups(b *book, chain *fabric.Chain, spare uint64, from ident.Switch, send *segment.Send) (places []fabric.Place) {
	crossings, _, _ := x.AppendCrossings(make([]fabric.Crossing, 0, 32), from, send.Class, send.Hops)
	for _, c := range crossings {
		key, hops := x.Backup(c)
		if c.BackupKey = key; hops == nil {
			continue
		}
		var l leeway
		if x.narrow(&l, b.Terms, spare, diverse.Ban{}, c); b.service.paired && chain.Egress() != nil {
			l.reserve(chain, c)
		}
		if _, planned := x.Target(c); !planned || !x.allows(&l, c.Switch, hops) {
			places = append(places, fabric.Place{Switch: c.Switch, Key: key.Backup(nil).Entry().Key})
		}
	}
	return places
}

// clearing returns the removal of the backups that a chain may not take once it is laid. They are from before a change of the ducts, or
// of another of the owner's services whose class is the same by chance.
func (x *index) clearing(b *book, c *fabric.Chain, l layout) (steps []step) {
	if b.Limits == nil {
		return nil
	}
	var path route.Route
	for i, leg := range l.legs {
		x.Extend(&path, l.stops[i].Switch, leg)
	}
	for i, leg := range l.legs {
		for _, at := range x.unlawfulBackups(b, c, spareOf(b.Terms, path.Cost, len(l.legs)), l.stops[i].Switch, &segment.Send{Class: b.Class(c), Hops: leg}) {
			e, _, _ := x.Entry(at)
			steps = append(steps, removal(at.Switch, e))
		}
	}
	return steps
}

// guarded is a crossing, with what its backup should keep off.
type guarded struct {
	x *index
	fabric.Crossing
	neighbour, target ident.Switch
	failed            []uint32
	// ducts has the links of each duct that a failed one lies in, in order.
	ducts [][]uint32
}

func (x *index) guard(c fabric.Crossing) *guarded {
	g := &guarded{x: x, Crossing: c, failed: x.Links(c.Switch, c.Hop)}
	g.neighbour, _, _ = x.Hop(c.Switch, c.Hop)
	g.target, _ = x.Target(c)
	var ducts set[string]
	for _, id := range g.failed {
		for duct := range strings.FieldsFuncSeq(string(x.plan.Risk(id).Ducts), func(c rune) bool { return c == ';' }) {
			if ducts.put(duct, true) {
				g.ducts = append(g.ducts, x.plan.LinksIn(duct))
			}
		}
	}
	return g
}

func (g *guarded) flawOf(link uint32) flaw {
	ends := g.x.ends[link]
	if ends[0] != g.neighbour && ends[1] != g.neighbour {
		return g.flawApart(link, flawless)
	}
	if g.x.across(link, g.neighbour) == g.Switch {
		risk := g.x.plan.Risk(link)
		if slices.Contains(g.failed, link) {
			return useless
		} else if slices.ContainsFunc(g.failed, func(id uint32) bool { return risk.Shares(new(g.x.plan.Risk(id))) }) {
			return sharesRisk
		}
	}
	if g.Next != 0 {
		return g.flawApart(link, meetsNeighbour)
	}
	return g.flawApart(link, flawless)
}

func (g *guarded) flawApart(link uint32, least flaw) flaw {
	switch {
	case slices.ContainsFunc(g.ducts, func(duct []uint32) bool { return within([]uint32{link}, duct) }):
		return sharesRisk
	case g.x.going[link] == shaky:
		return max(least, isShaky)
	}
	return least
}

// flaw judges a backup that the switch has, which may be nil.
func (g *guarded) flaw(hops segment.Hops) (worst flaw) {
	if end, state := g.x.Travel(g.Switch, hops); hops == nil || end != g.target || state != fabric.Open && state != fabric.Unknown {
		return useless
	}
	at := g.Switch
	for _, a := range hops {
		best := useless
		for _, id := range g.x.Members(at, a) {
			if g.x.LinkState(id).Carries() {
				best = min(best, g.flawOf(id))
			}
		}
		worst = max(worst, best)
		at, _, _ = g.x.Hop(at, a)
	}
	return worst
}

// backup returns the one with the least flaw within a leeway, if that is less than a bound.
func (w *work) backup(g *guarded, l *leeway, bound flaw) (best segment.Hops) {
	if l.reserved {
		if g.flaw(l.way) < bound && w.allows(l, g.Switch, l.way) {
			return l.way
		}
		return nil
	}
	for bound > flawless {
		links := w.fewestHops(g.Switch, g.target, func(link uint32) bool { return g.flawOf(link) < bound && l.MayUse(link) })
		if links != nil && l.costed && !l.Allows(links) {
			links = w.cheapest(g, l, bound)
		}
		hops := w.hops(g.Switch, links, l.Leeway == nil)
		for i, at := 0, g.Switch; i < len(links); i, at = i+1, w.across(links[i], at) {
			if !slices.Contains(w.Members(at, hops[i]), links[i]) { // The members may all lie in the duct that it keeps out of.
				hops[i] = w.Numbers(at, links[i]).Own
			}
		}
		if links == nil || !l.Allows(links) || hops.Size() > segment.MaxBackupSize {
			break
		}
		worst := flawless
		for _, link := range links {
			worst = max(worst, g.flawOf(link))
		}
		best, bound = hops, worst
	}
	return best
}

// cheapest is the search by cost, for a backup with less than some flaw.
func (w *work) cheapest(g *guarded, l *leeway, bound flaw) []uint32 {
	links := slices.Clone(l.ban.Links)
	for _, id := range w.plan.LinksOf(g.neighbour) {
		if g.flawOf(id) >= bound {
			links = append(links, id)
		}
	}
	if bound <= sharesRisk {
		links = append(links, slices.Concat(g.ducts...)...)
	}
	r, ok := w.open().Avoiding(l.ban.Switches, links).Segment(uint32(g.Switch), uint32(g.target))
	if !ok || slices.ContainsFunc(r.Links, func(id uint32) bool { return g.flawOf(id) >= bound }) {
		return nil
	}
	return r.Links
}
