package ovs

import (
	"context"
	"fmt"
	"net/netip"
	"strings"

	"github.com/cairn-sdn/cairn/agent/internal/ovsdb"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/rule"
)

// The database has a record of the ledger, for when the agent and the bridge's flows are lost together. Each entry is a
// key in the external_ids of its root, which outlives the bridge.

// entryFormat follows recordStem with a prefix, a service, a port, a VLAN and a zone. A drop has no port, and a bar no service.
const entryFormat = "%s %d %q %d %d"

// recordStem ends with what no bridge's name may hold.
func recordStem(bridge string) string { return "cairn-shuts-" + bridge + "/" }

// isRecorded leaves out a waypoint's guards. They matter only with its rules, and an agent's first rules bring them along.
func isRecorded(g rule.Guard) bool { return g.From.Port != "" }

// recordOf returns a bridge's keys.
func recordOf(root ovsdb.Row, bridge string) (keys []string) {
	stem := recordStem(bridge)
	for key := range root.ExternalIDs {
		if strings.HasPrefix(key, stem) {
			keys = append(keys, key)
		}
	}
	return keys
}

// entries returns those that are recorded, a drop as an admission with no port.
func (s *session) entries() (all []rule.Guard) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range s.ledger.drops {
		all = append(all, rule.Admission(r.Service, r.From, r.Prefix, 0))
	}
	for _, g := range s.ledger.guards {
		if isRecorded(g) {
			all = append(all, g)
		}
	}
	return all
}

func parseEntry(text string) (g rule.Guard, ok bool) {
	var prefix string
	_, err := fmt.Sscanf(text, entryFormat, &prefix, &g.For, &g.From.Port, &g.From.VLAN, &g.Zone)
	g.Prefix, _ = netip.ParsePrefix(prefix)
	g.Passes = g.For != 0
	if err != nil || !g.Prefix.IsValid() || g.Prefix != g.Prefix.Masked() {
		return g, false
	}
	_, ok = rule.ParseGuard(g.Flow())
	return g, g.From.Port == "" || ok && evidence.CheckPort(g.From.Port) == nil
}

// recall takes the record into the ledger.
func (s *session) recall(found settings) {
	recorded := newLedger()
	for _, key := range found.record {
		switch g, ok := parseEntry(strings.TrimPrefix(key, recordStem(found.bridge.Name))); {
		case !ok:
			s.log.Error("a key in the database's external_ids is not as the agent wrote it, and is removed", "key", key)
		case isRecorded(g):
			recorded.guards[guardFlow(g).Key()] = g
		default:
			drop := rule.Rule{Service: g.For, Match: rule.Match{Prefix: g.Prefix}}
			recorded.drops[portlessDrop(drop).Key()] = drop
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ledger.inherit(recorded)
}

// keepRecord brings the record into line with the ledger.
func (s *session) keepRecord(ctx context.Context, db ovsdb.Database, found settings) error {
	lacking, needless := ovsdb.TextMap{}, []string{}
	for _, g := range s.entries() {
		lacking[recordStem(found.bridge.Name)+fmt.Sprintf(entryFormat, g.Prefix, g.For, g.From.Port, g.From.VLAN, g.Zone)] = ""
	}
	for _, key := range found.record {
		if _, wanted := lacking[key]; !wanted {
			needless = append(needless, key)
		}
		delete(lacking, key)
	}
	if len(lacking)+len(needless) == 0 {
		return nil
	}
	_, err := db.Transact(ctx, mutateRoot([3]any{"external_ids", "delete", []any{"set", needless}}, [3]any{"external_ids", "insert", lacking}),
		ovsdb.Operation{"op": "commit", "durable": true})
	return err
}
