package paths_test

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// epoch is what the operators and applications asked for, from one version on.
type epoch struct {
	from     uint64
	plan     *plan.Plan
	services []plan.Service
}

func takes(s plan.Service, in probe) bool {
	own := probeOf(s)
	return s.ID != 0 && own.sw == in.sw && own.circuit == in.circuit && (s.Line || s.Prefix.Contains(in.to))
}

// owner returns the service whose packet one is, or nil.
func (e *epoch) owner(in probe) (owner *plan.Service) {
	for i, s := range e.services {
		if takes(s, in) && (owner == nil || s.Prefix.Bits() > owner.Prefix.Bits()) {
			owner = &e.services[i]
		}
	}
	return owner
}

func (e *epoch) partner(s plan.Service) *plan.Service {
	i := slices.IndexFunc(e.services, func(o plan.Service) bool {
		return o.Owner == s.Owner && o.Back == s.Back && o.Name == s.Constraints.Wire().GetDiverseFrom()
	})
	if i < 0 {
		return nil
	}
	return &e.services[i]
}

// roles returns those that a service must pass. A line has one path, which must meet the policy of either direction.
func (e *epoch) roles(s plan.Service) []string {
	own, back := e.policy(s), e.policy(s.Reversed())
	if slices.Reverse(back); !s.Line {
		return own
	} else if len(back) > len(own) {
		own, back = back, own
	}
	if len(back) > 1 && !slices.Equal(own, back) || len(back) == 1 && !slices.Contains(own, back[0]) {
		return []string{"a role that no switch has"}
	}
	return own
}

func (e *epoch) policy(s plan.Service) []string {
	for _, p := range e.plan.Policies() {
		if p.FromRegion == e.plan.Switch(s.From).Region && p.ToRegion == e.plan.Switch(s.To).Region {
			return strings.Split(string(p.Via), ";")
		}
	}
	return nil
}

func (e *epoch) screened(s plan.Service, t *trip) bool {
	due := e.roles(s)
	for _, sw := range t.filtered {
		if len(due) > 0 && string(e.plan.Switch(sw).Role) == due[0] {
			due = due[1:]
		}
	}
	return len(due) == 0
}

func endsAt(s plan.Service, t *trip) bool {
	return s.To == t.at() && s.Out.Port == t.out.Circuit.Port && s.Out.VLAN == uint16(t.out.Circuit.VLAN)
}

func (e *epoch) ducts(l plan.Link) []string {
	return strings.FieldsFunc(string(e.plan.Ducts(l)), func(c rune) bool { return c == ';' })
}

// forbids reports whether a service must avoid a link, or a switch at its ends.
func (e *epoch) forbids(s plan.Service, l plan.Link) bool {
	c := s.Constraints.Wire()
	for _, sw := range [...]ident.Switch{l.A, l.B} {
		if name := e.plan.Switch(sw).Name; slices.Contains(c.GetAvoidSwitches(), name) || slices.Contains(c.GetAvoidLinks(), name+":"+l.From(sw).Port) {
			return true
		}
	}
	return slices.ContainsFunc(e.ducts(l), func(duct string) bool { return slices.Contains(c.GetAvoidDucts(), duct) })
}

// earlierReleaseDecides is set by testdata/mixed.sh. That release gives each leg's backup all the cost that a path has to spare.
var earlierReleaseDecides bool

// keeps reports whether a trip kept to a service's constraints. A cost holds by the plan's costs.
func (e *epoch) keeps(s plan.Service, t *trip) bool {
	var cost uint64
	for _, l := range t.links {
		if cost += uint64(l.Floor); e.forbids(s, l) {
			return false
		}
	}
	most := s.Constraints.Wire().GetMaxCost()
	return most == 0 || cost <= most || t.out == nil || earlierReleaseDecides && t.backups > 1
}

func (e *epoch) fallTogether(a, b plan.Link) bool {
	x, y := e.ducts(a), e.ducts(b)
	if len(x) == 0 || len(y) == 0 {
		return a.A == b.A && a.B == b.B
	}
	return slices.ContainsFunc(x, func(duct string) bool { return slices.Contains(y, duct) })
}

// shared names a risk that the trips of a pair have in common, if there is one.
func (e *epoch) shared(a, b plan.Service, ofA, ofB *trip) string {
	for _, sw := range ofA.switches {
		if slices.Contains(ofB.switches, sw) && (sw != a.From && sw != a.To || sw != b.From && sw != b.To) {
			return fmt.Sprint("switch ", sw)
		}
	}
	for _, l := range ofA.links {
		if slices.ContainsFunc(ofB.links, func(o plan.Link) bool { return e.fallTogether(l, o) }) {
			return fmt.Sprint("link ", l)
		}
	}
	return ""
}

const unreachable = 1 << 40

// cheapest is the least cost from one switch to another by way of some roles, by relaxing every link until nothing changes.
func (e *epoch) cheapest(links []plan.Link, cost func(plan.Link) uint64, from, to ident.Switch, roles []string) uint64 {
	at := slices.Repeat([]uint64{unreachable}, e.plan.NumSwitches())
	at[from] = 0
	for stage := 0; ; stage++ {
		for changed := true; changed; {
			changed = false
			for _, l := range links {
				if c := cost(l); max(at[l.A], at[l.B]) > min(at[l.A], at[l.B])+c {
					at[l.A], at[l.B], changed = min(at[l.A], at[l.B]+c), min(at[l.B], at[l.A]+c), true
				}
			}
		}
		if stage == len(roles) {
			return at[to]
		}
		for sw := range at {
			if string(e.plan.Switch(ident.Switch(sw)).Role) != roles[stage] {
				at[sw] = unreachable
			}
		}
	}
}

// simplePaths lists the ways between two switches that come to none twice.
func simplePaths(links []plan.Link, so trip, to ident.Switch) (all []trip) {
	if so.at() == to {
		return []trip{so}
	}
	for _, l := range links {
		if next := l.From(so.at()).Peer; (l.A == so.at() || l.B == so.at()) && !slices.Contains(so.switches, next) && len(all) < 300 {
			all = append(all, simplePaths(links, trip{switches: append(slices.Clip(so.switches), next), links: append(slices.Clip(so.links), l)}, to)...)
		}
	}
	return all
}
