package ovs

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cairn-sdn/cairn/agent/internal/describe"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// This file gives the flows of package rule's bypasses their form on a bridge.
//
// Table 0 hands a packet with two labels to bypassTable, which has the transit rules and the bypass's end. A protection
// lies above its port's stamp. It gives the packet to the port's group, and ends the rule that sent it there. So no service's rule
// names a group: Open vSwitch would delete it with that group, and its packets would fall to flows that know of no policy.
const bypassTable = rule.ProtectionTable

var (
	oneLabel  = openflow.Match{markedAddress, isMPLS, openflow.Exactly(openflow.MPLSBottom, uint8(1))}
	twoLabels = openflow.Match{markedAddress, isMPLS, openflow.Exactly(openflow.MPLSBottom, uint8(0))}

	toBypassTable = openflow.Flow{
		Priority: rule.BypassPriority - 1, Cookie: rule.FailoverCookie, Match: twoLabels, Actions: []openflow.Action{openflow.Resubmit(bypassTable)},
	}
	bypassEnd = openflow.Flow{
		Table: bypassTable, Priority: rule.BypassPriority + 1, Cookie: rule.FailoverCookie,
		Match:   twoLabels.With(openflow.Exactly(openflow.MPLSTTL, uint8(1))),
		Actions: []openflow.Action{openflow.PopMPLS(typeMPLS), openflow.Resubmit(0)},
	}
	unknownRing = openflow.Flow{Table: bypassTable, Priority: rule.BypassPriority - 1, Cookie: rule.FailoverCookie, Match: twoLabels}
)

// transit drops, unless it is given actions.
func transit(ring rule.Ring, actions ...openflow.Action) openflow.Flow {
	return openflow.Flow{
		Table: bypassTable, Priority: rule.BypassPriority, Cookie: rule.BypassCookie,
		Match: twoLabels.With(openflow.Exactly(openflow.MPLSLabel, uint32(ring))), Actions: actions,
	}
}

func transitBy(ring rule.Ring, n openflow.PortNumber) openflow.Flow {
	return transit(ring, append([]openflow.Action{openflow.DecrementMPLSTTL()}, sendOn(n)...)...)
}

// protection is a rule.Protection by the ports' numbers. Its flow keeps it in a note, from which any run can make the group.
type protection struct {
	Port, Via openflow.PortNumber
	Ring      rule.Ring
	Hops      uint8
}

func (p protection) flow() openflow.Flow {
	note, _ := binary.Append(nil, binary.BigEndian, p) // Its size is fixed.
	return openflow.Flow{
		Table: rule.StampTable, Priority: trap.Priority, Cookie: rule.BypassCookie, Match: oneLabel.With(openflow.Exactly(openflow.InPort, p.Port)),
		Actions: []openflow.Action{
			openflow.Note(note),
			// Reading these costs a packet nothing. It makes a cached flow match all that the bypass's push reads, so that a failover
			// changes it in place. One that deletes entries can miss others for 500 ms; see journal/failover-groups.md.
			openflow.MPLSClassBits.Push(), openflow.MPLSTTLBits.Push(),
			openflow.InPortBits.Load(uint64(uint16(p.Port))), openflow.Resubmit(bypassTable), // An exemption ends the rule there.
			openflow.ForgetInPort(), openflow.ToGroup(groupOf(p.Port)), openflow.Exit(),
		},
	}
}

// exemption is looked up by a protection, which has made its port the in-port. A second label hides the packet from the protection while it is stamped.
func exemption(e rule.Exemption) openflow.Flow {
	service := addressWith(rule.NewLabel(uint32(e), false, 0, 0, 0), rule.ServiceMask)
	return openflow.Flow{
		Table: bypassTable, Priority: rule.BypassPriority, Cookie: rule.BypassCookie, Match: oneLabel.Without(openflow.EthDst).With(service),
		Actions: []openflow.Action{
			openflow.PushMPLS(typeMPLS), openflow.Resubmit(rule.StampTable), openflow.PopMPLS(typeMPLS),
			// An output to the in-port would be dropped if the operator has made that a protected port.
			openflow.InPortBits.Push(), openflow.PortBits.Pop(), openflow.ForgetInPort(), openflow.PortBits.Output(), openflow.Exit(),
		},
	}
}

// exempts returns the service whose exemption has a flow's table, priority and match, if any has.
func exempts(f openflow.Flow) (rule.Exemption, bool) {
	i := slices.IndexFunc(f.Match, func(field openflow.Field) bool { return field.ID == openflow.EthDst && len(field.Data) == 12 })
	if f.Table != bypassTable || i < 0 {
		return 0, false
	}
	e := rule.Exemption(rule.Label(describe.HighBits(binary.BigEndian.Uint64(f.Match[i].Data) >> 16)).Service())
	return e, e != 0 && f.Key() == exemption(e).Key()
}

// protects returns the port whose protection has a flow's table, priority and match, if any has.
func protects(f openflow.Flow) (openflow.PortNumber, bool) {
	n, ok := f.Match.Number(openflow.InPort)
	return openflow.PortNumber(n), ok && f.Table == rule.StampTable && f.Priority == trap.Priority && f.Match.Without(openflow.InPort).Equal(oneLabel)
}

// protectionOf returns the protection that a flow is, if it is exactly one. An earlier agent's lacks the two actions that look for an exemption.
func protectionOf(f openflow.Flow) (p protection, _ bool) {
	n, ok := protects(f)
	if !ok || len(f.Actions) == 0 {
		return p, false
	}
	note, _ := f.Actions[0].Noted()
	_, err := binary.Decode(note, binary.BigEndian, &p)
	earlier := openflow.Flow{Actions: slices.Delete(p.flow().Actions, 3, 5)}
	return p, err == nil && p.Port == n && (sameEffect(f, p.flow()) || sameEffect(f, earlier))
}

// encodeBypass returns the change that a protection, an exemption or a transit rule calls for, if the flow has the match of one. Without all
// its ports or actions a protection or an exemption is removed, and a transit rule drops.
func (ports portTable) encodeBypass(f *pb.Flow) (_ openflow.Change, ok bool) {
	cookie := cmp.Or(f.Cookie, rule.BypassCookie) // A removal has none.
	f = &pb.Flow{Table: f.Table, Priority: f.Priority, Match: f.Match, Actions: f.Actions, Cookie: cookie}
	if p, _ := rule.ParseProtection(f); p.Port != "" {
		port, hasPort := ports.named[p.Port]
		via, hasVia := ports.named[p.Via]
		return openflow.Change{Flow: protection{port.Number, via.Number, p.Ring, p.Hops}.flow(), Remove: !hasPort || !hasVia}, true
	}
	if e, exact := rule.ParseExemption(f); e != 0 {
		flow := exemption(e)
		flow.Cookie = cookie
		return openflow.Change{Flow: flow, Remove: !exact}, true
	}
	t, _ := rule.ParseTransit(f)
	if t.Ring == 0 {
		return openflow.Change{}, false
	}
	flow := transit(t.Ring)
	if port, present := ports.named[t.Port]; present {
		flow = transitBy(t.Ring, port.Number)
	}
	flow.Cookie = cookie
	return openflow.Change{Flow: flow}, true
}

// describeBypass returns the view's form of the flow of a bypass that has this one's table, priority and match, or nil if none has.
// Exact says that the two also do the same.
func (ports portTable) describeBypass(f openflow.Flow) (shown *pb.Flow, exact bool) {
	if f.Priority < toBypassTable.Priority {
		return nil, false
	}
	if n, ok := protects(f); ok && ports.numbered[n].Name != "" {
		p, whole := protectionOf(f)
		via, present := ports.numbered[p.Via]
		return rule.Protection{Port: ports.numbered[n].Name, Via: via.Name, Ring: p.Ring, Hops: p.Hops}.Flow(), whole && present
	}
	if e, ok := exempts(f); ok {
		return e.Flow(), sameEffect(f, exemption(e))
	}
	label, _ := f.Match.Number(openflow.MPLSLabel)
	switch ring := rule.Ring(label); f.Key() {
	case bypassEnd.Key():
		return rule.BypassEnd(), sameEffect(f, bypassEnd)
	case toBypassTable.Key():
		return rule.BypassStray(), sameEffect(f, toBypassTable)
	case unknownRing.Key():
		return rule.UnknownRing(), sameEffect(f, unknownRing)
	case transit(ring).Key():
		if len(f.Actions) == 0 {
			return rule.Transit{Ring: ring}.Flow(), false
		}
		n, _ := f.Actions[len(f.Actions)-1].Output()
		port, present := ports.numbered[n]
		return rule.Transit{Ring: ring, Port: port.Name}.Flow(), present && sameEffect(f, transitBy(ring, n))
	}
	return nil, false
}
