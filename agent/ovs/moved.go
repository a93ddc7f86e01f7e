package ovs

import (
	"cmp"
	"crypto/sha256"
	"maps"

	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A service follows a port to a new number, and the operator's flows do not. So a port that has left some of its ingress filter behind is
// shut, until each of those flows has been written again or deleted.

// filteredPort is a number that some flows of the filter match, and the port that had it when they were written.
type filteredPort struct {
	number openflow.PortNumber
	name   string
}

// filteredPorts has the shapes of those flows, and of those in the tables that may come to be a part of the filter.
type filteredPorts map[filteredPort]shapes

// shapes has, by table, hashes of flows' keys less the port.
type shapes map[uint8]map[[sha256.Size]byte]bool

func (all filteredPorts) add(p filteredPort, table uint8, shape [sha256.Size]byte) {
	if all[p] == nil {
		all[p] = shapes{}
	}
	if all[p][table] == nil {
		all[p][table] = map[[sha256.Size]byte]bool{}
	}
	all[p][table][shape] = true
}

// name files under a port's name the flows that were written for its number before it came.
func (all filteredPorts) name(p filteredPort) {
	for table, early := range all[filteredPort{number: p.number}] {
		for shape := range early {
			all.add(p, table, shape)
		}
	}
	delete(all, filteredPort{number: p.number})
}

// filterTables knows which of the operator's tables the filter has led to in this session.
type filterTables struct {
	jumps   map[[2]uint8]bool
	reached [256]bool
}

// note takes in a flow, and reports whether its table is one of those.
func (t *filterTables) note(f openflow.Flow) bool {
	t.jump(f.Table, f.Goto)
	for _, a := range f.Actions {
		if to, named := a.Table(); named {
			t.jump(f.Table, to)
		}
	}
	return t.reached[f.Table]
}

func (t *filterTables) jump(from, to uint8) {
	if t.jumps[[2]uint8{from, to}] = true; !t.reached[from] || t.reached[to] || to == 0 {
		return
	}
	t.reached[to] = true
	for next := range t.jumps {
		if next[0] == to {
			t.jump(to, next[1])
		}
	}
}

func (t *filterTables) hasAny(of shapes) bool {
	for table := range of {
		if t.reached[table] {
			return true
		}
	}
	return false
}

func shapeOf(f openflow.Flow) [sha256.Size]byte {
	f.Match = f.Match.Without(openflow.InPort)
	return sha256.Sum256([]byte(f.Key()))
}

// noteFilteredPort takes in a change of a flow of the tables from 1 to the filter's.
func (s *session) noteFilteredPort(e openflow.Change) {
	if e.Cookie == rule.FilterCookie {
		return
	}
	if s.waypoint.ingress.tables.note(e.Flow) {
		s.owe(filterChore)
	}
	n, names := e.Match.Number(openflow.InPort)
	if !names {
		return
	}
	all, shape, at := s.waypoint.ingress.ports, shapeOf(e.Flow), filteredPort{number: openflow.PortNumber(n)}
	for p, shapes := range all {
		if p.number != at.number {
			continue
		}
		if delete(shapes[e.Table], shape); len(shapes[e.Table]) == 0 {
			delete(shapes, e.Table)
		}
		if len(shapes) == 0 {
			delete(all, p)
			delete(s.waypoint.ingress.followed, p)
		}
	}
	if at.name = s.ports.numbered[at.number].Name; !e.Remove {
		all.add(at, e.Table, shape)
	}
}

// nameplate keeps a filtered port's name for the agent's next run. No packet gets past noDoor to it.
func nameplate(p filteredPort) filterPart {
	part := newPart(noDoor.Table, noDoor.Priority-1, openflow.Match{openflow.Exactly(openflow.Metadata, uint64(p.number))}, nil)
	part.Actions = []openflow.Action{openflow.Note([]byte(p.name))}
	return part
}

// followedPlate keeps, in the same way, that the port's flows have followed it from that number.
func followedPlate(p filteredPort) filterPart {
	part := nameplate(p)
	part.Priority--
	return part
}

// readNameplates gives the flows that a new session has found the names that an earlier one knew.
func (s *session) readNameplates() {
	s.mu.Lock()
	defer s.mu.Unlock()
	w, named := &s.waypoint, filteredPorts{}
	for p, shapes := range w.ingress.ports {
		p.name = cmp.Or(notedName(w.parts[nameplate(p).Key()]), p.name)
		named[p] = shapes
		if s.nameEarlyFlows(p); w.stands(followedPlate(p).Key()) {
			w.ingress.followed[p] = true
		}
	}
	w.ingress.ports = named
}

func shutPort(port openflow.Port) filterPart {
	match := openflow.Match{openflow.Exactly(openflow.InPort, port.Number), notAdmitted}
	return newPart(rule.FilterTable, trap.Priority-1, match, &pb.Match{InPort: port.Name, Other: rule.NotScreened})
}

// leftBehind reports whether some flows for a port's old number have no like for its new one.
func (in *ingressFilter) leftBehind(old filteredPort, now openflow.PortNumber) bool {
	for table, shapes := range in.ports[old] {
		for shape := range shapes {
			if in.tables.reached[table] && !in.ports[filteredPort{now, old.name}][table][shape] {
				return true
			}
		}
	}
	return false
}

// movedPorts returns the flows that shut ports, and the nameplates. Of two ports that have had one number, the plate names the one that has left it.
func (s *session) movedPorts() (parts []filterPart) {
	w, plates := &s.waypoint, map[openflow.PortNumber]string{}
	followed, bearers := w.ingress.followed, map[openflow.PortNumber]int{}
	filtered := maps.Clone(w.ingress.ports)
	maps.DeleteFunc(filtered, func(_ filteredPort, of shapes) bool { return !w.ingress.tables.hasAny(of) })
	for p := range filtered {
		port, present := s.ports.named[p.name]
		if bearers[p.number]++; port.Number == p.number {
			delete(followed, p)
			continue
		}
		if plates[p.number] = max(plates[p.number], p.name); !present || followed[p] {
			continue
		}
		if !w.ingress.leftBehind(p, port.Number) {
			followed[p] = true
			continue
		}
		if parts = append(parts, shutPort(port)); !w.stands(shutPort(port).Key()) {
			s.log.Error("a port is shut, since its flows in the ingress filter match its old number; write them again, or delete them", "port", p.name, "old", p.number)
		}
	}
	for p := range filtered {
		parts = append(parts, nameplate(filteredPort{p.number, cmp.Or(plates[p.number], p.name)}))
		if followed[p] && bearers[p.number] == 1 {
			parts = append(parts, followedPlate(p))
		}
	}
	return parts
}
