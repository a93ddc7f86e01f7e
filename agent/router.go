package agent

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/state/adjacency"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
)

// Adjacency is a switch's number for a link, or for parallel links to one neighbour.
type Adjacency = segment.Adjacency

// SegmentRouter is a Chooser for a switch that forwards by the path in a packet's header.
type SegmentRouter interface {
	Chooser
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

// Resting tells that the switch at the far end of a [Gate] has just shown, by itself, that its agent stopped in order.
// The link then waits for that agent as it would after its farewell, which may have been lost.
func (a *Agent) Resting(port string) {
	if a.admit(port) {
		a.post(false, func(m *reporter.Machine, now time.Time) { m.Resting(now, port) })
	}
}
