package lawful

import (
	"math"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/lawful/diverse"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/route"
)

// Leeway is what some services allow the backup of a link that they cross. A nil Leeway allows any.
//
// A backup is laid ahead of a failure, and must hold with no controller there. So its links count at their floors.
type Leeway struct {
	plan *plan.Plan
	// links has those that are forbidden, by themselves or by an end.
	links   map[uint32]bool
	maxCost uint64
}

// NewLeeway returns that of no service yet.
func NewLeeway(p *plan.Plan) *Leeway {
	return &Leeway{p, map[uint32]bool{}, math.MaxUint64}
}

// Margin is how far a service's packets may stray from its path.
type Margin struct {
	diverse.Ban
	// Cost is how much dearer their way may be.
	Cost uint64
}

// Spare returns how much dearer a path of some cost, which keeps to the terms, may become.
func (t Terms) Spare(cost uint64) uint64 {
	const plenty = math.MaxUint64 / 2
	if t.Limits == nil || t.Limits.MaxCost == 0 {
		return plenty
	}
	return min(plenty, t.Limits.MaxCost-cost)
}

// Margin returns that of such a path. The ban is what a partner's path adds to the terms.
func (t Terms) Margin(path route.Route, ban diverse.Ban) Margin {
	m := Margin{ban, t.Spare(path.Cost)}
	if t.Limits == nil {
		return m
	}
	m.Switches, m.Links = slices.Concat(ban.Switches, t.Limits.Switches), slices.Concat(ban.Links, t.Limits.AllLinks(t.Plan))
	return m
}

// Narrow adds a service, for which the link costs so much.
func (l *Leeway) Narrow(m Margin, linkCost uint64) {
	for _, sw := range m.Switches {
		for _, link := range l.plan.LinksOf(ident.Switch(sw)) {
			l.links[link] = true
		}
	}
	for _, link := range m.Links {
		l.links[link] = true
	}
	l.maxCost = min(l.maxCost, m.Cost+linkCost)
}

// MayUse reports whether a backup may have a link.
func (l *Leeway) MayUse(link uint32) bool { return l == nil || !l.links[link] }

// Allows reports whether a backup may have all of some links.
func (l *Leeway) Allows(links []uint32) bool {
	if l == nil {
		return true
	}
	var cost uint64
	for _, link := range links {
		if cost += uint64(l.plan.Link(link).Floor); cost > l.maxCost || !l.MayUse(link) {
			return false
		}
	}
	return true
}
