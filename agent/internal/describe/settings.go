package describe

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/agent/internal/ovsdb"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/foreign"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// settingsColumns has those that readSettings reads, by table.
var settingsColumns = map[string][]string{
	"Bridge":     {"name", "ports", "controller", "other_config", "fail_mode", "mirrors"},
	"Controller": {"target", "type", "connection_mode"},
	"Manager":    {"target", "connection_mode"},
	"Port":       {"interfaces", "protected", "status", "rstp_status"},
	"Interface":  {"name", "type"},
}

var onwardTypes = []ovsdb.OptionalText{"patch", "bareudp", "erspan", "geneve", "gre", "gtpu", "ip6erspan", "ip6gre", "lisp", "srv6", "stt", "vxlan"}

// readSettings returns what the database says of a bridge and its ports, and OpenFlow does not.
func readSettings(ctx context.Context, db ovsdb.Database, name string) (facts []foreign.Fact, _ error) {
	inBand := ovsdb.Condition{"connection_mode", "!=", "out-of-band"}
	found, err := db.Transact(ctx,
		ovsdb.Select("Bridge", ovsdb.Named(name)).With(settingsColumns["Bridge"]...),
		ovsdb.Select("Controller").With("_uuid", "target", "type"),
		ovsdb.Select("Controller", inBand).With("_uuid", "target"),
		ovsdb.Select("Manager", inBand).With("target"),
		ovsdb.Select("Port").With("_uuid", "interfaces", "protected", "status", "rstp_status"),
		ovsdb.Select("Interface").With("_uuid", "name", "type"))
	if err != nil {
		return nil, err
	} else if len(found[0]) == 0 {
		return nil, fmt.Errorf("the database has no bridge %q", name)
	}
	bridge := found[0][0]
	note := func(port string, trait foreign.Trait, holds bool) {
		if holds {
			facts = append(facts, foreign.Fact{Trait: trait, Port: port})
		}
	}
	hasController := func(rows []ovsdb.Row, test func(ovsdb.Row) bool) bool {
		return slices.ContainsFunc(rows, func(c ovsdb.Row) bool { return slices.Contains(bridge.Controller, c.UUID()) && test(c) })
	}
	note("", foreign.Mirrors, len(bridge.Mirrors) > 0)
	note("", foreign.FailsOpen, bridge.FailMode != "secure" && hasController(found[1], isPrimary))
	// Open vSwitch makes an exception of a local manager, and not of a local controller.
	calledInBand := hasController(found[2], mayBeIPv4) ||
		slices.ContainsFunc(found[3], func(m ovsdb.Row) bool { return mayBeIPv4(m) && hostOf(m.Target) != localhost })
	note("", foreign.InBand, calledInBand && !strings.EqualFold(bridge.OtherConfig["disable-in-band"], "true"))

	rows := map[string]ovsdb.Row{}
	for _, r := range slices.Concat(found[4], found[5]) {
		rows[r.UUID()] = r
	}
	for _, id := range bridge.Ports {
		for _, member := range rows[id].Interfaces {
			if i := rows[member]; evidence.CheckPort(i.Name) == nil {
				note(i.Name, foreign.Dark, blocked(rows[id]))
				note(i.Name, foreign.Protected, rows[id].Protected)
				note(i.Name, foreign.Onward, slices.Contains(onwardTypes, i.Type))
			}
		}
	}
	return facts, nil
}

var localhost = netip.AddrFrom4([4]byte{127, 0, 0, 1}).String()

// isPrimary reports whether a bridge counts a controller for its fail mode.
func isPrimary(c ovsdb.Row) bool {
	if strings.HasPrefix(c.Target, "p") { // It is listened for.
		return c.Type == "primary"
	}
	return c.Type != "service"
}

// mayBeIPv4 reports whether the bridge calls a target at an IPv4 address, or at a name that may come to have one.
func mayBeIPv4(r ovsdb.Row) bool {
	method, _, _ := strings.Cut(r.Target, ":")
	return (method == "tcp" || method == "ssl") && !strings.Contains(hostOf(r.Target), ":")
}

// hostOf returns the host in METHOD:HOST[:PORT]. Open vSwitch allows brackets round any host.
func hostOf(target string) string {
	_, address, _ := strings.Cut(target, ":")
	end := ":"
	if inner, bracketed := strings.CutPrefix(address, "["); bracketed {
		address, end = inner, "]"
	}
	host, _, _ := strings.Cut(address, end)
	return host
}

// blocked reports whether either kind of spanning tree keeps a row of the table Port from forwarding.
func blocked(r ovsdb.Row) bool {
	return slices.ContainsFunc([]string{r.Status["stp_state"], r.RSTPStatus["rstp_port_state"]}, func(state string) bool {
		return state != "" && !strings.EqualFold(state, "forwarding")
	})
}

// readMisses asks the bridge at a socket what its tables do with a miss.
func readMisses(ctx context.Context, path string) (facts []foreign.Fact, _ error) {
	const lastTable = 253
	socket, err := new(net.Dialer).DialContext(ctx, "unix", path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = socket.Close() }()
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	continuing, err := openflow.ReadMisses(socket)
	if errors.Is(err, openflow.ErrMissesHidden) {
		return []foreign.Fact{{Trait: foreign.MissesHidden}}, nil
	}
	for table, continues := range continuing[:lastTable] {
		if continues {
			facts = append(facts, foreign.Fact{Trait: foreign.Continues, Number: uint16(table)})
		}
	}
	return facts, err
}

// hindrance returns what Open vSwitch checks of a port, whatever the flows say, or 0.
func hindrance(p openflow.Port) foreign.Trait {
	dark := !p.Live && p.Address != [6]byte{} // It can read neither of an interface in another namespace, and still forwards by it.
	switch {
	case p.Number.Reserved():
	case dark, p.NoForward && p.NoReceive:
		return foreign.Dark
	case p.NoForward:
		return foreign.Mute
	case p.NoReceive:
		return foreign.Deaf
	}
	return 0
}
