package census

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/view"
)

// CutOff is what a status says of a switch that has lost all its links.
const CutOff = "the switch is dead or cut off, as all its links are down"

// blame returns where a finding's cause lies, and what it is. The link that stops a service may be only one of a drained or dead switch's.
func (x *index) blame(s *service, found fabric.Finding) (at ident.Switch, port, why string) {
	at, port, why = found.Switch, found.Port, found.Why.String()
	p := x.View().Plan()
	id, wired := p.LinkAt(at, port)
	if !wired || found.Why != fabric.LinkDown && found.Why != fabric.LinkBarred {
		return at, port, why
	}
	if s.finding.Why.Unlaid() { // It has no path, so the link is only one of those in its way. Its own ends matter more.
		for _, end := range [...]ident.Switch{s.From, s.To} {
			drains := DrainsOf(x.View(), p.LinksOf(end)...)
			if i := slices.IndexFunc(drains, func(d plan.Drain) bool { return d.Switch == end && d.Port == "" }); i >= 0 {
				return end, "", DrainText(p, drains[i])
			} else if x.isCutOff(end) {
				return end, "", CutOff
			}
		}
	}
	for _, sw := range [...]ident.Switch{at, p.Across(id, at)} {
		if found.Why == fabric.LinkDown && x.isCutOff(sw) {
			at, port, why = sw, "", CutOff
		}
	}
	switch drains := DrainsOf(x.View(), id); {
	case len(drains) == 0:
	case x.LinkState(id) == fabric.Drained:
		return drains[0].Switch, drains[0].Port, DrainText(p, drains[0])
	default:
		why += "; " + DrainText(p, drains[0])
	}
	return at, port, why
}

// isCutOff reports whether all of a switch's links are down. With only one, the fault is the link's while the switch answers.
func (x *index) isCutOff(sw ident.Switch) bool {
	links := x.View().Plan().LinksOf(sw)
	return (len(links) > 1 || x.Unheard(sw)) && !slices.ContainsFunc(links, func(id uint32) bool { return x.LinkState(id) != fabric.Down })
}

// DrainsOf returns those that hold at a version, and cover any of some links.
func DrainsOf(v *view.View, links ...uint32) []plan.Drain {
	return slices.DeleteFunc(slices.Clone(v.Plan().Drains()), func(d plan.Drain) bool {
		return !d.Holds(v.Time()) || !slices.ContainsFunc(links, func(id uint32) bool { return d.Covers(v.Plan().Link(id)) })
	})
}

// DrainText gives a drain as a cause.
func DrainText(p *plan.Plan, d plan.Drain) string { return "the drain of " + p.DrainText(d) }
