package agent

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/state/adjacency"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Adjacency is a switch's number for a link, or for parallel links to one neighbour.
type Adjacency = segment.Adjacency

// SegmentRouter is an Installer for a switch that forwards by the path in a packet's header. The flows that it is given, and
// that it reports, are the entries of the switch's table.
type SegmentRouter interface {
	Installer
	// Choose returns the steps of a decision that find the table as the controllers saw it, and change it. Install is then called
	// with those. The driver is to tell of each of them, even if a later one has undone it.
	Choose(*pb.RuleChange) (set, remove []*pb.Flow)
	// SetAdjacencies gives the ports of each, as a certified version has them. It is called before the gates that follow from the
	// same plan are set. It may keep the map, and must not block.
	SetAdjacencies(map[Adjacency][]string)
}

func portsOf(t *adjacency.Table) map[Adjacency][]string {
	ports := map[Adjacency][]string{}
	for _, w := range t.Wires {
		ports[w.Own], ports[w.Bundle] = append(ports[w.Own], w.Port), append(ports[w.Bundle], w.Port)
	}
	delete(ports, 0)
	return ports
}

// chosen leaves in a change only what the driver will take.
func chosen(i Installer, change *pb.RuleChange) *pb.RuleChange {
	router, ok := i.(SegmentRouter)
	if !ok {
		return change
	}
	set, remove := router.Choose(change)
	return &pb.RuleChange{Set: set, Remove: remove, Barrier: change.Barrier}
}

// Resting tells that the switch at the far end of a [Gate] has just shown, by itself, that its agent stopped in order.
// The link then waits for that agent as it would after its farewell, which may have been lost.
func (a *Agent) Resting(port string) {
	if a.admit(port) {
		a.post(false, func(m *reporter.Machine, now time.Time) { m.Resting(now, port) })
	}
}
