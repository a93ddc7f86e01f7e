package forwarding

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// maxFlows bounds one switch's change, which has to fit in a message.
	maxFlows = 4096
	// shareEvery is how often all other work goes along with urgent, which a switch may never report as done.
	shareEvery = 8
	// A repair takes along routine work up to smallChange steps, which still fit in datagrams. In one round of aloneEvery it takes none.
	smallChange, aloneEvery = 48, 5
)

// urgency sorts a switch's work. The most urgent is sent apart, since it may refuse a change as a whole,
// and a small change comes sooner.
type urgency int

const (
	// urgent work stops packets that must not pass. It only replaces and removes flows, which a full table allows.
	urgent urgency = iota
	repair
	routine
)

// step is a flow to set, or to remove.
type step struct {
	flow   *pb.Flow
	remove bool
	// expect is the fingerprint of the flow that it replaces. An urgent step replaces any.
	expect uint32
	// of is the service whose rule it sets, unless it is urgent.
	of *service
	// port is where that rule sends packets, or the one that a protection is for. Only a protection has a way, which is its bypass's links.
	port string
	way  []uint32
}

// orders is one switch's work.
type orders struct {
	steps   [routine + 1][]step
	barrier int64
	// ahead goes before any step that is not urgent, and guarded says that it has been worked out.
	ahead   []step
	guarded bool
	// kept goes wherever ahead does, and is set whatever the switch has.
	kept []step
	// exempted has the services whose exemptions are seen to.
	exempted set[*service]
}

// changes gathers a round's result.
type changes struct {
	index *index
	// serial is that of the round's exemptions.
	serial   uint32
	bySwitch map[ident.Switch]*orders
	// steps counts a switch's barrier once, and barriers each time that one is asked for.
	steps, barriers int
}

func (c *changes) of(sw ident.Switch) *orders {
	o := c.bySwitch[sw]
	if o == nil {
		o = new(orders)
		c.bySwitch[sw] = o
	}
	return o
}

// set adds a rule, or puts it in the place of one. A switch that has anything else there by then skips the step.
func (c *changes) set(u urgency, s *service, at place, action rule.Action, replaces *entry) {
	next := step{flow: rule.Rule{Service: s.ID, Match: s.match(at), Action: action}.Flow(), of: s, port: action.Port}
	if replaces != nil {
		next.expect = replaces.print
	}
	c.add(u, at.sw, next)
}

// withhold takes back the labels' rules that the round has added for a service at a switch.
func (c *changes) withhold(s *service, sw ident.Switch) {
	if o := c.bySwitch[sw]; o != nil {
		for u := range o.steps {
			o.steps[u] = slices.DeleteFunc(o.steps[u], func(next step) bool { return next.of == s && next.expect == 0 && next.flow.Match.Label != 0 })
		}
	}
}

// drop has an ingress rule drop, whatever it does by then.
func (c *changes) drop(service uint32, at entrance) {
	c.add(urgent, at.sw, step{flow: rule.Rule{Service: service, Match: at.match()}.Flow()})
}

// keep sets a flow, whatever the switch has, in the change that has its other work.
func (c *changes) keep(sw ident.Switch, flow *pb.Flow) {
	if o := c.of(sw); len(o.kept) < maxFlows/4 {
		o.kept = append(o.kept, step{flow: flow})
	}
}

func (c *changes) remove(u urgency, service uint32, sw ident.Switch, match rule.Match) {
	c.add(u, sw, step{flow: rule.Rule{Service: service, Match: match}.Flow(), remove: true})
}

// add keeps all urgent work. Any other that does not fit in one change waits for the switch's reports.
func (c *changes) add(u urgency, sw ident.Switch, s step) {
	c.steps++
	if steps := &c.of(sw).steps[u]; u == urgent || len(*steps) < maxFlows {
		*steps = append(*steps, s)
	}
}

// page returns as many steps as fit in a change. Successive turns cover them all, whatever has been reported.
// The pages are odd in number, since controllers that are behind decide only every second, fourth or eighth round.
func page(steps []step, turn uint64) []step {
	if len(steps) <= maxFlows {
		return steps
	}
	pages := (len(steps)+maxFlows-1)/maxFlows | 1
	from := int(turn%uint64(pages)) * len(steps) / pages
	return slices.Concat(steps[from:], steps[:from])[:maxFlows]
}

// others returns the steps that a switch with no urgent work is sent.
func (o *orders) others(tick uint64) []step {
	switch repairs := o.steps[repair]; {
	case len(repairs) == 0:
		return o.steps[routine]
	case len(repairs) >= smallChange || tick%aloneEvery == 0:
		return repairs
	default:
		return append(repairs, o.steps[routine][:min(smallChange-len(repairs), len(o.steps[routine]))]...)
	}
}

// decide returns what each switch is sent in a round. A restored one is sent nothing.
func (c *changes) decide(r Round) map[ident.Switch]*pb.RuleChange {
	decided := make(map[ident.Switch]*pb.RuleChange, len(c.bySwitch))
	for sw, o := range c.bySwitch {
		forced := page(o.steps[urgent], r.Tick+uint64(sw)) // Any one hop stops a path, so they start at different pages.
		others := o.others(r.Tick)
		if len(o.ahead)+len(o.kept) > 0 {
			others = append(o.ahead, others...)[:min(len(o.ahead)+len(others), maxFlows-len(o.kept))]
		}
		others, escorts := c.escort(sw, others, maxFlows-len(o.kept))
		if len(forced) > 0 && (r.Tick%shareEvery != 0 || len(forced)+len(others)+len(o.kept)+len(escorts) > maxFlows) {
			others = nil
		} else {
			forced = slices.Concat(forced, o.kept, escorts)
		}
		if c.index.restored(sw) || len(forced)+len(others) == 0 && o.barrier == 0 {
			continue
		}
		change := &pb.RuleChange{Boot: r.View.Position(sw).Boot, Barrier: o.barrier}
		for i, s := range append(others, forced...) {
			if s.remove {
				change.Remove = append(change.Remove, s.flow)
			} else if change.Set = append(change.Set, s.flow); i < len(others) {
				change.Expect = append(change.Expect, s.expect)
			}
		}
		decided[sw] = change
	}
	return decided
}
