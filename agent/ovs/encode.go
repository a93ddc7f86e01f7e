package ovs

import (
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// encode turns a rule into a bridge's flow.
func (ports portTable) encode(f *pb.Flow) (openflow.Flow, error) {
	flow, err := ports.encodePlain(f)
	return fitted(flow), err
}

// encodePlain gives it just the actions that the view shows. A rule whose port is missing drops its packets: left out,
// it would let them fall to some other flow.
func (ports portTable) encodePlain(f *pb.Flow) (openflow.Flow, error) {
	prefix, err := evidence.ParsePrefix(f.GetMatch().GetPrefix())
	label := f.GetMatch().GetLabel()
	match, attached := rule.MatchOf(f)
	attached = attached && match.From.Port != ""
	switch {
	case err != nil:
		return openflow.Flow{}, err
	case f.Priority > math.MaxUint16:
		return openflow.Flow{}, fmt.Errorf("priority %d is above OpenFlow's highest", f.Priority)
	case prefix.IsValid() == (label != 0), !attached && (f.Match.InPort != "" || f.Match.Other != ""):
		return openflow.Flow{}, errors.New("a rule must match either a prefix, perhaps at a port and VLAN, or a label")
	}
	flow := openflow.Flow{Table: uint8(f.Table), Priority: uint16(f.Priority), Cookie: f.Cookie}
	if label != 0 {
		flow.Match = append(openflow.Match{openflow.Exactly(openflow.EthType, typeMPLS)}, labelFields(label)...)
	} else {
		flow.Match = prefixMatch(prefix)
	}
	if attached {
		in, present := ports.tenants(match.From.Port)
		if !present {
			return openflow.Flow{}, noPortError(match.From.Port)
		}
		flow.Match = append(flow.Match, openflow.Exactly(openflow.InPort, in), openflow.InVLAN(match.From.VLAN))
	}
	for i, a := range f.Actions {
		if a.GetOther() == rule.PopVLAN {
			flow.Actions = append(flow.Actions, openflow.PopVLAN())
			continue
		}
		switch kind := a.GetKind().(type) {
		case *pb.Action_Output:
			port, ok := ports.named[kind.Output]
			if !ok {
				return dropping(flow), nil
			}
			flow.Actions = append(flow.Actions, sendOn(port.Number)...)
		case *pb.Action_PushLabel:
			flow.Actions = setLabel(append(flow.Actions, pushLabel), kind.PushLabel)
		case *pb.Action_SetLabel:
			flow.Actions = setLabel(flow.Actions, kind.SetLabel)
		case *pb.Action_PopLabel:
			flow.Actions = append(flow.Actions, openflow.PopMPLS(ipType(rule.Label(label).IPv6())))
		case *pb.Action_GotoTable:
			flow.Goto = uint8(kind.GotoTable)
		default:
			if exit, ok := rule.ExitOf(f.Actions[i:]); ok {
				return ports.withExit(flow, exit)
			}
			return openflow.Flow{}, fmt.Errorf("a rule cannot have the action %q", a.GetOther())
		}
	}
	return flow, nil
}

func dropping(f openflow.Flow) openflow.Flow {
	f.Actions, f.Others, f.Goto = nil, nil, 0
	return f
}

func setLabel(actions []openflow.Action, label uint64) []openflow.Action {
	for _, field := range labelFields(label) {
		actions = append(actions, openflow.SetField(field))
	}
	return actions
}

func ipType(ipv6 bool) uint16 {
	if ipv6 {
		return typeIPv6
	}
	return typeIPv4
}

func prefixMatch(p netip.Prefix) openflow.Match {
	match := openflow.Match{openflow.Exactly(openflow.EthType, ipType(p.Addr().Is6()))}
	field := openflow.Field{ID: openflow.IPv4Dst, Masked: !p.IsSingleIP(), Data: p.Addr().AsSlice()}
	if p.Addr().Is6() {
		field.ID = openflow.IPv6Dst
	}
	if field.Masked {
		field.Data = append(field.Data, net.CIDRMask(p.Bits(), p.Addr().BitLen())...)
	}
	if p.Bits() == 0 {
		return match
	}
	return append(match, field)
}
