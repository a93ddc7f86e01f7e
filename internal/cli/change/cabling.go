package change

import (
	"fmt"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Cabling is what a version shows of the links, planned or not. With any plan it gives that plan's
// routes. The nil Cabling stands for a network that is not built yet: it has just the planned links.
type Cabling struct {
	wire *pb.PlanCabling
	// up gives each link's own cost, or evidence.PlanCost. Its keys have no floor.
	up map[plan.Link]uint32
	// shut has the links that carry no service.
	shut map[plan.Link]bool
	// written has the applications' services.
	written []plan.Service
}

// CablingOf takes the network of some version with its fences and its applications' services, and a plan that numbers its switches.
func CablingOf(p *plan.Plan, network client.Network, fences client.Fences, version uint64, written ...plan.Service) *Cabling {
	wire, shut := &pb.PlanCabling{Version: version}, map[netfile.Port]bool{}
	for _, port := range fences.Shut {
		shut[netfile.Port{Switch: port.Switch, Name: port.Port}] = true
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
			// A link that the change itself plans will get its gates, unless one end only reports.
			if shut[netfile.Port{Switch: l.A, Name: l.APort}] || shut[netfile.Port{Switch: l.B, Name: l.BPort}] || fences.ReportOnly[l.A] != fences.ReportOnly[l.B] {
				wire.Shut = append(wire.Shut, up)
			}
		}
	}
	for _, s := range network.Switches {
		if id, known := p.Named(s.Name); known && s.Absent {
			wire.Absent = append(wire.Absent, uint32(id))
		}
	}
	for _, s := range written {
		wire.Written = append(wire.Written, s.Record())
	}
	return parseCabling(wire)
}

func linkOf(l *pb.PlanLink) plan.Link {
	return plan.Wire{Port: l.APort, Peer: ident.Switch(l.B), PeerPort: l.BPort}.Link(ident.Switch(l.A))
}

func parseCabling(wire *pb.PlanCabling) *Cabling {
	if wire == nil {
		return nil
	}
	c := &Cabling{wire, make(map[plan.Link]uint32, len(wire.Up)), map[plan.Link]bool{}, nil}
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

// judge returns a planned link as a view with this cabling would hold it.
func (c *Cabling) judge(p *plan.Plan, l plan.Link, now time.Time) fact.Link {
	judged := fact.Link{Terms: fact.TermsOf(l, p.Switch(l.A), p.Switch(l.B), p.Drains(), now.UnixMicro())}
	cost, up := uint32(evidence.PlanCost), true
	if c != nil {
		cost, up = c.up[unpriced(l)]
	}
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

func (c *Cabling) absent(sw ident.Switch) bool {
	_, found := slices.BinarySearch(c.encode().GetAbsent(), uint32(sw))
	return found
}

// BearsOnRoutes reports whether the change's effect depends on the cabling.
func (p *Proposal) BearsOnRoutes() bool {
	e, err := p.Change.Edit()
	return err == nil && len(e.Wire)+len(e.Unwire)+len(e.Switches)+len(e.Policies)+len(e.Services)+len(e.Drains)+len(e.Undrain) > 0
}

// CheckPreview objects to a change that would now lose routes which its signers were not shown to lose,
// since links have failed or been drained after it was drafted. The cluster's plan must be one that it follows.
func CheckPreview(p *Proposal, current *plan.Plan, cabling *Cabling, now time.Time) error {
	live, err := newProposal(current, p.Change)
	if err != nil {
		return err
	}
	live.Cabling = cabling
	is, err := EffectOf(live, now)
	if err != nil || len(is.CutOff) == 0 && !slices.ContainsFunc(is.Changes, RouteChange.lost) {
		return err
	}
	was, err := EffectOf(p, now)
	if err != nil {
		return err
	}
	const since = "the links have changed since it was drafted, and now it would"
	var objections []error
	if more := slices.DeleteFunc(is.CutOff, func(sw string) bool { return slices.Contains(was.CutOff, sw) }); len(more) > 0 {
		objections = append(objections, objectf("%s cut off %s", since, some(more, " ")))
	}
	foretold := map[[2]string]bool{}
	for _, c := range was.Changes {
		foretold[[2]string{c.Src, c.Dst}] = foretold[[2]string{c.Src, c.Dst}] || c.lost()
	}
	var more []string
	for _, c := range is.Changes {
		if c.lost() && !foretold[[2]string{c.Src, c.Dst}] {
			more = append(more, fmt.Sprintf("%s to %s", c.Src, c.Dst))
		}
	}
	if len(more) > 0 {
		objections = append(objections, objectf("%s leave no route from %s", since, some(more, ", ")))
	}
	return Together(objections...)
}

// CheckGates objects to a change that leaves a service only routes which come to a shut gate.
func CheckGates(p *Proposal, cabling *Cabling, now time.Time) error {
	if len(cabling.shut) == 0 {
		return nil
	}
	before, after, err := p.worlds(cabling, now)
	if err != nil {
		return err
	}
	was, is := before.ofServices(), after.ofServices()
	var lost []string
	for _, s := range cabling.services(p.Next) {
		if ends := (pair{s.From, s.To}); !is.joins(ends) && after.joins(ends) && was.joins(ends) {
			lost = append(lost, s.Name)
		}
	}
	if len(lost) > 0 {
		return objectf("this would drop the traffic of %s: the routes that are left cross a shut gate, as beside a switch that only reports", some(lost, ", "))
	}
	return nil
}
