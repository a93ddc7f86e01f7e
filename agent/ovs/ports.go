package ovs

import (
	"errors"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

var errClash = errors.New("another port's name starts with the same 15 bytes, which is all that OpenFlow shows; both are left out")

// portTable is a bridge's ports. The plan and the view know them by name alone, since a number may
// pass to another port.
type portTable struct {
	// all has every port. The other two leave out those that have no name of their own.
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

// bearer returns the port that a name stands for, if any. Of several none has it, whichever came first,
// since nothing says which one the plan means.
func (ports portTable) bearer(name string) (port openflow.Port, ok bool, err error) {
	for _, p := range ports.all {
		if p.Name != name {
			continue
		}
		if ok {
			return port, false, errClash
		}
		port, ok = p, true
	}
	if ok {
		err = evidence.CheckPort(name)
	}
	return port, ok && err == nil, err
}
