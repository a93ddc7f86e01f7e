package forwarding

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/costs"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/view"
)

// State is what the reported rules do for a service.
type State uint8

// The states.
const (
	Down State = iota
	Carrying
	// Protected is Carrying, with a bypass ready for every link.
	Protected
	unplanned
)

// Reason says why a service is down, or is not protected.
type Reason uint8

// The reasons.
const (
	None Reason = iota
	NotLaid
	Dropped
	MissingRule
	LinkDown
	GateShut
	Evades
	Unknown
	OnBypass
	NoBypass
	Spur
	EndsAtLink
	PortDown
	ApplianceDown
	NoMAC
	Unheard
	Displaced
	Strays
	Unmet
	Unpaired
	NoPort
	Exempt
	FilterLacking
	TakesTransit
)

func (r Reason) String() string {
	return [...]string{
		PortDown: "one of its ports is dark or blocked", ApplianceDown: "a port of its appliance is dark or missing",
		NoMAC: "it has no to_mac, so routers and TCP ignore its frames", Unheard: "its switch, or each end of a link, is silent",
		None: "", NotLaid: "its first switch has no rule for it", Dropped: "its first switch drops it", MissingRule: "a switch lacks its rule",
		LinkDown: "a link is not usable", GateShut: "a link's far end takes no labels", Evades: "its path evades its policy",
		Unknown: "a switch is not back from a recovery", OnBypass: "a link is down, and its bypass is in use",
		NoBypass: "a link has no bypass", Spur: "a link can have no bypass", EndsAtLink: lawful.EndsAtLink.String(), TakesTransit: lawful.TakesTransit.String(),
		Exempt: "a link's bypass would break its constraints",
		NoPort: "a switch lacks its port", FilterLacking: "a filter is lost, or has not followed its port",
		Displaced: "one of the operators' services has taken its traffic", Strays: "its path breaks its constraints",
		Unmet: "its first switch drops it until a path meets its constraints", Unpaired: "its first switch drops it until a path within its constraints shares no risk with its partner's",
	}[r]
}

// Status is that of one service.
type Status struct {
	Service plan.Service
	State   State
	// Why is about Switch, and its Port if that is set.
	Why    Reason
	Switch ident.Switch
	Port   string
	// Breach says that its packets are delivered round their waypoint, or against its constraints.
	Breach bool
}

// Summary counts the services of a version.
type Summary struct {
	// Carrying includes Protected, and Spurs, which are protected but for links that can have no bypass.
	Services, Carrying, Protected, Spurs, Down int
	Exposure                                   Exposure
}

// Exposure is what the plan forbids and the switches' reported flows still do. It lasts only where no agent listens.
type Exposure struct {
	// Services counts those whose packets are delivered round their waypoint, or against their constraints.
	Services int
	// Gates counts those at a port that has no link in the plan, or one to a revoked switch.
	Gates int
}

// Summary returns that of the last round, or of the last call of Statuses.
func (d *Deriver) Summary() Summary {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.index.summarize()
}

// Statuses returns the summary of a version, and visits its services that are not protected, in no order. The
// visitor may be nil, and must not keep the Status. Rounds wait meanwhile.
func (d *Deriver) Statuses(v *view.View, visit func(*Status)) Summary {
	d.mu.Lock()
	defer d.mu.Unlock()
	x := &d.index
	x.advance(v)
	x.protect(0, &changes{index: x, bySwitch: map[ident.Switch]*orders{}})
	x.settle()
	if visit != nil {
		status := new(Status)
		for _, s := range x.byEntrance {
			if s.state != Protected {
				*status = x.status(s)
				visit(status)
			}
		}
		for s := range x.displaced {
			visit(&Status{Service: s, Why: Displaced, Switch: s.From})
		}
	}
	return x.summarize()
}

func (x *index) summarize() Summary {
	summary := x.summary
	summary.Services, summary.Down = summary.Services+len(x.displaced), summary.Down+len(x.displaced)
	for s := range x.agenda.unlawful {
		if x.breaches(s) {
			summary.Exposure.Services++
		}
	}
	return summary
}

func (x *index) status(s *service) Status {
	status := Status{Service: s.Service, State: Protected}
	blame := func(state State, why Reason, at end) {
		status.State, status.Why, status.Switch, status.Port = state, why, at.sw, at.port
	}
	for _, h := range s.path {
		switch w := h.wire; {
		case w == nil || status.State == Down:
		case w.state == cut && w.planned && x.view.Costs().At(w.link) != costs.Unusable:
			blame(Down, GateShut, w.far)
		case !h.carries() || w.state == mending:
			blame(Down, LinkDown, w.end)
		case w.state == bypassed:
			blame(Carrying, OnBypass, w.end)
		case w.lacks == None && (status.Why == None || status.Why == Spur) && (h.exempt || x.exposes(s, h)):
			blame(Carrying, Exempt, w.end)
		case w.lacks != None && (status.Why == None || status.Why == Spur):
			blame(Carrying, w.lacks, w.end)
		}
	}
	port, lacks := x.lacksPort(s)
	switch last, ends := (end{sw: s.last().sw}), x.terms(s).Ends(); {
	case ends == lawful.TakesTransit:
		blame(Down, TakesTransit, end{s.From, s.In.Port})
		status.Breach = x.breaches(s)
	case ends == lawful.EndsAtLink:
		blame(Down, EndsAtLink, end{s.To, s.Out.Port})
	case s.evades:
		blame(Down, Evades, last)
		status.Breach = x.breaches(s)
	case s.strays():
		blame(Down, Strays, end{sw: s.From})
		status.Breach = x.breaches(s)
	case s.arrives || status.State == Down:
	case lacks:
		blame(Down, NoPort, port)
	case x.leadsOutOfSight(s):
		blame(Down, Unknown, last)
	case !s.entered():
		blame(Down, NotLaid, last)
	case s.drops() && s.partner() != nil:
		blame(Down, Unpaired, last)
	case s.drops() && s.limits != nil:
		blame(Down, Unmet, last)
	case s.drops():
		blame(Down, Dropped, last)
	default:
		blame(Down, MissingRule, last)
	}
	if status.State != Down {
		if why, at := x.obstacle(s); why != None {
			blame(Down, why, at)
		}
	}
	return status
}

// recount brings a service's part in the summary up to date.
func (x *index) recount(s *service) {
	x.summary.count(s, -1)
	if s.state = unplanned; s.planned {
		status := x.status(s)
		s.state, s.why = status.State, status.Why
		s.countFlaws()
	}
	x.summary.count(s, +1)
}

func (sum *Summary) count(s *service, delta int) {
	switch {
	case s.state == unplanned:
		return
	case s.state == Down:
		sum.Down += delta
	case s.state == Protected:
		sum.Protected += delta
	case s.why == Spur:
		sum.Spurs += delta
	}
	sum.Services += delta
	sum.Carrying = sum.Services - sum.Down
}

// breaches reports whether a service's packets are delivered round their waypoint, or against its constraints. A link that is
// down in the view may still carry them.
func (x *index) breaches(s *service) bool {
	if s.strays() && s.arrives {
		return carryAll(s.path)
	}
	if !s.planned || !s.evades || s.role == "" && !x.terms(s).TakesTransit() {
		return false
	}
	for e := s.path[0].rule; e != nil; {
		if e.Deliver {
			return true
		}
		next := place{e.sw, e.Next}
		if !e.Filter {
			link, planned := x.plan.LinkAt(e.sw, e.action().Port)
			if !planned || x.shut(e.sw, link) {
				return false
			}
			next.sw = x.plan.Across(link, e.sw)
		}
		if next.rank() >= e.rank() {
			return false
		}
		if x.plan.Switch(next.sw).Revoked { // Its rules are unknown.
			return slices.ContainsFunc(s.rules, func(e entry) bool { return e.Deliver })
		}
		e = s.find(next)
	}
	return false
}

func (x *index) countGates(sw ident.Switch) {
	h := &x.switches[sw]
	x.summary.Exposure.Gates -= h.wrongGates
	h.wrongGates = 0
	for port := range h.Gates() {
		if link, planned := x.plan.LinkAt(sw, port); !planned || x.plan.Switch(x.plan.Across(link, sw)).Revoked {
			h.wrongGates++
		}
	}
	x.summary.Exposure.Gates += h.wrongGates
	x.porous.put(sw, h.wrongGates > 0)
}
