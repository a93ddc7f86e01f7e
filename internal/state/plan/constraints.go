package plan

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/route"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Constraints limits the paths of a service. It is an encoded pb.ServiceConstraints with its lists
// in order, so that equal constraints compare equal. It is empty if there are none.
type Constraints string

// ConstraintsOf encodes constraints, which may be nil.
func ConstraintsOf(c *pb.ServiceConstraints) Constraints {
	if c == nil {
		return ""
	}
	set := func(names []string) []string { return slices.Compact(slices.Sorted(slices.Values(names))) }
	return Constraints(encode(&pb.ServiceConstraints{
		AvoidSwitches: set(c.AvoidSwitches), AvoidLinks: set(c.AvoidLinks), AvoidDucts: set(c.AvoidDucts), MaxCost: c.MaxCost, DiverseFrom: c.DiverseFrom,
	}))
}

// Wire decodes the constraints. It gives nil if there are none.
func (c Constraints) Wire() *pb.ServiceConstraints {
	if c == "" {
		return nil
	}
	wire := new(pb.ServiceConstraints)
	_ = wire.UnmarshalVT([]byte(c)) // ConstraintsOf encoded it.
	return wire
}

// MaxAvoided bounds the switches, links and ducts that one service names.
const MaxAvoided = 64

// DiverseFrom returns the name of the service with which this one is to share no risk, if any.
func (s Service) DiverseFrom() string { return s.Constraints.Wire().GetDiverseFrom() }

// PairsWith reports whether two services of one owner and of one type name each other.
func (s Service) PairsWith(other Service) bool {
	return s.Name != other.Name && s.Line == other.Line && s.DiverseFrom() == other.Name && other.DiverseFrom() == s.Name
}

func (p *Plan) checkPair(s Service) error {
	if name := s.DiverseFrom(); name != "" {
		if other, _ := p.Service(name); !s.PairsWith(other) {
			return Unpaired
		}
	}
	return nil
}

// checkConstraints refuses a name that the plan lacks, since a misspelt one would avoid nothing without a word.
func (p *Plan) checkConstraints(s Service) error {
	c := s.Constraints.Wire()
	switch {
	case c == nil:
		return nil
	case len(c.AvoidSwitches)+len(c.AvoidLinks)+len(c.AvoidDucts) > MaxAvoided:
		return fmt.Errorf("it avoids over %d switches, links and ducts", MaxAvoided)
	case c.DiverseFrom != "" && netfile.CheckName(c.DiverseFrom) != nil:
		return Unpaired
	}
	for _, name := range c.AvoidSwitches {
		if sw, known := p.Named(name); !known {
			return fmt.Errorf("there is no switch %.80q to avoid", name)
		} else if sw == s.From || sw == s.To {
			return fmt.Errorf("it cannot avoid its own end, %s", name)
		}
	}
	for _, end := range c.AvoidLinks {
		if _, known := p.linkNamed(end); !known {
			return fmt.Errorf("there is no link at %.80q to avoid; name either end, as SWITCH:PORT", end)
		}
	}
	for _, name := range c.AvoidDucts {
		if len(p.LinksIn(name)) == 0 {
			return fmt.Errorf("there is no duct %.80q to avoid", name)
		}
	}
	return nil
}

func (p *Plan) linkNamed(end string) (uint32, bool) {
	name, port, _ := strings.Cut(end, ":")
	if sw, known := p.Named(name); known {
		return p.LinkAt(sw, port)
	}
	return 0, false
}

// LinksIn returns the ids of the links that lie in a duct, in order.
func (p *Plan) LinksIn(duct string) []uint32 {
	w := p.wiring
	w.ducting.Do(func() {
		w.ducted = map[string][]uint32{}
		for _, d := range p.ducts {
			link, _ := p.LinkAt(d.sw, d.port)
			for name := range strings.SplitSeq(string(d.ducts), ";") {
				w.ducted[name] = append(w.ducted[name], link)
			}
		}
	})
	return w.ducted[duct]
}

// Limits is a service's own constraints, by the ids of one wiring.
type Limits struct {
	Switches []uint32
	// MaxCost is 0 if there is none.
	MaxCost uint64
	// Gone has the links and ducts that are named, and that the plan no longer has.
	Gone []string

	links []uint32
	ducts []string
}

// Limits looks up what some constraints name. A link or duct that has since gone stands for the links that are now in its place.
func (p *Plan) Limits(constraints Constraints) Limits {
	c := constraints.Wire()
	l := Limits{MaxCost: c.GetMaxCost(), ducts: c.GetAvoidDucts()}
	for _, name := range c.GetAvoidSwitches() {
		sw, _ := p.Named(name) // No switch ever leaves a plan.
		l.Switches = append(l.Switches, uint32(sw))
	}
	for _, end := range c.GetAvoidLinks() {
		if link, wired := p.linkNamed(end); wired {
			l.links = append(l.links, link)
		} else {
			l.Gone, l.links = append(l.Gone, end), append(l.links, p.linksOnceNamed(linkName.of(end))...)
		}
	}
	for _, duct := range l.ducts {
		if len(p.LinksIn(duct)) == 0 {
			l.Gone, l.links = append(l.Gone, duct), append(l.links, p.linksOnceNamed(ductName.of(duct))...)
		}
	}
	slices.Sort(l.links)
	return l
}

// AllLinks returns the links to avoid, with those of the ducts.
func (l *Limits) AllLinks(p *Plan) []uint32 {
	all := slices.Clip(l.links)
	for _, duct := range l.ducts {
		all = append(all, p.LinksIn(duct)...)
	}
	return all
}

// Allow reports whether a route is within the limits.
func (l *Limits) Allow(p *Plan, r route.Route) bool {
	avoided := func(link uint32) bool {
		_, named := slices.BinarySearch(l.links, link)
		return named || slices.ContainsFunc(l.ducts, func(duct string) bool {
			_, in := slices.BinarySearch(p.LinksIn(duct), link)
			return in
		})
	}
	return (l.MaxCost == 0 || r.Cost <= l.MaxCost) && !slices.ContainsFunc(r.Links, avoided) &&
		!slices.ContainsFunc(r.Switches, func(sw uint32) bool { return slices.Contains(l.Switches, sw) })
}
