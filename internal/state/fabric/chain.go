package fabric

import (
	"cmp"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/route"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// Held is a rule that a switch has reported.
type Held struct {
	segment.Rule
	Entry segment.Entry
	Date  int64
}

// Chain is a segment.Chain of one service, with what the view has of it.
type Chain struct {
	segment.Chain
	// Number is the one that the service had when the chain was made.
	Number uint32
	// Rules has that of each stop, or nil.
	Rules []*Held
}

// Read returns the rule at a place and its stop, if it is one of the service's.
func (t *Terms) Read(at Place) (_ *Held, stop int) {
	e, date, ok := t.fabric.Entry(at)
	if !ok {
		return nil, 0
	}
	item, _ := e.Item()
	r, ok := item.(segment.Rule)
	if ok {
		stop, ok = t.Stop(at.Switch, &r)
	}
	if !ok {
		return nil, 0
	}
	return &Held{r, e, date}, stop
}

// Current returns the chain that the service's first switch sends its packets into, or nil.
func (t *Terms) Current() *Chain {
	first, _ := t.Read(IngressOf(t.Service))
	if first == nil {
		return nil
	}
	c := NewChain(first.Service, first.Chain)
	c.Rules[0] = first
	for i := 1; i < len(c.Stops); i++ {
		if int(c.Stops[i].Switch) < t.Plan.NumSwitches() {
			c.Rules[i], _ = t.Read(Place{c.Stops[i].Switch, segment.ArrivalKey(t.Leg(c.Number, &c.Chain, i-1))})
		}
	}
	return c
}

// NewChain returns one that has no rule yet.
func NewChain(number uint32, c segment.Chain) *Chain {
	return &Chain{c, number, make([]*Held, len(c.Stops))}
}

// Is reports whether a chain is the one with a number and a description.
func (c *Chain) Is(number uint32, o *segment.Chain) bool {
	return c.Number == number && c.Serial == o.Serial && c.Terms == o.Terms && c.Shape == o.Shape && slices.Equal(c.Stops, o.Stops)
}

// Egress returns the last rule, or nil.
func (c *Chain) Egress() *Held { return c.Rules[len(c.Rules)-1] }

// Date returns that of the newest rule.
func (c *Chain) Date() (date int64) {
	for _, r := range c.Rules {
		if r != nil {
			date = max(date, r.Date)
		}
	}
	return date
}

// Parked reports whether the first switch drops the packets. It then only remembers which chains are retired.
func (c *Chain) Parked() bool {
	return c.Rules[0] != nil && c.Rules[0].Parked()
}

// End returns the last stop's switch.
func (c *Chain) End() ident.Switch { return c.Stops[len(c.Stops)-1].Switch }

// Fresh reports whether a chain was made for the service's present number, constraints and last switch.
func (t *Terms) Fresh(c *Chain) bool {
	return c.Number == t.Service.ID && c.Terms == t.Digest && c.End() == t.Service.To
}

// mayStillEndAt reports whether a path to a former last switch may stand in until the next is ready.
func (t *Terms) mayStillEndAt(sw ident.Switch) bool {
	former := *t.Service
	former.To = sw
	grant, terms := t.Plan.Grant(former.Owner), t.fabric.Terms(&former)
	return former.DiverseFrom() == "" && terms.Breach == lawful.None && slices.Equal(terms.Roles, t.Roles) &&
		(grant == nil || t.Plan.Reaches(grant, sw, former.Out))
}

// Judge returns why a chain may not stay. Any one of its rules shows its waypoints. The constraints are judged by the legs that are in the view.
func (t *Terms) Judge(c *Chain) lawful.Breach {
	if c.Parked() {
		return lawful.None
	}
	due, seen := t.Roles, route.Route{}
	for _, stop := range c.Stops {
		sw := t.Plan.Switch(stop.Switch)
		if sw == nil || sw.Revoked {
			return lawful.Evades
		}
		if stop.Filter {
			due = lawful.Past(due, sw.Role)
		}
	}
	if c.End() != t.Service.To && !t.mayStillEndAt(c.End()) {
		return cmp.Or(t.Breach, lawful.EndsElsewhere)
	}
	if len(due) > 0 {
		return cmp.Or(t.Breach, lawful.Evades)
	}
	if t.Limits != nil {
		if seen = t.fabric.Reach(c); c.Rules[0] == nil {
			seen.Cost = 0
		}
	}
	return cmp.Or(t.Breach, t.Oversteps(seen))
}

// Reach returns all the switches and links that a chain's legs may cross, and the most that they cost.
func (f *Fabric) Reach(c *Chain) (r route.Route) {
	for i, rule := range c.Rules {
		if r.Switches = append(r.Switches, uint32(c.Stops[i].Switch)); rule != nil && rule.Send != nil {
			f.Extend(&r, c.Stops[i].Switch, rule.Send.Hops)
		}
	}
	return r
}

// Extend adds to r what some hops from a switch may cross, as far as they lead.
func (f *Fabric) Extend(r *route.Route, from ident.Switch, hops segment.Hops) {
	for _, a := range hops {
		peer, _, ok := f.Hop(from, a)
		if !ok {
			return
		}
		r.Switches, r.Links, r.Cost = append(r.Switches, uint32(peer)), append(r.Links, f.Links(from, a)...), r.Cost+f.Cost(from, a)
		from = peer
	}
}
