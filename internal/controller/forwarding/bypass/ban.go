package bypass

import (
	"math"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
)

// Bans is what the constraints of a link's services ask of its bypass. Either is nil if it asks nothing.
type Bans struct {
	// Firm is that of the services which take the bypass, and Wished that of those which are exempt from it too.
	Firm, Wished *lawful.Leeway
}

// bannedFlaws is those of a way that some of its link's services cannot take. It is above any sum of its hops'.
const bannedFlaws = 4 * math.MaxUint8

// Restrict sets those for the bypass of the packets that a switch sends to a link.
func (p *Planner) Restrict(from ident.Switch, link uint32, bans Bans) {
	a := p.arcFrom(from, link)
	if p.dirty.add(uint32(a)); bans == (Bans{}) {
		delete(p.bans, a)
	} else {
		p.bans[a] = &restriction{Bans: bans}
	}
}

type restriction struct {
	Bans
	// links has those of the bypass, as far as its rules lead.
	links []uint32
}

// Way returns the links of a restricted link's bypass, as far as its rules lead.
func (p *Planner) Way(from ident.Switch, link uint32) []uint32 {
	if r := p.bans[p.arcFrom(from, link)]; r != nil {
		return r.links
	}
	return nil
}

// flaws returns those that the bans give a way.
func (b Bans) flaws(links []uint32) int {
	switch {
	case !b.Firm.Allows(links):
		return unfit
	case !b.Wished.Allows(links):
		return bannedFlaws
	}
	return 0
}

// search finds a bypass that all of an arc's services may take, or else one for those that are not exempt.
func (p *Planner) search(protected arc, within scope, shunned ...ident.Switch) way {
	p.read = p.read[:0]
	var bans Bans
	if r := p.bans[protected]; r != nil && within != wired {
		bans = r.Bans
	}
	found := p.cheapest(protected, limits{within, shunned, bans.Wished})
	if found.arcs == nil && bans.Wished != nil {
		found = p.cheapest(protected, limits{within, shunned, bans.Firm})
		found.flaws += bans.flaws(linksOf(found.arcs))
	}
	found.read = p.read
	return found
}

func linksOf(arcs []arc) (links []uint32) {
	for _, a := range arcs {
		links = append(links, a.link())
	}
	return links
}
