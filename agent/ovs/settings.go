package ovs

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/agent/internal/move"
	"github.com/cairn-sdn/cairn/agent/internal/ovsdb"
)

// settings is what the database says of a bridge, and OpenFlow does not.
type settings struct {
	// secure is the fail mode in which the bridge never falls back to being a learning switch.
	secure bool
	// hasControllers counts only the primary ones, as Open vSwitch does. It may refuse one on a socket, so
	// only keepsFlows says that a change of the fail mode surely leaves the table alone.
	hasControllers, keepsFlows bool
	inBandDisabled             bool
	// userspace says that ovs-vswitchd forwards the packets itself, and not the kernel.
	userspace bool
	// isolated has the numbers of the ports that an agent has stopped.
	isolated []string
	bridge   ovsdb.Row
	ingress  move.IngressRecord
	// record has the keys that record the ledger.
	record []string
	hidden
}

const noInBand = "disable-in-band"

func readSettings(ctx context.Context, db ovsdb.Database, bridge string) (settings, error) {
	named := ovsdb.Condition{"name", "==", bridge}
	inBand := ovsdb.Condition{"connection_mode", "!=", "out-of-band"}
	found, err := db.Transact(ctx,
		ovsdb.Select("Bridge", named).With("_uuid", "name", "controller", "other_config", "external_ids"),
		ovsdb.Select("Bridge", named, ovsdb.Condition{"fail_mode", "==", "secure"}).With("name"),
		ovsdb.Select("Bridge", named, ovsdb.Condition{"mirrors", "!=", ovsdb.Unset}).With("name"),
		ovsdb.Select("Controller", ovsdb.Condition{"target", "!=", ""}).With("_uuid", "target", "type"),
		ovsdb.Select("Bridge", named, ovsdb.Condition{"datapath_type", "==", "netdev"}).With("name"),
		ovsdb.Select("Controller", inBand).With("_uuid", "target"),
		ovsdb.Select("Manager", inBand).With("target"),
		ovsdb.Select("Open_vSwitch").With("external_ids"))
	if err != nil {
		return settings{}, err
	}
	bridges, secure, mirroring, all, userspace, controllers, managers := found[0], found[1], found[2], found[3], found[4], found[5], found[6]
	roots := found[7]
	if len(bridges) == 0 || len(roots) == 0 {
		return settings{}, fmt.Errorf("it has no bridge %q", bridge)
	}
	own := func(c ovsdb.Row) bool { return len(c.ID) == 1 && slices.Contains(bridges[0].Controller, c.ID[0]) }
	s := settings{secure: len(secure) > 0, inBandDisabled: strings.EqualFold(bridges[0].OtherConfig[noInBand], "true"), userspace: len(userspace) > 0}
	s.isolated, s.bridge, s.ingress = strings.Fields(bridges[0].ExternalIDs[isolatedKey]), bridges[0], move.IngressRecordOf(roots[0], bridges[0])
	s.record = recordOf(roots[0], bridge)
	for _, c := range all {
		method, _, _ := strings.Cut(c.Target, ":")
		calls, listens := slices.Contains([]string{"tcp", "ssl", "unix"}, method), slices.Contains([]string{"ptcp", "pssl", "punix"}, method)
		if own(c) && (calls && c.Type != "service" || listens && c.Type == "primary") {
			s.hasControllers, s.keepsFlows = true, s.keepsFlows || !strings.HasSuffix(method, "unix")
		}
	}
	if s.mirrors = len(mirroring) > 0; s.inBandDisabled {
		return s, nil
	}
	for _, c := range controllers {
		s.inBand = s.inBand || mayBeIPv4(c.Target) && own(c)
	}
	for _, m := range managers {
		// Open vSwitch makes this exception for a manager, and not for a controller.
		s.inBand = s.inBand || mayBeIPv4(m.Target) && hostOf(m.Target) != "127.0.0.1"
	}
	return s, nil
}

// disableInBand keeps in-band control from a bridge that has none yet, unless the operator has said otherwise. Later would
// be too late: its flows come at once, even while no agent runs, and by then a controller may depend on them.
func disableInBand(ctx context.Context, db ovsdb.Database, bridge string) error {
	_, err := db.Transact(ctx, mutateBridge(bridge, [3]any{"other_config", "insert", ovsdb.Pair(noInBand, "true")}))
	return err
}

func mutateBridge(bridge string, mutations ...[3]any) ovsdb.Operation {
	return ovsdb.Operation{"op": "mutate", "table": "Bridge", "where": []ovsdb.Condition{{"name", "==", bridge}}, "mutations": mutations}
}

// mayBeIPv4 reports whether the bridge calls a target at an IPv4 address, or at a name that may come to have one.
func mayBeIPv4(target string) bool {
	method, _, _ := strings.Cut(target, ":")
	return (method == "tcp" || method == "ssl") && !strings.Contains(hostOf(target), ":")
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
