package ovs

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"

	"github.com/cairn-sdn/cairn/agent/internal/move"
	"github.com/cairn-sdn/cairn/agent/internal/ovsdb"
	"github.com/cairn-sdn/cairn/internal/process/wake"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A table that has lost its ingress filter looks like one that never had any, and one that is half refilled like a whole one.
// So the database has the filter's digest, and after a loss no miss passes until the table has that digest again.

func recordIngress(ctx context.Context, db ovsdb.Database, bridge ovsdb.Row, digest string) error {
	key := move.IngressKey + bridge.Name
	_, err := db.Transact(ctx, mutateBridge(bridge.Name, [3]any{"external_ids", "insert", ovsdb.Pair(move.HadIngressKey, "true")}),
		mutateRoot([3]any{"external_ids", "delete", key}, [3]any{"external_ids", "insert", ovsdb.Pair(key, bridge.UUID()+" "+digest)}))
	return err
}

func mutateRoot(mutations ...[3]any) ovsdb.Operation {
	return ovsdb.Operation{"op": "mutate", "table": "Open_vSwitch", "where": []ovsdb.Condition{}, "mutations": mutations}
}

type filterState uint8

const (
	filterNone filterState = iota
	// filterNew is that of a first filter, which the database has yet to record.
	filterNew
	// filterWhole says that the table holds what the operator has made of it.
	filterWhole
	filterLost
)

// ingressFilter is what a session knows of the operator's flows in rule.FilterTable.
type ingressFilter struct {
	state filterState
	// flows has their hashes by key, and copies counts each hash, which a port's old and new numbers may share.
	// Sum has the distinct ones XORed. Defaults has the keys of those at priority 0.
	flows    map[string][sha256.Size]byte
	copies   map[[sha256.Size]byte]int
	sum      [sha256.Size]byte
	defaults map[string]bool
	// early has, by number and key, the flows for ports that have yet to get a name.
	early map[openflow.PortNumber]map[string]openflow.Flow
}

func (in *ingressFilter) inUse() bool { return in.state != filterNone }

func (in *ingressFilter) digest() string { return hex.EncodeToString(in.sum[:]) }

func (in *ingressFilter) forget(key string) (was bool) {
	hash, was := in.flows[key]
	if !was {
		return false
	}
	delete(in.flows, key)
	if in.copies[hash]--; in.copies[hash] == 0 {
		delete(in.copies, hash)
		subtle.XORBytes(in.sum[:], in.sum[:], hash[:])
	}
	return true
}

// hash puts a flow into the digest in the view's form. That names ports, whose numbers a new bridge may give out anew.
func (in *ingressFilter) hash(key string, shown *pb.Flow) {
	in.forget(key)
	shown.Cookie = 0
	wire, _ := shown.MarshalVT() // It never fails.
	hash := sha256.Sum256(wire)
	in.flows[key] = hash
	if in.copies[hash]++; in.copies[hash] == 1 {
		subtle.XORBytes(in.sum[:], in.sum[:], hash[:])
	}
}

// with returns a copy in which a number has a name.
func (ports portTable) with(p filteredPort) portTable {
	ports.numbered = maps.Clone(ports.numbered)
	ports.numbered[p.number] = openflow.Port{Number: p.number, Name: p.name}
	return ports
}

// nameEarlyFlows hashes again the flows that matched a port's number before its name was known.
func (s *session) nameEarlyFlows(p filteredPort) {
	in := &s.waypoint.ingress
	if len(in.early[p.number]) == 0 || p.name == "" {
		return
	}
	ports := s.ports.with(p)
	for key, f := range in.early[p.number] {
		in.hash(key, ports.describe(f))
	}
	delete(in.early, p.number)
	wake.Signal(s.retrusted)
}

// noteIngress takes in a change of a flow of that table.
func (s *session) noteIngress(key string, e openflow.Change) {
	in := &s.waypoint.ingress
	n, hasPort := e.Match.Number(openflow.InPort)
	number, was := openflow.PortNumber(n), in.forget(key)
	delete(in.early[number], key)
	delete(in.defaults, key)
	switch {
	case !e.Remove && e.Cookie != rule.FilterCookie:
		in.hash(key, s.ports.describe(e.Flow))
		if _, named := s.ports.numbered[number]; hasPort && !named {
			if in.early[number] == nil {
				in.early[number] = map[string]openflow.Flow{}
			}
			if in.early[number][key] = e.Flow; s.waypoint.lastNames[number] != "" {
				in.hash(key, s.ports.with(filteredPort{number, s.waypoint.lastNames[number]}).describe(e.Flow))
			}
		}
		if in.state = max(in.state, filterNew); e.Priority == 0 {
			in.defaults[key] = true
		}
	case e.Remove && key == missesKey && in.state == filterWhole && len(in.defaults) == 0:
		in.state = filterLost // This may be the first word of a table that has been emptied.
	case !was:
		return
	case in.state == filterWhole && e.Priority == 0 && len(in.defaults) == 0:
		in.state = filterLost
	}
	wake.Signal(s.retrusted)
	s.owe(filterChore)
}

// reviewIngress takes in the database's word, and returns the digest that it is to be given, if any.
func (s *session) reviewIngress(record move.IngressRecord) (digest string) {
	if s.monitor.Sync() != nil { // The flows of one command or bundle are judged together.
		return ""
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	in := &s.waypoint.ingress
	was, filled := in.state, len(in.flows) > 0
	switch {
	case !record.Had && (filled || was == filterNew):
		in.state = filterNew
	case !record.Had:
		in.state = filterNone
	case filled && (in.digest() == record.Digest || len(in.defaults) > 0 || was != filterLost && s.waypoint.stands(missesKey)):
		in.state = filterWhole
	default:
		in.state = filterLost
	}
	if in.state != was {
		s.owe(filterChore)
	}
	if in.state == filterNew || in.state == filterWhole && record != (move.IngressRecord{Had: true, Digest: in.digest(), Complete: true}) {
		return in.digest()
	}
	return ""
}

// keepIngress brings the session and the database's record into line, and gives an error while the filter is lost or unrecorded.
func (s *session) keepIngress(ctx context.Context, db ovsdb.Database, found settings) error {
	if digest := s.reviewIngress(found.ingress); digest != "" {
		if err := recordIngress(ctx, db, found.bridge, digest); err != nil {
			return fmt.Errorf("it cannot be recorded, so after a restart the bridge could pass packets without it: %w", err)
		}
		s.reviewIngress(move.IngressRecord{Had: true, Digest: digest, Complete: true})
	} else if givenUp := !found.ingress.Had && found.ingress.Digest != ""; givenUp {
		_, err := db.Transact(ctx, mutateRoot([3]any{"external_ids", "delete", move.IngressKey + found.bridge.Name}))
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waypoint.ingress.state == filterLost {
		return errIngressLost
	}
	return nil
}

var errIngressLost = errors.New("table 250 has lost it, so the bridge drops what no flow there passes; put it back, or remove the bridge's external_ids:" + move.HadIngressKey)
