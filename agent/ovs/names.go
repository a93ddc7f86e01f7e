package ovs

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/agent/internal/ovsdb"
	"github.com/cairn-sdn/cairn/internal/process/wake"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// shownName is how many bytes of a port's name OpenFlow shows. A port that shows so many is left out until the database has given the whole.
const shownName = 15

// wholeName returns a change with the port's whole name, or as a removal while that is not known.
func (s *session) wholeName(e openflow.PortChange) openflow.PortChange {
	known, waiting := s.ports.all[e.Number].Name, s.unnamed[e.Number]
	switch {
	case e.Remove || len(e.Name) < shownName:
		delete(s.unnamed, e.Number)
	case strings.HasPrefix(known, e.Name):
		e.Name = known
	case waiting != nil && waiting.Name == e.Name:
		*waiting, e.Remove = e.Port, true
	default:
		s.unnamed[e.Number], e.Remove = new(e.Port), true
		wake.Signal(s.retrusted)
	}
	return e
}

// namePorts looks those names up. An answer may be older than a port that has come meanwhile, which waits for the next.
func (s *session) namePorts(ctx context.Context, c *Config) error {
	s.mu.Lock()
	asked := maps.Clone(s.unnamed)
	s.mu.Unlock()
	if len(asked) == 0 {
		return nil
	}
	names, err := interfaceNames(ctx, c)
	s.mu.Lock()
	defer s.mu.Unlock()
	for n, p := range asked {
		if s.unnamed[n] == p && strings.HasPrefix(names[n], p.Name) {
			delete(s.unnamed, n)
			p.Name = names[n]
			s.portChanged(openflow.PortChange{Port: *p})
		}
	}
	return err
}

// interfaceNames returns those of one bridge. The numbers of the database's other bridges start alike.
func interfaceNames(ctx context.Context, c *Config) (map[openflow.PortNumber]string, error) {
	found, err := ovsdb.Database(c.Database).Transact(ctx,
		ovsdb.Select("Bridge", ovsdb.Condition{"name", "==", c.bridge()}).With("ports"),
		ovsdb.Select("Port").With("_uuid", "interfaces"),
		ovsdb.Select("Interface", ovsdb.Condition{"ofport", ">", 0}).With("_uuid", "name", "ofport"))
	if err != nil {
		return nil, err
	}
	own, names := map[string]bool{}, map[openflow.PortNumber]string{}
	for i, r := range slices.Concat(found...) {
		if i >= len(found[0]) && !own[r.UUID()] {
			continue
		}
		for _, part := range slices.Concat(r.Ports, r.Interfaces) {
			own[part] = true
		}
		if r.Ofport != 0 {
			names[openflow.FromShort(uint16(r.Ofport))] = r.Name
		}
	}
	return names, nil
}
