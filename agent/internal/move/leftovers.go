package move

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/agent/internal/layout"
	"github.com/cairn-sdn/cairn/agent/internal/ovsdb"
	"github.com/cairn-sdn/cairn/agent/internal/wire"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// These are all that is still known of how the old agent used the operator's bridge.
const (
	// A first rule had this priority, plus the length of its prefix.
	ingressPriority = 60000
	oldCookie       = 0xca12 << 48
	// The ingress filter began in filterTable. It and the waypoint's passed a packet by sending it to passTable.
	filterTable, passTable = 250, 251
	// Each protected port had a group, by its number.
	firstGroup, lastGroup openflow.GroupID = 0xca12_0000, 0xca12_ffff

	// hadIngressKey is in the bridge's external_ids. The other two are in the root's, with the bridge's name.
	hadIngressKey, ingressKey = "cairn-had-ingress-filter", "cairn-ingress-filter-"
	// shutsKey goes on with "/", a prefix, a service's number and a port, for each service that started at the bridge.
	shutsKey = "cairn-shuts-"
)

// Leftovers is what the old agent has left in the operator's bridge and in the database.
type Leftovers struct {
	sw     layout.Switch
	layout *layout.Layout
	// flows are the old agent's, and operators the rest. The trap is in neither.
	flows, operators []openflow.Flow
	trapped          bool
	// shuts has those keys. They outlast a reboot.
	shuts []string
	// hadIngress outlasts the flows of the ingress filter.
	hadIngress bool
	// watched has the interfaces on which the old agent ran BFD.
	watched []string
	// numbers has those of the bridge's ports. A link that has left it has its twin's.
	numbers map[string]openflow.PortNumber
}

// Find changes nothing.
func Find(ctx context.Context, sw layout.Switch, found *layout.Layout) (*Leftovers, error) {
	rows, err := sw.Database.Transact(ctx,
		ovsdb.Select("Open_vSwitch").With("external_ids"),
		ovsdb.Select("Bridge", ovsdb.Named(found.Operator)).With("_uuid", "external_ids"),
		ovsdb.Select("Interface", ovsdb.Condition{"bfd", "includes", ovsdb.Pair(wire.BFDOwner, "true")}).With("name"))
	if err != nil || len(rows[0]) == 0 || len(rows[1]) == 0 {
		return nil, cmp.Or(err, fmt.Errorf("there is no bridge %q", found.Operator))
	}
	l, root, bridge := &Leftovers{sw: sw, layout: found}, rows[0][0].ExternalIDs, rows[1][0]
	// The operator gave a filter up by removing the bridge's key. A new bridge under the same name has not done so.
	id, _, recorded := strings.Cut(root[ingressKey+found.Operator], " ")
	l.hadIngress = bridge.ExternalIDs[hadIngressKey] != "" || recorded && id != bridge.UUID()
	for key := range root {
		if strings.HasPrefix(key, l.shutsStem()) {
			l.shuts = append(l.shuts, key)
		}
	}
	l.numbers = map[string]openflow.PortNumber{}
	for n, name := range found.OperatorsPorts {
		l.numbers[name] = n
	}
	for name := range found.Ports {
		if n, twinned := l.numbers[layout.TwinName(name)]; twinned {
			l.numbers[name] = n
		}
	}
	names := slices.Collect(maps.Values(found.OperatorsPorts))
	for _, r := range rows[2] {
		if slices.Contains(names, r.Name) {
			l.watched = append(l.watched, r.Name)
		}
	}
	monitor, err := sw.Daemon.Monitor(ctx, found.Operator, func(openflow.Change) {})
	if err != nil {
		return nil, fmt.Errorf("the bridge %s: %w", found.Operator, err)
	}
	_ = monitor.Close() // It says only that it was closed.
	for _, f := range monitor.Flows() {
		switch {
		case f.Cookie == wire.Trap.Cookie:
			l.trapped = true
		case fact.Cairns(f.Cookie):
			l.flows = append(l.flows, f)
		default:
			l.operators = append(l.operators, f)
		}
	}
	return l, nil
}

func (l *Leftovers) shutsStem() string { return shutsKey + l.layout.Operator + "/" }

// Carried reports whether the old agent carried services here, and the switch has not been moved since.
// After a reboot, its BFD is all that tells of it on a switch where no service starts.
func (l *Leftovers) Carried() bool { return len(l.flows)+len(l.shuts)+len(l.watched) > 0 }

// entrance is where the old agent took a prefix's packets from the operator's flows. With no port, that was everywhere.
type entrance struct {
	prefix netip.Prefix
	port   string
}

// entrances returns those in its record, and whether a service had each. The rest only dropped.
func (l *Leftovers) entrances() map[entrance]bool {
	all := map[entrance]bool{}
	for _, key := range l.shuts {
		var text, port string
		var service uint32
		_, _ = fmt.Sscanf(strings.TrimPrefix(key, l.shutsStem()), "%s %d %q", &text, &service, &port) // With no port, it covers more.
		if prefix, err := netip.ParsePrefix(text); err == nil {
			e := entrance{prefix.Masked(), port}
			all[e] = all[e] || service != 0
		}
	}
	return all
}

func drop(p netip.Prefix) openflow.Flow {
	return openflow.Flow{Priority: uint16(ingressPriority + p.Bits()), Match: openflow.BoundFor(p)}
}

// dropAt returns the flow that drops an entrance's packets. If the bridge lacks its port, that is bound to none.
func (l *Leftovers) dropAt(e entrance) (f openflow.Flow, bound bool) {
	f = drop(e.prefix)
	if n, present := l.numbers[e.port]; present {
		f.Match, bound = append(f.Match, openflow.Exactly(openflow.InPort, n)), true
	}
	return f, bound
}

// Guard does what the old agent did first if the bridge had lost its flows, as at a reboot. It drops the packets of the services
// that start here, which the operator's flows would forward with no policy.
func (l *Leftovers) Guard(ctx context.Context) error {
	if len(l.flows) > 0 {
		return nil
	}
	var drops []openflow.Change
	for e := range l.entrances() {
		f, _ := l.dropAt(e)
		f.Cookie = oldCookie
		drops = append(drops, openflow.Change{Flow: f})
	}
	return l.write(ctx, drops)
}

// write makes one bundle, and returns once packets follow it.
func (l *Leftovers) write(ctx context.Context, changes []openflow.Change, groups ...openflow.Group) error {
	conn, err := l.sw.Daemon.Connect(ctx, l.layout.Operator, func(openflow.Event) {}, func(c *openflow.Conn) error { return c.Apply(changes, groups...) })
	if err != nil {
		return fmt.Errorf("changing the flows of %s: %w", l.layout.Operator, err)
	}
	_ = conn.Close() // It says only that it was closed.
	return l.sw.Daemon.Forget(ctx, l.layout.Userspace)
}

// Remove deletes them all, and adds some flows in their place. The database comes last, so a failure leaves a trace.
func (l *Leftovers) Remove(ctx context.Context, drops []openflow.Flow) error {
	var changes []openflow.Change
	for _, f := range l.flows {
		changes = append(changes, openflow.Change{Flow: f, Remove: true})
	}
	if l.trapped {
		changes = append(changes, openflow.Change{Flow: wire.Trap, Remove: true})
	}
	for _, f := range drops {
		changes = append(changes, openflow.Change{Flow: f})
	}
	groups := []openflow.Group{openflow.NoGroup(lastGroup)}
	for n := range l.layout.OperatorsPorts {
		groups = append(groups, openflow.NoGroup(firstGroup+openflow.GroupID(uint16(n))))
	}
	if err := l.write(ctx, changes, groups...); err != nil {
		return err
	}
	keys := []any{ingressKey + l.layout.Operator}
	for _, key := range l.shuts {
		keys = append(keys, key)
	}
	operations := []ovsdb.Operation{
		ovsdb.Mutate("Open_vSwitch", "external_ids", "delete", ovsdb.Set(keys...)),
		ovsdb.Mutate("Bridge", "external_ids", "delete", ovsdb.Set(hadIngressKey), ovsdb.Named(l.layout.Operator)),
	}
	for _, name := range l.watched {
		operations = append(operations, ovsdb.Update("Interface", ovsdb.Columns{"bfd": ovsdb.TextMap{}}, ovsdb.Named(name)))
	}
	_, err := l.sw.Database.Transact(ctx, append(operations, ovsdb.Durably())...)
	return err
}
