package pipeline

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// Compile returns all that a switch's bridge is to hold. It fails only if the ports' numbers are wrong.
func Compile(sw Switch) (Program, error) {
	c, err := NewCompiler(sw)
	if err != nil {
		return Program{}, err
	}
	p := c.Base()
	for _, part := range c.Parts() {
		p.Flows = append(p.Flows, part.Flows...)
	}
	for i := range sw.Table.Rules {
		r := &sw.Table.Rules[i]
		flows, err := c.RuleFlows(r)
		if p.Flows = append(p.Flows, flows...); err != nil {
			p.Refused = append(p.Refused, Refusal{Rule: r, Cause: err})
		} else if m, has := c.Policer(r); has {
			p.Meters = append(p.Meters, m)
		}
	}
	laid := map[string]bool{}
	for i := range sw.Table.Backups {
		b := &sw.Table.Backups[i]
		flows, err := c.BackupFlows(b)
		if err == nil && laid[b.Entry().Key] {
			err = errors.New("an earlier backup is for the same packets")
		}
		if err != nil {
			p.Refused = append(p.Refused, Refusal{Backup: b, Cause: err})
			continue
		}
		p.Flows, laid[b.Entry().Key] = append(p.Flows, flows...), true
	}
	return p, nil
}

// Compiler gives what [Compile] does in parts, so that a change costs only the parts that it touches:
//
//   - [Compiler.Base] and [Compiler.Parts] depend on the ports, which of them are mixed, the adjacencies and their members.
//   - [Compiler.RuleFlows] depends on the rule, its tickets, the ports of its circuits and filters, and the claims within its own.
//     So the compiler still serves for a rule whose Send or Deliver has changed since it was made.
//   - [Compiler.BackupFlows] depends on the backup and the kind of datapath.
type Compiler struct {
	sw        Switch
	claims    claims
	ambiguous map[RuleID]bool
}

// NewCompiler keeps the switch's maps and slices, which must not change while it is used.
func NewCompiler(sw Switch) (*Compiler, error) {
	if err := sw.checkPorts(); err != nil {
		return nil, err
	}
	c := &Compiler{sw, newClaims(&sw.Table), make(map[RuleID]bool, len(sw.Table.Rules))}
	for i := range sw.Table.Rules {
		id := IDOf(&sw.Table.Rules[i])
		_, c.ambiguous[id] = c.ambiguous[id]
	}
	return c, nil
}

// Part is some of the flows of a switch that has no rules.
type Part struct {
	// Ports has the links, or the tenant's port, that need them. With none, the whole switch does.
	Ports []string
	Flows []openflow.Flow
}

// Parts returns the flows of the switch with no rules and no backups.
func (c *Compiler) Parts() []Part {
	var forSpares []openflow.Flow
	if c.sw.addsSpareTags() {
		forSpares = spareFlows()
	}
	return slices.Concat([]Part{{Flows: slices.Concat(fixedFlows, protocolFlows(c.sw.Kernel), c.patchFlows(), forSpares, c.sw.Waypoint.flows(c.sw.Tickets.Secret))}}, c.portParts(), c.adjacencyParts())
}

// Base returns the groups and the meters, with no flows.
func (c *Compiler) Base() Program {
	p := Program{Groups: []openflow.Group{hashing(), rereading()}}
	for _, name := range slices.Sorted(maps.Keys(c.sw.Links)) {
		p.Meters = append(p.Meters, c.sw.Links[name].meter())
	}
	p.Meters = append(p.Meters, openflow.Meter{ID: probeMeter, Rate: probeRate, Burst: probeRate})
	return p
}

// fixedFlows are the same at every switch.
var fixedFlows = slices.Concat(twinFlows(), inspectFlows(), rereadFlows(), judgedFlows(), untaggedFlows(), legibleFlows(), freshFlows(), readFlows(), codeFlows(), deadEndFlows(), []openflow.Flow{probeFlow()})

// checkPorts makes sure that no frame can be taken in two roles.
func (sw *Switch) checkPorts() (err error) {
	roles := map[openflow.PortNumber]string{}
	adopt := func(n openflow.PortNumber, role string) {
		if other, taken := roles[n]; n < FirstPort || n > LastPort {
			err = errors.Join(err, fmt.Errorf("%s has the number %d, which is not from %d to %d", role, uint32(n), FirstPort, LastPort))
		} else if taken && other != role {
			err = errors.Join(err, fmt.Errorf("%s and %s have the same number, %d", other, role, n))
		}
		roles[n] = role
	}
	optional := func(n openflow.PortNumber, role string) {
		if n != 0 {
			adopt(n, role)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(sw.Links)) {
		adopt(sw.Links[name].Number, "the link "+name)
		optional(sw.Links[name].Twin, "the twin of the link "+name)
	}
	for _, name := range slices.Sorted(maps.Keys(sw.Ports)) {
		adopt(sw.Ports[name].Number, "the port "+name)
		optional(sw.Ports[name].Twin, "the twin of the port "+name)
		optional(sw.Ports[name].Screen.Port, "an ingress filter")
	}
	optional(sw.Handover.Number, "the hand-over")
	optional(sw.Handover.Screen.Port, "an ingress filter")
	optional(sw.Waypoint.Filter.Port, "the waypoint's filter")
	optional(sw.Waypoint.ToAppliance, "the appliance")
	optional(sw.Waypoint.FromAppliance, "the appliance")
	return err
}
