package change

import (
	"context"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Cabling is what a version shows of the links, planned or not. With any plan it gives that plan's
// routes. The nil Cabling stands for a network that is not built yet: it has just the planned links.
type Cabling struct {
	wire *pb.PlanCabling
	// up gives each link's own cost, or evidence.PlanCost. Its keys have no floor.
	up map[plan.Link]uint32
	// shut has those of them that carry no service, either way.
	shut map[plan.Link]bool
	// written has the applications' services.
	written []plan.Service
	// idle has the switches that take no services. A change's file does not keep them.
	idle map[ident.Switch]bool
}

// CablingOf takes the network of some version with its switches' conditions and its applications' services, and a plan that numbers its
// switches. With nil conditions, every switch and link is taken to carry services.
func CablingOf(p *plan.Plan, network client.Network, conditions map[string]client.Conditions, asOf client.AsOf, written ...plan.Service) *Cabling {
	wire := &pb.PlanCabling{Version: asOf.Version, Time: asOf.Time.UnixMicro()}
	forwards := func(sw string) bool { return conditions == nil || conditions[sw].Forwards }
	shuts := func(sw, port string, planned bool) bool {
		fault, has := conditions[sw].Fault(port, "no_room", "gate_shut")
		return has && (planned || fault.Kind == "no_room") // A gate opens once its link is planned.
	}
	contested := map[string]bool{}
	for _, s := range network.Switches {
		contested[s.Name] = s.Contested
	}
	for _, l := range network.Links {
		a, aKnown := p.Named(l.A)
		if b, bKnown := p.Named(l.B); l.Up && aKnown && bKnown && !contested[l.A] && !contested[l.B] {
			up := &pb.PlanLink{A: uint32(a), APort: l.APort, B: uint32(b), BPort: l.BPort, Floor: l.Cost}
			if wire.Up = append(wire.Up, up); l.PlanCost {
				up.Floor = evidence.PlanCost
			}
			// Among switches that take no services, a change is judged by the paths that those would have.
			if forwards(l.A) != forwards(l.B) || shuts(l.A, l.APort, l.Floor != 0) || shuts(l.B, l.BPort, l.Floor != 0) {
				wire.Shut = append(wire.Shut, up)
			}
		}
	}
	unheard := map[string]bool{}
	for _, s := range network.Switches {
		if id, known := p.Named(s.Name); known && s.Absent {
			wire.Absent = append(wire.Absent, uint32(id))
		}
		unheard[s.Name] = s.Absent || s.Restored
	}
	idle := map[ident.Switch]bool{}
	unfiltering := func(f client.Fault) bool {
		return f.Kind == "filter_lost" && f.Port == "" || f.Kind == "appliance_cut_off"
	}
	for id := range uint32(p.NumSwitches()) {
		name := p.Switch(ident.Switch(id)).Name
		if idle[ident.Switch(id)] = !forwards(name); unheard[name] || !forwards(name) || slices.ContainsFunc(conditions[name].Faults, unfiltering) {
			wire.Deaf = append(wire.Deaf, id)
		}
	}
	for _, s := range written {
		wire.Written = append(wire.Written, s.Record())
	}
	c := parseCabling(wire)
	c.idle = idle
	return c
}

func linkOf(l *pb.PlanLink) plan.Link {
	return plan.Wire{Port: l.APort, Peer: ident.Switch(l.B), PeerPort: l.BPort}.Link(ident.Switch(l.A))
}

func parseCabling(wire *pb.PlanCabling) *Cabling {
	if wire == nil {
		return nil
	}
	c := &Cabling{wire: wire, up: make(map[plan.Link]uint32, len(wire.Up)), shut: map[plan.Link]bool{}}
	for _, record := range wire.Written {
		if s, err := plan.DecodeService(record); err == nil {
			c.written = append(c.written, s)
		}
	}
	for _, l := range wire.Up {
		c.up[linkOf(l)] = min(l.Floor, evidence.MaxCost)
	}
	for _, l := range wire.Shut {
		c.shut[linkOf(l)] = true
	}
	slices.Sort(wire.Absent)
	return c
}

func (c *Cabling) encode() *pb.PlanCabling {
	if c == nil {
		return nil
	}
	return c.wire
}

func unpriced(l plan.Link) plan.Link {
	l.Floor = 0
	return l
}

// cost returns a planned link's own cost or evidence.PlanCost, if the link is up.
func (c *Cabling) cost(l plan.Link) (_ uint32, up bool) {
	if c == nil {
		return evidence.PlanCost, true
	}
	cost, up := c.up[unpriced(l)]
	return cost, up
}

// judge returns a planned link as a view with this cabling would hold it, but for drains.
func (c *Cabling) judge(p *plan.Plan, l plan.Link) fact.Link {
	judged := fact.Link{Terms: fact.TermsOf(l, p.Switch(l.A), p.Switch(l.B), nil, 0)}
	cost, up := c.cost(l)
	if cost == evidence.PlanCost {
		cost = l.Floor
	}
	if up {
		a, b := fact.End{Switch: l.A, Name: l.APort}, fact.End{Switch: l.B, Name: l.BPort}
		judged.A, judged.B = fact.Port{End: a, Cost: cost, Peer: b}, fact.Port{End: b, Cost: cost, Peer: a}
	}
	return judged
}

// services returns a plan's own services, and then the applications' whose ends it has.
func (c *Cabling) services(p *plan.Plan) []plan.Service {
	if c == nil {
		return p.Services()
	}
	return slices.DeleteFunc(slices.Concat(p.Services(), c.written), func(s plan.Service) bool { return p.Switch(max(s.From, s.To)) == nil })
}

// sending leaves out the services whose ingress takes none. No packet of theirs is on any path.
func (c *Cabling) sending(services []plan.Service) []plan.Service {
	return slices.DeleteFunc(slices.Clone(services), func(s plan.Service) bool { return c.idle[s.From] })
}

func (c *Cabling) absent(sw ident.Switch) bool {
	_, found := slices.BinarySearch(c.encode().GetAbsent(), uint32(sw))
	return found
}

// BearsOnRoutes reports whether the change's effect depends on the cabling.
func (p *Proposal) BearsOnRoutes() bool {
	e, err := p.Change.Edit()
	return err == nil && (len(e.Wire)+len(e.Unwire)+len(e.Switches)+len(e.Policies)+len(e.Services)+len(e.Drains)+len(e.Undrain) > 0 || p.withdrawsPort())
}

// withdrawsPort reports whether a grant ceases to name a port, which stops a service that needs that leave.
func (p *Proposal) withdrawsPort() bool {
	return slices.ContainsFunc(p.Base.Grants(), func(g *plan.Grant) bool {
		return slices.ContainsFunc(g.Sites, func(s plan.Site) bool { return s.Port != "" && !slices.Contains(p.Next.Grant(g.ID).Sites, s) })
	})
}

// CheckPreview objects to each harm that a change would do now, and that its signers were not shown: links may have
// failed, and applications may have written, since it was drafted. The cluster's plan must be one that it follows.
func CheckPreview(ctx context.Context, p *Proposal, current *plan.Plan, cabling *Cabling, tables Tables, now time.Time) error {
	live, err := newProposal(current, p.Change)
	if err != nil {
		return err
	}
	live.Cabling = cabling
	if err := live.Rehearse(ctx, tables); err != nil {
		return err
	}
	is, err := effectOf(live, now, true)
	if err != nil {
		return err
	}
	harms := is.harms()
	if !slices.ContainsFunc(harms, func(h harm) bool { return len(h.to) > 0 }) {
		return nil
	}
	was, err := effectOf(p, now, true)
	if err != nil {
		return err
	}
	if p.Cabling != nil && p.Cabling.wire.Time == 0 { // The release that drafted it showed none of these.
		was.Stopped, was.Loosened, was.Stranded = nil, nil, nil
	}
	var objections []error
	for i, shown := range was.harms() {
		more := Beyond(shown.to, harms[i].to)
		objections = append(objections, objectTo(shown.does, more,
			"the services or the links have changed since it was drafted, and now it would %s %s", shown.does, some(more, shown.separator)))
	}
	return Together(objections...)
}
