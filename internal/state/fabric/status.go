package fabric

import (
	"cmp"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/foreign"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// State is what the reported rules do for a service.
type State uint8

// The states.
const (
	Stopped State = iota
	Carrying
	// Protected is Carrying, with a backup ready for every hop.
	Protected
)

// Finding is a state, and why it is no better.
type Finding struct {
	State State
	// Why is about Switch, and its Port if that is set.
	Why    Reason
	Switch ident.Switch
	Port   string
}

var flawless = Finding{State: Protected}

// add keeps the worse of two findings. Of those that stop a service, that is the first.
func (s *Finding) add(other Finding) {
	if other.State < s.State || other.State == Carrying && s.State == Carrying && other.Why < s.Why {
		*s = other
	}
}

func (s *Finding) stop(why Reason, sw ident.Switch, port string) {
	s.add(Finding{Stopped, why, sw, port})
}

// Status is that of one service.
type Status struct {
	Finding
	// Breach is how the plan forbids its path, if it does.
	Breach lawful.Breach
	// Path has the switches that its packets cross by the rules, backups in use included. It is nil if the rules do not deliver them.
	// So with a Breach, it shows that they are delivered all the same.
	Path []ident.Switch
}

// Course is what a service's rules come to. Of the links it depends only on where they lead, and on what they cost if the service bounds that.
type Course struct {
	// Stops is empty if the service's first switch does not let it in, and Unlaid then says why.
	Stops  []Stop
	Unlaid Reason
	Breach lawful.Breach
	// InForce says that every stop has the rule that the service's present definition asks for, and that each leads to the next.
	InForce bool
	// Rate and Refused are those of its ingress rule.
	Rate    uint64
	Refused segment.Refusal
}

// Stop is a switch of a Course, and the leg that starts there.
type Stop struct {
	segment.Stop
	// Fault is MissingRule or Rewired, if it sends the packets to no next stop.
	Fault     Reason
	Crossings uint8
}

// Course reads a service's rules. It also returns the crossings of one leg after another, as far as each leads.
func (f *Fabric) Course(s *plan.Service) (course Course, crossings []Crossing) {
	if s.Displaced() {
		return Course{Unlaid: Displaced}, nil
	}
	if f.view.Rules() < evidence.Rules4 {
		return Course{Unlaid: NotFinalized}, nil
	}
	t := f.Terms(s)
	c := t.Current()
	if c != nil {
		course.Rate, course.Refused = c.Rules[0].Rate, c.Rules[0].Refused
	}
	if course.Breach = t.Breach; c == nil || c.Parked() {
		if course.Unlaid = NotLaid; s.DiverseFrom() != "" {
			course.Unlaid = Unpaired
		} else if t.Limits != nil {
			course.Unlaid = Unmet
		}
		return course, nil
	}
	course.Breach, course.Stops, crossings = t.Judge(c), make([]Stop, len(c.Stops)), make([]Crossing, 0, 32)
	course.InForce = course.Breach == lawful.None && t.Fresh(c) && course.Rate == uint64(s.Bandwidth)
	for i, at := range c.Stops {
		stop, before := Stop{Stop: at}, len(crossings)
		if r := c.Rules[i]; r == nil {
			stop.Fault = MissingRule
		} else if r.Deliver != nil {
			course.InForce = course.InForce && r.Deliver.MAC == s.ToMAC
		} else {
			more, end, ok := f.AppendCrossings(crossings, at.Switch, r.Send.Class, r.Send.Hops)
			if crossings, stop.Crossings = more, uint8(len(more)-before); !ok || end != c.Stops[i+1].Switch {
				stop.Fault = Rewired
			}
		}
		course.Stops[i], course.InForce = stop, course.InForce && stop.Fault == None
	}
	return course, crossings
}

// Status follows a service's packets. Of several faults it names the first that they meet. A line has that of its worse direction.
func (f *Fabric) Status(s *plan.Service) Status {
	status := f.oneWay(s)
	if s.Line {
		back := f.oneWay(new(s.Reversed()))
		if status.add(back.Finding); back.Path == nil {
			status.Path = nil
		}
		status.Breach = cmp.Or(status.Breach, back.Breach)
	}
	return status
}

func (f *Fabric) oneWay(s *plan.Service) Status {
	course, crossings := f.Course(s)
	finding, delivered := f.Assess(s, &course, func(i int) *Outcome { return new(f.Outcome(crossings[i])) })
	status := Status{Finding: finding, Breach: course.Breach}
	if delivered {
		status.Path = f.Path(s.From, crossings)
	}
	return status
}

// Assess judges a course by the Outcome of each of its crossings, and by the conditions of its stops and of the service's two ends.
// It also reports whether the rules lead the packets to the last switch.
func (f *Fabric) Assess(s *plan.Service, c *Course, outcome func(crossing int) *Outcome) (_ Finding, delivered bool) {
	if c.Unlaid == Displaced || c.Unlaid == NotFinalized {
		return Finding{Why: c.Unlaid, Switch: s.From}, false
	}
	found := flawless
	if c.Breach != lawful.None {
		if i := slices.IndexFunc(c.Stops, func(at Stop) bool { return f.plan.Switch(at.Switch) != nil && f.Revoked(at.Switch) }); i >= 0 {
			found.stop(Revoked, c.Stops[i].Switch, "")
		}
		found.stop(Unlawful, s.From, "")
	}
	f.blamePort(&found, segment.PortMissing, s.From, s.In.Port)
	if c.Unlaid != None {
		f.blameStop(&found, s.From)
		f.blameStop(&found, s.To)
		f.blameCapacity(&found, s, c, Finding{State: Stopped, Why: NoCapacity})
		found.stop(c.Unlaid, s.From, "")
		return found, false
	}
	if s.In.Port == "" && f.node(s.From).faults > 0 && f.Has(s.From, segment.Held, s.Prefix.String()) {
		found.stop(NotHandedOver, s.From, "")
	}
	f.blamePort(&found, segment.FilterLost, s.From, cmp.Or(s.In.Port, foreign.HandOver))
	if f.view.Rules() < evidence.Rules5 { // Until the upgrade is finalized, an agent may name no port for its ingress filter.
		f.blamePort(&found, segment.FilterLost, s.From, "")
	}
	delivered = f.follow(&found, c, outcome)
	f.blameCapacity(&found, s, c, Finding{State: Carrying, Why: NotRaised})
	if end := c.Stops[len(c.Stops)-1].Switch; delivered && end != s.To {
		found.stop(FormerEnd, end, "")
	}
	f.blamePort(&found, segment.PortMissing, s.To, s.Out.Port)
	if s.Out.Port != "" && !s.Line && s.ToMAC == [6]byte{} {
		found.stop(NoMAC, s.To, s.Out.Port)
	}
	if len(c.Stops) == 1 && f.Unheard(s.From) {
		found.stop(Unheard, s.From, "")
	}
	for _, at := range [...]Place{{s.From, s.In.Port}, {s.To, s.Out.Port}} {
		if at.Key != "" {
			f.blamePort(&found, segment.TableFull, at.Switch, at.Key)
		}
	}
	// A customer's dark port comes last, and so says that the network is sound. One with no name is the whole bridge.
	for _, at := range [...]Place{{s.From, ""}, {s.To, ""}, {s.From, s.In.Port}, {s.To, s.Out.Port}} {
		f.blamePort(&found, segment.PortDark, at.Switch, at.Key)
	}
	return found, delivered
}

func (f *Fabric) follow(found *Finding, c *Course, outcome func(int) *Outcome) (delivered bool) {
	next := 0
	for _, stop := range c.Stops {
		if stop.Fault == MissingRule {
			f.blameStop(found, stop.Switch)
			found.stop(MissingRule, stop.Switch, "")
			return false
		}
		if stop.Filter {
			f.blameWaypoint(found, stop.Switch)
		}
		if stop.Fault == Rewired {
			if last := next + int(stop.Crossings) - 1; last >= next && outcome(last).Why == Untraced {
				found.add(outcome(last).Finding)
			}
			found.stop(Rewired, stop.Switch, "")
			return false
		}
		for end, ride := next+int(stop.Crossings), (Ride{}); next < end; {
			o := outcome(next)
			carries := ride.Take(o.Passage).Carries()
			if found.Why == Unheard && !carries { // A fault that somebody has seen says more.
				*found = flawless
			}
			if found.add(o.Finding); !carries {
				found.stop(LinkDown, o.Switch, o.Port)
				return false
			}
			next += o.Hops()
		}
	}
	return true
}

// Path returns the switches that packets cross, given all the crossings of a course that delivers them.
func (f *Fabric) Path(from ident.Switch, crossings []Crossing) []ident.Switch {
	path := append(make([]ident.Switch, 0, len(crossings)+1), from)
	for len(crossings) > 0 {
		x := crossings[0]
		p, hops := f.Passage(x), segment.Hops{x.Hop}
		if p.Way != Direct {
			_, hops = f.Backup(x)
		}
		path, crossings = append(path, f.Switches(x.Switch, hops)...), crossings[p.Hops():]
	}
	return path
}

// blameCapacity adds a finding, if a link lacks the room for a service.
func (f *Fabric) blameCapacity(found *Finding, s *plan.Service, c *Course, as Finding) {
	if lane, lacks := f.Lacking(s, c.Refused); lacks {
		from, wire := f.Start(lane)
		found.add(Finding{as.State, as.Why, from, wire.Port})
	} else if rule := (segment.Rule{Rate: c.Rate, Refused: c.Refused}); rule.Overbooks() && c.Rate < uint64(s.Bandwidth) {
		found.add(Finding{as.State, as.Why, s.From, ""})
	}
}

func (f *Fabric) blameSwitch(found *Finding, sw ident.Switch) {
	switch {
	case f.plan.Switch(sw).Revoked:
		found.stop(Revoked, sw, "")
	case f.Restored(sw):
		found.stop(NotBack, sw, "")
	case !f.TakesRules(sw) && f.Has(sw, segment.TableFull, ""): // Its fixed flows do not fit.
		found.stop(TableFull, sw, "")
	case !f.TakesRules(sw):
		found.stop(NotForwarding, sw, "")
	}
}

// blameStop says why a switch may lack a rule.
func (f *Fabric) blameStop(found *Finding, sw ident.Switch) {
	if f.blameSwitch(found, sw); f.Has(sw, segment.TableFull, "") {
		found.stop(TableFull, sw, "")
	}
}

func (f *Fabric) blameWaypoint(found *Finding, sw ident.Switch) {
	if f.Has(sw, segment.FilterLost, "") {
		found.stop(FilterLost, sw, "")
	} else if f.Unfiltering(sw) {
		found.stop(ApplianceDown, sw, f.darkAppliance(sw))
	}
}

func (f *Fabric) blamePort(found *Finding, kind segment.ConditionKind, sw ident.Switch, port string) {
	if f.Has(sw, kind, port) {
		found.stop(ReasonOf(segment.Condition{Kind: kind, Port: port}), sw, port)
	}
}
