package change

import (
	"slices"
	"strings"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Undrain returns the on-call change that ends the own drain of a link or switch. If a link has none, it ends
// those for its ducts, to which CheckUndrain objects. It gives ErrEmpty if there are neither.
func Undrain(base *plan.Plan, now time.Time, target netfile.Port) (*Proposal, error) {
	aimed, err := Aim(base, target)
	if err != nil {
		return nil, err
	}
	if own, found := drainOf(base, aimed, now); found {
		return undrain(base, now, []plan.Drain{own})
	}
	return undrain(base, now, drainsAt(base, now, aimed.SameTarget))
}

// UndrainDuct is Undrain for the drains that were made for a duct, even if their links have left it. If there are none, it
// ends its links' own drains, and those for ducts that they no longer lie in, as after a new name.
func UndrainDuct(base *plan.Plan, now time.Time, duct string) (*Proposal, error) {
	if own := drainsAt(base, now, func(d plan.Drain) bool { return d.Duct == duct }); len(own) > 0 {
		return undrain(base, now, own)
	}
	aimed, err := aimAtDuct(base, duct)
	if err != nil {
		return nil, err
	}
	return undrain(base, now, drainsAt(base, now, func(d plan.Drain) bool {
		link, _ := base.LinkAt(d.Switch, d.Port)
		return slices.ContainsFunc(aimed, d.SameTarget) && !slices.Contains(base.LinksIn(d.Duct), link)
	}))
}

func drainsAt(p *plan.Plan, now time.Time, picks func(plan.Drain) bool) []plan.Drain {
	return slices.DeleteFunc(slices.Clone(p.Drains()), func(d plan.Drain) bool { return !d.Holds(now.UnixMicro()) || !picks(d) })
}

func undrain(base *plan.Plan, now time.Time, ended []plan.Drain) (*Proposal, error) {
	if len(ended) == 0 {
		return nil, ErrEmpty
	}
	edit := new(pb.PlanEdit)
	for _, d := range ended {
		edit.Undrain = append(edit.Undrain, d.Wire().Target)
	}
	return onCall(base, now, edit)
}

// CheckUndrain objects to the end of each drain that may have been made for other work than that on a duct or, with none, on the link itself.
func CheckUndrain(p *Proposal, now time.Time, duct string) error {
	ended := p.cutShort(now)
	if !p.Base.DrainsNameDucts() && duct != "" && areOneDuctsAlone(p.Base, duct, ended) {
		return nil
	}
	var others []string
	for _, d := range ended {
		if d.Duct != duct {
			others = append(others, p.Base.DrainText(d))
		}
	}
	return objectTo("ended", others, "this would end drains that may be for other work: %s", some(others, "; "))
}

// StillDrained describes the drains that go on holding the links of those that an on-call change ends.
func (p *Proposal) StillDrained(now time.Time) (texts []string) {
	ended := p.cutShort(now)
	for _, d := range drainsAt(p.Next, now, func(d plan.Drain) bool { return slices.ContainsFunc(ended, d.SameTarget) }) {
		texts = append(texts, p.Next.DrainText(d))
	}
	return texts
}

// areOneDuctsAlone judges drains that cannot name their duct. They must cover it, end together, and cover no other duct.
func areOneDuctsAlone(p *plan.Plan, duct string, drains Drains) bool {
	covers := func(duct string) bool {
		return !slices.ContainsFunc(p.LinksIn(duct), func(id uint32) bool {
			return !slices.ContainsFunc(p.Drains(), func(d plan.Drain) bool { return d.Port != "" && d.Covers(p.Link(id)) })
		})
	}
	judged := map[string]bool{duct: true}
	for _, d := range drains {
		if d.Until != drains[0].Until {
			return false
		}
		id, _ := p.LinkAt(d.Switch, d.Port)
		for other := range strings.SplitSeq(string(p.Ducts(p.Link(id))), ";") {
			if !judged[other] && covers(other) {
				return false
			}
			judged[other] = true
		}
	}
	return covers(duct)
}
