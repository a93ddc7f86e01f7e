package ovs

import (
	"errors"
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// errNoPort is about a rule for a tenant's port that the bridge lacks. It is left out, and sent again.
var errNoPort = errors.New("the bridge lacks a tenant's port")

// departed is the part of the fence that drops the frames which have left a service by a port.
var departed = openflow.Flow{
	Priority: addressed.Priority - 2, Cookie: rule.FenceCookie, Match: openflow.Match{openflow.Exactly(openflow.EthSrc, rule.Departed)},
}

// handOver returns the actions that give a bare packet to a tenant. A service that starts at any port
// carries its sender's tags along, and those must not choose the VLAN.
func handOver(e rule.Exit, n openflow.PortNumber) []openflow.Action {
	return append(openflow.Retag(e.VLAN),
		openflow.SetField(openflow.Exactly(openflow.EthSrc, rule.Departed)), openflow.SetField(openflow.Exactly(openflow.EthDst, e.Destination())),
		openflow.ForgetInPort(), openflow.Output(n))
}

// tenants returns the number of a port that a tenant can be on. The bridge's own leads into the switch's operating system.
func (ports portTable) tenants(name string) (openflow.PortNumber, bool) {
	port, present := ports.named[name]
	return port.Number, present && !port.Number.Reserved()
}

// withExit ends a flow's actions with handOver.
func (ports portTable) withExit(flow openflow.Flow, e rule.Exit) (openflow.Flow, error) {
	switch n, present := ports.tenants(e.Port); {
	case present:
		flow.Actions = append(flow.Actions, handOver(e, n)...)
		return flow, nil
	case flow.Priority == rule.LabelPriority:
		return openflow.Flow{}, errNoPort
	}
	return dropping(flow), nil
}

// untag is the first action of handOver.
var untag = openflow.Retag(0)[0]

// describeExit returns the view's form of a list that handOver made, or else nil.
func (ports portTable) describeExit(list []openflow.Action) []*pb.Action {
	if !list[0].Equal(untag) {
		return nil
	}
	n, _ := list[len(list)-1].Output()
	e := rule.Exit{Attachment: rule.Attachment{Port: ports.numbered[n].Name}}
	for _, a := range list {
		if vlan, sets := a.SetsVLAN(); sets {
			e.VLAN = vlan
		} else if address, sets := a.Sets(openflow.EthDst); sets {
			e.MAC = rule.MAC(tokenOf(address))
		}
	}
	if e.Port == "" || !slices.EqualFunc(list, handOver(e, n), openflow.Action.Equal) {
		return nil
	}
	return rule.Rule{Action: e.Action()}.Flow().Actions
}
