package ovs

import "github.com/cairn-sdn/cairn/internal/switches/openflow"

// portTable is a bridge's ports. The plan and the view know them by name alone, since a number may
// pass to another port.
type portTable struct {
	numbered map[openflow.PortNumber]openflow.Port
	named    map[string]openflow.Port
}

func newPortTable() portTable {
	return portTable{map[openflow.PortNumber]openflow.Port{}, map[string]openflow.Port{}}
}

func (ports portTable) put(p openflow.Port) { ports.numbered[p.Number], ports.named[p.Name] = p, p }

func (ports portTable) remove(p openflow.Port) {
	delete(ports.numbered, p.Number)
	delete(ports.named, p.Name)
}
