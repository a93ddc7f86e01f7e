package trace

import (
	"slices"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// Snapshot is a Network that is held in memory.
type Snapshot struct {
	tables  map[string]*Table
	outputs map[string]*details
	hasCuts bool
}

type link struct {
	far  End
	up   bool
	cost uint32
}

// NewSnapshot returns a network with no flows or links.
func NewSnapshot() *Snapshot {
	return &Snapshot{tables: map[string]*Table{}, outputs: map[string]*details{}}
}

// AddLink adds a link. A port that is planned one way and cabled another keeps the link that is up.
func (s *Snapshot) AddLink(l *pb.LinkInfo) {
	ends := [2]End{{l.A, l.APort}, {l.B, l.BPort}}
	for i, end := range ends {
		if links := s.Table(end.Switch).links; !links[end.Port].up {
			links[end.Port] = link{ends[1-i], l.Up, l.Cost}
		}
	}
}

// Table implements Network. Flows may be added to its result.
func (s *Snapshot) Table(sw string) *Table {
	t := s.tables[sw]
	if t == nil {
		t = &Table{outputs: s.outputs, links: map[string]link{}}
		s.tables[sw] = t
	}
	return t
}

// Unread returns what a switch's agent has said that it cannot read, in order.
func (s *Snapshot) Unread(sw string) []string {
	return slices.Sorted(slices.Values(s.Table(sw).unread))
}

// Link implements Network.
func (s *Snapshot) Link(sw, port string) (far End, up, ok bool) {
	l, ok := s.Table(sw).links[port]
	isCut := func(end End) bool { return s.tables[end.Switch] != nil && s.tables[end.Switch].cut[end.Port] }
	return l.far, l.up && (!s.hasCuts || !isCut(End{sw, port}) && !isCut(l.far)), ok
}

// Cut supposes that the link at a port carries nothing.
func (s *Snapshot) Cut(end End) {
	t := s.Table(end.Switch)
	if t.cut == nil {
		t.cut = map[string]bool{}
	}
	t.cut[end.Port], s.hasCuts = true, true
}
