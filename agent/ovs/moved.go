package ovs

import (
	"cmp"
	"crypto/sha256"
	"maps"
	"math"
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A service follows a port to a new number, and the operator's flows do not. So a port that has left some of a filter behind is
// shut there, until each of those flows has been written again or deleted.

// filteredPort is a number that some flows of the filter match, and the port that had it when they were written.
type filteredPort struct {
	number openflow.PortNumber
	name   string
}

// filteredPorts has the shapes of those flows, and of those in the tables that may come to be a part of the filter.
type filteredPorts map[filteredPort]shapes

// shapes has, by table, hashes of flows' keys less the port.
type shapes map[uint8]map[[sha256.Size]byte]claim

// claim says whether the flow that a number now has is a port's. Only one of its own opens the port.
type claim uint8

const (
	ownFlow claim = iota + 1
	// sharedFlow was found at the start, under a number that several ports have had.
	sharedFlow
	// takenFlow has since been written for another port.
	takenFlow
)

func (all shapes) anyTaken() bool {
	for _, of := range all {
		for _, c := range of {
			if c == takenFlow {
				return true
			}
		}
	}
	return false
}

func (all filteredPorts) add(p filteredPort, table uint8, shape [sha256.Size]byte, c claim) {
	if all[p] == nil {
		all[p] = shapes{}
	}
	if all[p][table] == nil {
		all[p][table] = map[[sha256.Size]byte]claim{}
	}
	all[p][table][shape] = c
}

func (all filteredPorts) addAll(p filteredPort, more shapes, c claim) {
	for table, of := range more {
		for shape := range of {
			all.add(p, table, shape, c)
		}
	}
}

// name files under a port's name the flows that were written for its number before it came.
func (all filteredPorts) name(p filteredPort) {
	all.addAll(p, all[filteredPort{number: p.number}], ownFlow)
	delete(all, filteredPort{number: p.number})
}

func shapeOf(f openflow.Flow) [sha256.Size]byte {
	f.Match = f.Match.Without(openflow.InPort)
	return sha256.Sum256([]byte(f.Key()))
}

// noteFilteredPort takes in a change of a flow that may be a part of a filter. One that is written again still counts for the port that it was first for.
func (s *session) noteFilteredPort(e openflow.Change) {
	n, names := e.Match.Number(openflow.InPort)
	if !names {
		return
	}
	w := &s.waypoint
	if w.tables.has(e.Table) {
		s.owe(filterChore)
	}
	shape, at, filed := shapeOf(e.Flow), filteredPort{openflow.PortNumber(n), s.ports.numbered[openflow.PortNumber(n)].Name}, false
	for p, shapes := range w.ports {
		if p.number != at.number {
			continue
		}
		_, had := shapes[e.Table][shape]
		if filed = filed || had; !e.Remove {
			if had && at.name != "" {
				shapes[e.Table][shape] = takenFlow
			}
			continue
		}
		if delete(shapes[e.Table], shape); len(shapes[e.Table]) == 0 {
			delete(shapes, e.Table)
		}
		if len(shapes) == 0 {
			delete(w.ports, p)
			delete(w.followed, p)
		}
	}
	if !e.Remove && (at.name != "" || !filed) {
		w.ports.add(at, e.Table, shape, ownFlow)
	}
}

// nameplate keeps a filtered port's name for the agent's next run. A number has one for each port that had flows under it. It matches no packet.
func nameplate(p filteredPort) filterPart {
	part := newPart(noDoor.Table, noDoor.Priority-1, openflow.Match{named(p.name), openflow.Exactly(openflow.LastRegister, p.number)}, nil)
	part.Actions = []openflow.Action{openflow.Note([]byte(p.name))}
	return part
}

// followedPlate keeps, in the same way, that the port's flows have followed it from that number.
func followedPlate(p filteredPort) filterPart {
	part := nameplate(p)
	part.Priority--
	return part
}

// readNameplates gives the flows that a new session has found the names that an earlier one knew. Each of a number's names gets them all.
func (s *session) readNameplates() {
	s.mu.Lock()
	defer s.mu.Unlock()
	w, named, plates, plated := &s.waypoint, filteredPorts{}, map[openflow.PortNumber][]string{}, map[string]bool{}
	for key, f := range w.parts {
		n, _ := f.Match.Number(openflow.LastRegister)
		if p := (filteredPort{openflow.PortNumber(n), notedName(f)}); p.name != "" && key == nameplate(p).Key() {
			plates[p.number], plated[p.name] = append(plates[p.number], p.name), true
		}
	}
	for found, shapes := range w.ports {
		// Some may have been written since, for the port that last had the number or has it now. They do not open one that has left its own behind.
		names := slices.DeleteFunc([]string{notedName(s.fences[door(found.number, "").Key()]), found.name}, func(name string) bool {
			return name == "" || plated[name] && len(plates[found.number]) > 0
		})
		if names = append(names, plates[found.number]...); len(names) == 0 {
			names = []string{""}
		}
		last, c := filteredPort{found.number, slices.Max(names)}, ownFlow
		if slices.Min(names) != last.name {
			c = sharedFlow
		}
		w.lastNames[last.number] = cmp.Or(w.lastNames[last.number], last.name)
		s.nameEarlyFlows(last)
		for _, name := range names {
			p, c := filteredPort{found.number, name}, c
			if port := s.ports.numbered[p.number]; c == sharedFlow && name == port.Name && (w.shuts(atIngress, port) || w.shuts(atWaypoint, port)) {
				c = takenFlow // It may have been shut for that.
			}
			if named.addAll(p, shapes, c); w.stands(followedPlate(p).Key()) {
				w.followed[p] = true
			}
		}
	}
	w.ports = named
}

// aboveAll is a priority that no flow on a bridge can have.
const aboveAll = math.MaxUint16 + 1

// shutPort keeps a port's packets from the ingress filter. The view has it at the top of that.
func shutPort(port openflow.Port) filterPart {
	part := atIngress.stop(openflow.Exactly(openflow.InPort, port.Number))
	part.shown.Table, part.shown.Priority, part.shown.Match = rule.FilterTable, uint32(trap.Priority-1), &pb.Match{InPort: port.Name, Other: rule.NotScreened}
	return part
}

// shutAtWaypoint does the same for a waypoint's filter. The view has it above the entrance.
func shutAtWaypoint(ipv6 bool, port openflow.Port) filterPart {
	part := atWaypoint.stop(openflow.Exactly(openflow.InPort, port.Number), isIP(ipv6))
	part.shown = entrance(ipv6).shown
	part.shown.Priority, part.shown.Match.InPort = aboveAll, port.Name
	return part
}

func (st stage) shut(port openflow.Port) []filterPart {
	if st == atIngress {
		return []filterPart{shutPort(port)}
	}
	return []filterPart{shutAtWaypoint(false, port), shutAtWaypoint(true, port)}
}

// leftBehind returns the tables of the filters in which some flows for a port's old number have no like for its new one.
func (w *waypoint) leftBehind(old filteredPort, now openflow.Port) (tables []uint8) {
	for table, shapes := range w.ports[old] {
		for shape := range shapes {
			if w.tables.has(table) && w.ports[filteredPort{now.Number, now.Name}][table][shape] != ownFlow {
				tables = append(tables, table)
				break
			}
		}
	}
	return tables
}

// movedPorts returns the flows that shut ports, and the nameplates.
func (s *session) movedPorts() (parts []filterPart) {
	w := &s.waypoint
	filtered := maps.Clone(w.ports)
	maps.DeleteFunc(filtered, func(_ filteredPort, of shapes) bool {
		return !slices.ContainsFunc(slices.Collect(maps.Keys(of)), w.tables.has)
	})
	for p := range filtered {
		name := cmp.Or(p.name, w.lastNames[p.number])
		port, present := s.ports.named[name]
		if port.Number == p.number {
			if delete(w.followed, p); !filtered[p].anyTaken() {
				continue
			}
		}
		if !present || w.followed[p] {
			continue
		}
		tables := w.leftBehind(p, port)
		w.followed[p] = len(tables) == 0
		for st := range stages {
			if !slices.ContainsFunc(tables, func(table uint8) bool { return w.filtersBy(st, table) }) {
				continue
			}
			if parts = append(parts, st.shut(port)...); !w.shuts(st, port) {
				s.log.Error("a port is shut, since its flows in a filter match its old number; write them again, or delete them", "port", name, "old", p.number, "table", slices.Min(tables))
			}
		}
	}
	behind := map[filteredPort]bool{}
	for p := range filtered {
		plate := filteredPort{p.number, cmp.Or(p.name, w.lastNames[p.number])}
		behind[plate] = behind[plate] || !w.followed[p]
	}
	for p, is := range behind {
		if parts = append(parts, nameplate(p)); !is {
			parts = append(parts, followedPlate(p))
		}
	}
	return parts
}

func (w *waypoint) shuts(st stage, port openflow.Port) bool { return w.stands(st.shut(port)[0].Key()) }
