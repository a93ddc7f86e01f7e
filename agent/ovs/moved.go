package ovs

import (
	"cmp"
	"crypto/sha256"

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

// filteredPorts has the shapes of those flows, which are hashes of their keys less the port.
type filteredPorts map[filteredPort]map[[sha256.Size]byte]bool

func shapeOf(f openflow.Flow) [sha256.Size]byte {
	f.Match = f.Match.Without(openflow.InPort)
	return sha256.Sum256([]byte(f.Key()))
}

// noteFilteredPort takes in a change of a flow of the filter's table.
func (s *session) noteFilteredPort(e openflow.Change) {
	n, names := e.Match.Number(openflow.InPort)
	if !names || e.Cookie == rule.FilterCookie {
		return
	}
	all, shape, at := s.waypoint.ingress.ports, shapeOf(e.Flow), filteredPort{number: openflow.PortNumber(n)}
	for p, shapes := range all {
		if p.number != at.number {
			continue
		}
		if delete(shapes, shape); len(shapes) == 0 {
			delete(all, p)
			delete(s.waypoint.ingress.followed, p)
		}
	}
	if at.name = s.ports.numbered[at.number].Name; !e.Remove {
		if all[at] == nil {
			all[at] = map[[sha256.Size]byte]bool{}
		}
		all[at][shape] = true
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
func (all filteredPorts) leftBehind(old filteredPort, now openflow.PortNumber) bool {
	for shape := range all[old] {
		if !all[filteredPort{now, old.name}][shape] {
			return true
		}
	}
	return false
}

// movedPorts returns the flows that shut ports, and the nameplates. Of two ports that have had one number, the plate names the one that has left it.
func (s *session) movedPorts() (parts []filterPart) {
	w, plates := &s.waypoint, map[openflow.PortNumber]string{}
	followed, bearers := w.ingress.followed, map[openflow.PortNumber]int{}
	for p := range w.ingress.ports {
		port, present := s.ports.named[p.name]
		if bearers[p.number]++; port.Number == p.number {
			delete(followed, p)
			continue
		}
		if plates[p.number] = max(plates[p.number], p.name); !present || followed[p] {
			continue
		}
		if !w.ingress.ports.leftBehind(p, port.Number) {
			followed[p] = true
			continue
		}
		if parts = append(parts, shutPort(port)); !w.stands(shutPort(port).Key()) {
			s.log.Error("a port is shut, since its flows in table 250 match its old number; write them again, or delete them", "port", p.name, "old", p.number)
		}
	}
	for p := range w.ingress.ports {
		parts = append(parts, nameplate(filteredPort{p.number, cmp.Or(plates[p.number], p.name)}))
		if followed[p] && bearers[p.number] == 1 {
			parts = append(parts, followedPlate(p))
		}
	}
	return parts
}
