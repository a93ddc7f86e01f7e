package trace

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/foreign"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/route"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// Fault is what is wrong with a way, or empty.
type Fault string

// The faults, worst first.
const (
	// Bypass is a packet that gets from one region to another without passing the waypoints of their policy.
	Bypass Fault = "bypass"
	// Leak is a tenant's packet that is delivered elsewhere than at its service's port and VLAN, or another's that is delivered there.
	Leak Fault = "leak"
	// BrokenConstraint is a service's packet that is delivered by a path which its constraints forbid.
	BrokenConstraint Fault = "broken constraint"
	Loop             Fault = "loop"
	BlackHole        Fault = "black hole"
	// BrokenProtection is a port whose backup path leads elsewhere than back to the path.
	BrokenProtection Fault = "broken protection"
)

// Judge holds ways against a plan.
type Judge struct {
	plan     *plan.Plan
	policies map[[2]string][]plan.Role
	// services has those that start at each switch, and entrances those at each port and VLAN, the longest prefix first.
	services  map[ident.Switch][]plan.Service
	entrances map[entrance][]*plan.Service
}

type entrance struct {
	sw ident.Switch
	in plan.Attachment
}

// NewJudge returns the judge for a plan, and the applications' services of its version.
func NewJudge(p *plan.Plan, others ...plan.Service) *Judge {
	j := &Judge{p, map[[2]string][]plan.Role{}, map[ident.Switch][]plan.Service{}, map[entrance][]*plan.Service{}}
	for _, policy := range p.Policies() {
		j.policies[[2]string{policy.FromRegion, policy.ToRegion}] = policy.Via.List()
	}
	longestFirst := func(a, b plan.Service) int { return b.Prefix.Bits() - a.Prefix.Bits() }
	for _, s := range slices.SortedStableFunc(slices.Values(slices.Concat(p.Services(), others)), longestFirst) {
		for _, s := range s.Directions() {
			at := entrance{s.From, s.In}
			j.entrances[at] = append(j.entrances[at], &s)
			j.services[s.From] = append(j.services[s.From], s)
		}
	}
	return j
}

func (j *Judge) id(name string) ident.Switch {
	id, _ := j.plan.Named(name) // The flows and links are of the plan's own version.
	return id
}

// Named returns the service that has a name.
func (j *Judge) Named(name string) (plan.Service, bool) {
	for _, services := range j.services {
		if i := slices.IndexFunc(services, func(s plan.Service) bool { return s.Name == name && !s.Back }); i >= 0 {
			return services[i], true
		}
	}
	return plan.Service{}, false
}

// Service returns the service that should carry a packet, if any. One for its port and VLAN comes before one with no first port.
func (j *Judge) Service(p Packet) (plan.Service, bool) {
	if s, served := j.serviceAt(p.Switch, plan.Attachment{Port: p.Port, VLAN: p.Tag.VLAN}, p.Dst); served && (p.Tag.Known || s.In.VLAN == plan.WholePort) {
		return s, true
	}
	return j.serviceAt(p.Switch, plan.Attachment{}, p.Dst)
}

func (j *Judge) serviceAt(sw string, in plan.Attachment, dst netip.Addr) (plan.Service, bool) {
	for _, s := range j.entrances[entrance{j.id(sw), in}] {
		if s.Line || s.Prefix.Contains(dst) {
			return *s, true
		}
	}
	if in.Port != "" && in.VLAN != plan.WholePort {
		return j.serviceAt(sw, plan.Attachment{Port: in.Port, VLAN: plan.WholePort}, dst)
	}
	return plan.Service{}, false
}

// Packet returns one for a service's first address that no longer prefix takes, if there is one. A line's is an ARP frame.
func (j *Judge) Packet(s plan.Service) (Packet, bool) {
	if s.Line {
		return j.originOf(s).first(), true
	}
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
	return origin{End{j.plan.Switch(s.From).Name, cmp.Or(s.In.Port, foreign.HandOver)}, kind{prefix: s.Prefix, tag: Tag{uint16(s.In.StatedVLAN()), s.In.Port != ""}}}
}

// claimant returns the service for which a step asks whose a packet is.
func (j *Judge) claimant(at *Step, dst netip.Addr) (plan.Service, bool) {
	if at.Port == "" || at.Port == foreign.HandOver {
		return j.serviceAt(at.Switch, plan.Attachment{}, dst)
	}
	return j.serviceAt(at.Switch, plan.Attachment{Port: at.Port, VLAN: at.circuitVLAN}, dst)
}

// ServiceOn is Service for one way. Where that enters Cairn's bridge, it is the service that should take it there.
func (j *Judge) ServiceOn(p Packet, w Way) (plan.Service, bool) {
	for i := range w.Steps {
		if w.Steps[i].claims {
			return j.claimant(&w.Steps[i], p.Dst)
		}
	}
	return j.Service(p)
}

// owed reports whether the packet is a service's. One with no first port has only what the operator's flows hand over.
func (j *Judge) owed(p Packet, w Way) bool {
	s, served := j.ServiceOn(p, w)
	return served && (s.In.Port != "" || w.has(func(s *Step) bool { return s.claims }))
}

// Fault judges a way of a packet that comes into the network. A service's packet must be delivered, unless a filter drops it.
// Any other may be dropped, or never taken, but not lost on its way.
func (j *Judge) Fault(p Packet, w Way) Fault {
	switch {
	case w.Fate == Looped:
		return Loop
	case w.Fate == Unknown, w.Fate == Filtered:
		return ""
	case w.leaves() && j.misses(w, j.id(p.Switch), j.id(w.Last())):
		return Bypass
	case w.Fate == Delivered && j.leaks(p, w):
		return Leak
	case p.EthType != "" && !j.owed(p, w), w.Fate == Delivered, w.Fate == PassedOn: // Few networks mean to carry other frames than IP everywhere.
		return ""
	case j.owed(p, w), w.Fate == LinkDown, w.Fate == PortDown, w.Fate == NoTwin && len(w.Steps) > 1,
		slices.Contains([]Fate{Unmatched, NoRule, TurnedBack, NotTaken, NotForwarded}, w.Fate) && (Way{Steps: w.Steps[1:]}).has(func(s *Step) bool { return s.entered }):
		return BlackHole
	}
	return ""
}

// leaks reports whether a tenant's packet is delivered elsewhere than at its service's end, or a tenant is handed another's.
func (j *Judge) leaks(p Packet, w Way) bool {
	var claim *Step
	for i := range w.Steps {
		at := &w.Steps[i]
		if at.claims {
			claim = at
		}
		if at.deed != toCircuit {
			continue
		}
		s, served := j.claimant(claim, p.Dst)
		exit := plan.Attachment{Port: at.rule.Deliver.Circuit.Port, VLAN: uint16(at.rule.Deliver.Circuit.VLAN)}
		if served && (j.id(at.Switch) != s.To || exit != s.Out) || !served && claim.rule.Ingress.Port+exit.Port != "" {
			return true
		}
	}
	return claim == nil && j.owed(p, w)
}

// MayMiss reports whether a service's way cannot be followed further, and has yet to pass its waypoint.
func (j *Judge) MayMiss(s plan.Service, w Way) bool {
	return w.Fate == Unknown && j.misses(w, s.From, s.To)
}

func (j *Judge) misses(w Way, from, to ident.Switch) bool {
	due := j.policies[[2]string{j.plan.Switch(from).Region, j.plan.Switch(to).Region}]
	for i := 0; i < len(w.Steps) && len(due) > 0; i++ {
		if !w.inspects(i) {
			continue
		}
		if sw := j.plan.Switch(j.id(w.Steps[i].Switch)); !sw.Revoked {
			due = lawful.Past(due, sw.Role)
		}
	}
	return len(due) > 0
}

// inspects reports whether a step lets its switch decide on the packet. For a service only the waypoint does, and for any other packet the operator's flows.
func (w Way) inspects(step int) bool {
	at := &w.Steps[step]
	if at.Bridge != foreign.Operators || !at.entered {
		return at.deed == toWaypoint || at.deed == toAppliance
	}
	for i := step + 1; i < len(w.Steps) && !w.Steps[i].entered; i++ {
		if w.Steps[i].claims {
			return false
		}
	}
	return true
}

// faultOn is Fault, and also holds the links that a service's packet may cross against its constraints.
func (j *Judge) faultOn(n *Snapshot, p Packet, w Way) Fault {
	if fault := j.Fault(p, w); fault != "" || w.Fate != Delivered {
		return fault
	}
	service, _ := j.ServiceOn(p, w)
	if service.Constraints == "" || !j.owed(p, w) {
		return ""
	}
	taken := route.Route{Switches: []uint32{uint32(service.From)}}
	for i := 0; i < len(w.Steps) && w.Steps[i].deed != toCircuit; i++ {
		if s := &w.Steps[i]; s.deed == toLink || s.deed == toBackup {
			n.fabric().Extend(&taken, s.crossing.Switch, segment.Hops{s.crossing.Hop})
		}
	}
	if lawful.TermsOf(j.plan, service).Oversteps(taken) != lawful.None {
		return BrokenConstraint
	}
	return ""
}

// FaultFrom is that for a packet that may be on its way already. One that a link brings may have passed its firewall.
func (j *Judge) FaultFrom(n *Snapshot, p Packet, w Way) Fault {
	fault := j.faultOn(n, p, w)
	if fault == Bypass && p.byLiveLink(n) {
		return ""
	}
	return fault
}

// entrance reports whether a packet could be new to the network, and not one that has passed its
// firewall already. Anything may be plugged in where a link is down.
func (j *Judge) entrance(n *Snapshot, p Packet) bool {
	if p.byLiveLink(n) {
		return false
	}
	_, served := j.Service(p)
	return served || p.Port != "" || j.plan.Switch(j.id(p.Switch)).Role == netfile.Edge
}
