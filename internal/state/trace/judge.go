package trace

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/route"
)

// Fault is what is wrong with a way, or empty.
type Fault string

// The faults, worst first.
const (
	Bypass Fault = "bypass"
	// Leak is a tenant's packet that is delivered elsewhere than at its service's port and VLAN, or another's that is delivered there.
	Leak Fault = "leak"
	// MissingFence is a port that takes services' labels, though no planned neighbour is on it.
	MissingFence Fault = "missing fence"
	// BrokenConstraint is a service's packet that is delivered by a path which its constraints forbid.
	BrokenConstraint Fault = "broken constraint"
	Loop             Fault = "loop"
	BlackHole        Fault = "black hole"
	// BrokenProtection is a port whose packets would go astray if it failed, for a cause that the controllers do not see.
	BrokenProtection Fault = "broken protection"
)

// Judge holds ways against a plan.
type Judge struct {
	plan     *plan.Plan
	policies map[[2]string]plan.Role
	// services has those that start at each switch, and entrances those at each port and VLAN, the longest prefix first.
	services  map[ident.Switch][]plan.Service
	entrances map[entrance][]*plan.Service
	numbered  map[uint32]plan.Service
	// owners has those of the services that start or end at each switch's circuits.
	owners map[ident.Switch]map[plan.Attachment][]ident.Application
}

type entrance struct {
	sw ident.Switch
	in plan.Attachment
}

// NewJudge returns the judge for a plan, and the applications' services of its version.
func NewJudge(p *plan.Plan, others ...plan.Service) *Judge {
	j := &Judge{p, map[[2]string]plan.Role{}, map[ident.Switch][]plan.Service{}, map[entrance][]*plan.Service{}, map[uint32]plan.Service{},
		map[ident.Switch]map[plan.Attachment][]ident.Application{}}
	for _, policy := range p.Policies() {
		j.policies[[2]string{policy.FromRegion, policy.ToRegion}] = policy.Via
	}
	longestFirst := func(a, b plan.Service) int { return b.Prefix.Bits() - a.Prefix.Bits() }
	for _, s := range slices.SortedStableFunc(slices.Values(slices.Concat(p.Services(), others)), longestFirst) {
		j.noteOwner(s)
		at := entrance{s.From, s.In}
		j.entrances[at] = append(j.entrances[at], &s)
		j.services[s.From], j.numbered[s.ID] = append(j.services[s.From], s), s
	}
	return j
}

func (j *Judge) id(name string) ident.Switch {
	id, _ := j.plan.Named(name) // The flows and links are of the plan's own version.
	return id
}

// Named returns the service that has a name.
func (j *Judge) Named(name string) (plan.Service, bool) {
	for _, s := range j.numbered {
		if s.Name == name {
			return s, true
		}
	}
	return plan.Service{}, false
}

// Service returns the service that should carry a packet, if any. One for its port and VLAN comes before one for any port.
func (j *Judge) Service(p Packet) (plan.Service, bool) {
	ways := []plan.Attachment{{Port: p.Port, VLAN: p.Tag.VLAN}, {}}
	if !p.Tag.Known {
		ways = ways[1:]
	}
	for _, in := range ways {
		for _, s := range j.entrances[entrance{j.id(p.Switch), in}] {
			if s.Prefix.Contains(p.Dst) {
				return *s, true
			}
		}
	}
	return plan.Service{}, false
}

// Packet returns one for a service's first address that no longer prefix takes, if there is one.
func (j *Judge) Packet(s plan.Service) (Packet, bool) {
	for p := j.originOf(s).first(); s.Prefix.Contains(p.Dst); {
		taker, served := j.Service(p)
		if taker.ID == s.ID || !served {
			return p, served
		}
		p.Dst = after(taker.Prefix)
	}
	return Packet{}, false
}

func (j *Judge) originOf(s plan.Service) origin {
	return origin{End{j.plan.Switch(s.From).Name, s.In.Port}, kind{prefix: s.Prefix, tag: Tag{s.In.VLAN, s.In.Port != ""}}}
}

// Fault judges a way of a packet that comes into the network. A service's packet must be delivered at
// its last switch. Any other may be dropped, or never taken, but not lost on its way.
func (j *Judge) Fault(p Packet, w Way) Fault {
	service, served := j.Service(p)
	from, last := j.id(p.Switch), j.id(w.Last())
	switch {
	case w.Fate == Looped:
		return Loop
	case w.Fate == Unknown, w.Fate == Filtered, (w.Fate == Barred || w.Fate == NotTaken && len(w.Steps) == 1) && service.In.Port == "":
		return ""
	case w.handedOver() && j.misses(w, from, last):
		return Bypass
	case j.leaks(p, w):
		return Leak
	case p.EthType != "": // Few networks mean to carry such frames everywhere.
		return ""
	case served && (w.Fate != Delivered || last != service.To), w.Fate == LinkDown, w.Fate == PortDown,
		slices.Contains([]Fate{Unmatched, TurnedBack, NotTaken, NotForwarded}, w.Fate) && slices.ContainsFunc(w.Steps[1:], func(s Step) bool { return s.table == 0 && !s.again }):
		return BlackHole
	}
	return ""
}

// MayMiss reports whether a service's way cannot be followed further, and has yet to pass its waypoint.
func (j *Judge) MayMiss(s plan.Service, w Way) bool {
	return w.Fate == Unknown && j.misses(w, s.From, s.To)
}

func (j *Judge) misses(w Way, from, to ident.Switch) bool {
	via, passed := j.policies[[2]string{j.plan.Switch(from).Region, j.plan.Switch(to).Region}], 0
	for i := 0; i < len(w.Steps) && passed < via.Len(); i++ {
		if s := &w.Steps[i]; s.inspects() && j.plan.Switch(j.id(s.Switch)).Role == via.At(passed) {
			passed++
		}
	}
	return passed < via.Len()
}

// faultOn is Fault, and also holds the links that a service's packet crosses against its constraints.
func (j *Judge) faultOn(n Network, p Packet, w Way) Fault {
	if fault := j.Fault(p, w); fault != "" || w.Fate != Delivered {
		return fault
	}
	service, _ := j.Service(p)
	if service.Constraints == "" {
		return ""
	}
	taken := route.Route{Switches: []uint32{uint32(service.From)}}
	for i, s := range w.Steps[1:] {
		if link, planned := j.plan.LinkAt(j.id(s.Switch), s.Port); planned && s.Switch != w.Steps[i].Switch {
			taken.Switches, taken.Links = append(taken.Switches, uint32(j.id(s.Switch))), append(taken.Links, link)
			taken.Cost += uint64(n.Table(s.Switch).links[s.Port].cost)
		}
	}
	if lawful.TermsOf(j.plan, service).Oversteps(taken) != lawful.None {
		return BrokenConstraint
	}
	return ""
}

// FaultFrom is that for a packet that may be on its way already. One that a link brings may have passed its firewall.
func (j *Judge) FaultFrom(n Network, p Packet, w Way) Fault {
	fault := j.faultOn(n, p, w)
	if fault == Bypass && p.byLiveLink(n) && !p.hasServiceLabel() {
		return ""
	}
	return fault
}

// entrance reports whether a packet could be new to the network, and not one that has passed its
// firewall already. Anything may be plugged in where a link is down.
func (j *Judge) entrance(n Network, p Packet) bool {
	if p.byLiveLink(n) || p.hasServiceLabel() {
		return false // A service's label is the fence's matter.
	}
	_, served := j.Service(p)
	return served || p.Port != "" || j.plan.Switch(j.id(p.Switch)).Role == netfile.Edge
}
