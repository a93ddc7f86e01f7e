// Package move takes a switch from the pipeline that shared the operator's bridge to a bridge of Cairn's own. The old agent
// must have stopped, and the new one starts after. A move that has failed may be made again.
package move

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"

	"github.com/cairn-sdn/cairn/agent/internal/layout"
	"github.com/cairn-sdn/cairn/agent/internal/ovsdb"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// Switch is what the certified view and the old agent's settings say of one.
type Switch struct {
	layout.Switch
	ID ident.Switch
	// Links has the ports that the plan wires, and Services at least those with an end here, whoever owns them.
	Links    []string
	Services []plan.Service
	// ToAppliance and FromAppliance are both empty if it has none.
	ToAppliance, FromAppliance string
}

// Move is what would be done to a switch.
type Move struct {
	// Ports has those to adopt. Each link gets a twin with its number, so the operator's flows go on using it.
	Ports map[string]layout.Use
	// Screens says that the switch has an ingress filter, and Filters that it has a waypoint's. Each drops all until it is written anew in its own bridge.
	Screens, Filters bool
	// OldFlows counts Cairn's flows in the operator's bridge, which are deleted.
	OldFlows int
	// Holds has the prefixes of the services that start here at no port. The operator's flows would forward their packets with
	// no policy, so each gets a flow that drops them, for the operator to turn into one that hands them over.
	Holds []netip.Prefix
	// Stranded has the services with an end here that will not return unaided.
	Stranded []Stranded

	sw       layout.Switch
	operator string
}

// Stranded is a service, and what it waits for.
type Stranded struct {
	Service plan.Service
	Needs   Need
}

// Need is something that only the switch's administrator can do.
type Need string

// The needs.
const (
	NeedsHandover Need = "a flow in the operator's bridge that sends its packets to " + layout.FarHandover
	NeedsDelivery Need = "a flow in the operator's bridge that takes its packets from " + layout.FarHandover
	NeedsPort     Need = "its port, which the switch lacks"
	NeedsFilter   Need = "the ingress filter, in the bridge " + layout.IngressBridge
)

// Prepare is the dry run. It changes nothing.
func Prepare(ctx context.Context, sw Switch) (*Move, error) {
	found, err := sw.Rehearse(ctx, nil)
	if err != nil {
		return nil, err
	}
	m := &Move{Ports: map[string]layout.Use{}, sw: sw.Switch, operator: found.Operator}
	if err := m.readFlows(ctx); err != nil {
		return nil, err
	}
	if recorded, err := hadIngressFilter(ctx, sw.Database, m.operator); err != nil {
		return nil, err
	} else if recorded {
		m.Screens = true
	}
	present := map[string]bool{}
	for _, name := range slices.AppendSeq(slices.Collect(maps.Values(found.OperatorsPorts)), maps.Keys(found.Ports)) {
		present[name] = true
	}
	adopt := func(name string, use layout.Use) {
		if was, twice := m.Ports[name]; twice && was.Role != use.Role {
			err = errors.Join(err, fmt.Errorf("the port %s cannot be both a %s and a %s", name, was.Role, use.Role))
		} else if present[name] {
			m.Ports[name] = use
		}
	}
	for _, name := range sw.Links {
		adopt(name, layout.Use{Role: layout.Link, Twin: true})
	}
	if sw.ToAppliance+sw.FromAppliance != "" {
		// Without them the waypoint would have its filter alone.
		if !present[sw.ToAppliance] || !present[sw.FromAppliance] {
			return nil, fmt.Errorf("the switch lacks one of the appliance's ports, %q and %q", sw.ToAppliance, sw.FromAppliance)
		}
		adopt(sw.ToAppliance, layout.Use{Role: layout.ToAppliance})
		adopt(sw.FromAppliance, layout.Use{Role: layout.FromAppliance, Filtered: true})
	}
	for _, s := range sw.Services {
		end := func(port string, withNone Need) {
			switch adopt(port, layout.Use{Role: layout.Tenant, Filtered: m.Screens}); {
			case port == "":
				m.Stranded = append(m.Stranded, Stranded{s, withNone})
			case !present[port]:
				m.Stranded = append(m.Stranded, Stranded{s, NeedsPort})
			}
		}
		if s.From == sw.ID {
			if end(s.In.Port, NeedsHandover); s.In.Port == "" {
				m.Holds = append(m.Holds, s.Prefix)
			}
			if m.Screens {
				m.Stranded = append(m.Stranded, Stranded{s, NeedsFilter})
			}
		}
		if s.To == sw.ID {
			end(s.Out.Port, NeedsDelivery)
		}
	}
	if err == nil {
		_, err = sw.Rehearse(ctx, m.Ports)
	}
	return m, err
}

// withFlows calls a function with a connection to the operator's bridge, and all its flows.
func (m *Move) withFlows(ctx context.Context, do func(*openflow.Conn, []openflow.Flow) error) error {
	conn, err := m.sw.Daemon.Connect(ctx, m.operator, func(openflow.Event) {}, func(c *openflow.Conn) error {
		const allTables = 0xff
		flows, err := c.List(allTables, nil)
		if err != nil {
			return err
		}
		return do(c, flows)
	})
	if err == nil {
		_ = conn.Close() // It says only that it was closed.
	}
	return err
}

func (m *Move) readFlows(ctx context.Context) error {
	return m.withFlows(ctx, func(_ *openflow.Conn, flows []openflow.Flow) error {
		for _, f := range flows {
			if fact.Cairns(f.Cookie) {
				m.OldFlows++
			} else {
				m.Screens, m.Filters = m.Screens || f.Table == rule.FilterTable, m.Filters || f.Goto == rule.PassTable && f.Table < rule.FilterTable
			}
		}
		return nil
	})
}

// hadIngressFilter reads the old agent's record, which outlasts the filter's flows.
func hadIngressFilter(ctx context.Context, db ovsdb.Database, bridge string) (bool, error) {
	found, err := db.Transact(ctx, ovsdb.Select("Open_vSwitch").With("external_ids"), ovsdb.Select("Bridge", ovsdb.Named(bridge)).With("_uuid", "name", "external_ids"))
	if err != nil || len(found[0]) == 0 || len(found[1]) == 0 {
		return false, cmp.Or(err, fmt.Errorf("there is no bridge %q", bridge))
	}
	return IngressRecordOf(found[0][0], found[1][0]).Had, nil
}

// Apply makes the move. The ports go first and at once, so the old flows guard them for as long as they are in the operator's bridge.
func (m *Move) Apply(ctx context.Context) error {
	if m.Screens {
		if err := m.sw.FilterHandover(ctx, true); err != nil {
			return err
		}
	}
	if err := m.sw.AdoptAll(ctx, m.Ports); err != nil {
		return err
	}
	err := m.withFlows(ctx, func(c *openflow.Conn, flows []openflow.Flow) error {
		var changes []openflow.Change
		for _, f := range flows {
			if fact.Cairns(f.Cookie) {
				changes = append(changes, openflow.Change{Flow: f, Remove: true})
			}
		}
		if len(changes) == 0 { // It has been moved, and its holds are the operator's now.
			return nil
		}
		for _, p := range m.Holds {
			changes = append(changes, openflow.Change{Flow: openflow.Flow{Priority: uint16(rule.IngressPriority + p.Bits()), Match: openflow.BoundFor(p)}})
		}
		return c.Apply(changes)
	})
	if err != nil {
		return err
	}
	found, err := m.sw.Mend(ctx, nil)
	if err != nil {
		return err
	}
	return m.sw.Daemon.Forget(ctx, found.Userspace)
}
