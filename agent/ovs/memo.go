package ovs

import (
	"slices"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

var _ agent.Rememberer = (*driver)(nil)

// memo keeps the neighbour of a gate that is shut. No packet meets it.
func memo(n openflow.PortNumber, neighbour string) openflow.Flow {
	f := stamp(n, noToken)
	f.Priority, f.Actions = unstamped.Priority-1, []openflow.Action{openflow.Note([]byte(neighbour))}
	return f
}

func (d *driver) Remember(shut []agent.Gate) {
	s := d.current.Load()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.shut = shut
	s.owe(fenceChore)
}

// remembered adds the gates that an earlier run left shut.
func (s *session) remembered(gates []agent.Gate) []agent.Gate {
	for n, p := range s.ports.numbered {
		if f := s.fences[memo(n, "").Key()]; len(f.Actions) == 1 && !slices.ContainsFunc(gates, func(g agent.Gate) bool { return g.Port == p.Name }) {
			neighbour, _ := f.Actions[0].Noted()
			gates = append(gates, agent.Gate{Port: p.Name, Neighbour: string(neighbour)})
		}
	}
	return gates
}
