package ovs

import (
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// portTable is a bridge's ports. The plan and the view know them by name alone, since a number may
// pass to another port.
type portTable struct {
	// all has every port. The other two leave out those whose names the view cannot hold.
	all      map[openflow.PortNumber]openflow.Port
	numbered map[openflow.PortNumber]openflow.Port
	named    map[string]openflow.Port
}

func newPortTable() portTable {
	return portTable{map[openflow.PortNumber]openflow.Port{}, map[openflow.PortNumber]openflow.Port{}, map[string]openflow.Port{}}
}

func (ports portTable) put(p openflow.Port) { ports.numbered[p.Number], ports.named[p.Name] = p, p }

func (ports portTable) remove(p openflow.Port) {
	delete(ports.numbered, p.Number)
	delete(ports.named, p.Name)
}

// bearer returns the port that a name stands for, if any.
func (ports portTable) bearer(name string) (port openflow.Port, ok bool, err error) {
	for _, p := range ports.all {
		if p.Name == name {
			err = evidence.CheckPort(name)
			return p, err == nil, err
		}
	}
	return port, false, nil
}
