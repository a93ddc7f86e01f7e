package pipeline

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// chain is a rule's flows while they are made. A packet is an Ethernet frame between any two of them.
type chain struct {
	done []openflow.Flow
	// open is the flow that has the packet.
	open openflow.Flow
}

func (c *chain) do(more ...openflow.Action) { c.open.Actions = append(c.open.Actions, more...) }

// value is one for a register.
type value struct {
	in openflow.Bits
	is uint64
}

// pass hands the packet to a new flow in another stage, which knows it by a match and by those values.
func (c *chain) pass(to Stage, m match, values ...value) { c.passBy(to, to, m, values...) }

// passBy is pass, by way of a stage that leads there.
func (c *chain) passBy(way, to Stage, m match, values ...value) {
	for _, v := range values {
		c.do(v.in.Load(v.is))
		m = m.With(v.in.Is(v.is))
	}
	c.do(way.next())
	c.done, c.open = append(c.done, c.open), to.permit(m)
}

func (c *chain) visit(s stop) {
	c.do(s.there...)
	c.done, c.open = append(c.done, c.open), Claim.permit(s.back, s.then...)
}

// RuleFlows returns a rule's flows, or why it can have none. Only the last depends on the rule's Send or Deliver, so a repair replaces that one.
// On the kernel's datapath a line has three such flows, which must be replaced together.
func (c *Compiler) RuleFlows(r *segment.Rule) ([]openflow.Flow, error) {
	var ch chain
	if err := r.Check(); err != nil {
		return nil, err
	}
	if c.ambiguous[IDOf(r)] {
		return nil, errors.New("two rules are for the same packets")
	}
	for _, step := range []func(*chain, *segment.Rule) error{c.enter, c.arrive, c.inspect, c.send, c.deliver} {
		if err := step(&ch, r); err != nil {
			return nil, err
		}
	}
	ch.done = append(ch.done, ch.open)
	for i := range ch.done {
		ch.done[i].Cookie |= uint64(r.Service)
	}
	return ch.done, nil
}

// portOf returns a circuit's port, if a service may use the circuit.
func (c *Compiler) portOf(at segment.Circuit) (Port, error) {
	port := c.sw.Ports[at.Port]
	if at.Port == "" {
		port = c.sw.Handover
	}
	name := cmp.Or(at.Port, "to the operator's bridge")
	switch {
	case port.Number == 0:
		return port, fmt.Errorf("the port %s has not been adopted for tenants", name)
	case slices.Contains(port.Shared, at.VLAN) || at.VLAN == segment.WholePort && len(port.Shared) > 0:
		return port, fmt.Errorf("the port %s shares that traffic with the operator's bridge", name)
	}
	return port, nil
}

// enter takes a packet from its circuit, through the ingress filter, and takes off the circuit's tag.
// The flow in [Start] is a rule's first, whatever its claim's pieces, so it has the meter, and counts.
func (c *Compiler) enter(ch *chain, r *segment.Rule) error {
	if r.Ingress == nil {
		return nil
	}
	claim := IDOf(r).Claim
	port, err := c.portOf(claim.Circuit)
	if err = cmp.Or(err, c.claims.refused[claim]); err != nil {
		return err
	}
	var tag match
	vlan, prefix := claim.Circuit.VLAN, claim.Payload.Prefix
	switch {
	case vlan == segment.Untagged && prefix.IsValid():
		tag = match{openflow.InNoVLAN()}
	case vlan != segment.WholePort:
		tag = match{openflow.InVLAN(uint16(vlan))}
	}
	circuit := tag.With(from(port.Number))
	if prefix.IsValid() {
		for piece := range c.claims.pieces(claim) {
			ch.done = append(ch.done, Claim.permit(slices.Concat(circuit, openflow.BoundFor(piece)),
				takenAs.Load(uint64(prefix.Bits())), openflow.IPProtocolBits.MoveTo(shown), Legible.next()))
		}
		ch.open = Start.permit(slices.Concat(circuit, openflow.BoundFor(prefix), match{takenAs.Is(uint64(prefix.Bits()))}))
	} else {
		ch.open = Claim.permit(circuit)
		ch.pass(Start, circuit, value{takenAs, asLine})
	}
	if m, has := c.Policer(r); has {
		ch.open.Others = []openflow.Instruction{openflow.Metered(m.ID)}
	}

	if r.Screen != nil && port.Screen.Port != 0 {
		t, err := c.ticket(r, true)
		s, shut := port.Screen.stop(t, r.Payload)
		if err = cmp.Or(err, shut); err != nil {
			return err
		}
		if s.back = append(s.back, tag...); prefix.IsValid() {
			ch.do(openflow.SetField(openflow.Exactly(openflow.EthSrc, SourceAtFilter(claim.Circuit.Port))))
			if vlan == segment.Untagged {
				ch.do(openflow.Retag(0)...)
			}
		}
		ch.visit(s.forIP(t, r.Payload, r.Screen))
	}
	if prefix.IsValid() {
		// What a bridge has cached for a frame with one tag also takes a frame with two. Only the loss of its header rids that of both.
		if ch.do(openflow.Retag(0)...); r.Send == nil || r.Filter != nil {
			ch.do(openflow.Decap(openflow.NextHeader), openflow.Encap(openflow.Ethernet))
		}
	} else if isTag(vlan) {
		if ch.do(openflow.PopVLAN()); r.Filter != nil {
			// The waypoint has to see behind the tag that was next.
			ch.do(openflow.EthTypeBits.MoveTo(ethType), progress.Load(forWaypoint))
			ch.passBy(Reread, Start, nil, append(c.circuitValues(claim.Circuit), value{takenAs, asUntaggedLine})...)
		}
	}
	return nil
}

func isTag(v segment.VLAN) bool { return v != segment.Untagged && v != segment.WholePort }

func (c *Compiler) arrive(ch *chain, r *segment.Rule) error {
	if r.Arrival == nil {
		return nil
	}
	leg := *r.Arrival
	if ch.open = Arrive.permit(bears(leg, r.Payload)); r.Send != nil {
		ch.do(spread.MoveTo(entropy)) // Reading it costs a cache entry for each value.
	}
	if ch.do(popNSH()...); r.Payload.Prefix.IsValid() {
		ch.do(openflow.Encap(openflow.Ethernet))
		return nil
	}
	// Only another look-up can use the fields of a frame that was inside.
	ch.pass(Start, nil, append([]value{{takenAs, asArrivedLine}}, legValues(leg)...)...)
	return nil
}

// legValues and circuitValues name a line's rule, where its frame no longer shows how it came.
func legValues(l segment.Leg) []value {
	return []value{{legName, uint64(nameOf(l))}, {tagLow, l.Tag & tagLow.Mask()}, {tagHigh, l.Tag >> tagLow.Len()}}
}

func (c *Compiler) circuitValues(at segment.Circuit) []value {
	return []value{{outPort, uint64(c.sw.Ports[at.Port].Number)}, {shown, uint64(at.VLAN)}}
}

func (c *Compiler) ticket(r *segment.Rule, screen bool) (Ticket, error) {
	v, _ := visitOf(r, screen)
	t, held := c.sw.Tickets.Held[v]
	if !held {
		return t, errors.New("the switch has no room for another tenant or service at its filter")
	}
	return t, nil
}

// ErrNoFilter is the cause for which a rule is refused at a waypoint that has neither a filter nor an appliance.
var ErrNoFilter = errors.New("the waypoint has no filter")

func (c *Compiler) inspect(ch *chain, r *segment.Rule) error {
	if r.Filter == nil {
		return nil
	}
	w := c.sw.Waypoint
	switch {
	case (w.ToAppliance == 0) != (w.FromAppliance == 0):
		return errors.New("one of the appliance's ports is missing")
	case w.ToAppliance == 0 && w.Filter.Port == 0:
		return ErrNoFilter
	}
	t, err := c.ticket(r, false)
	if err != nil {
		return err
	}
	if r.Payload.Prefix.IsValid() {
		ch.do(setOwnSource) // An appliance may learn addresses, so no tenant chooses one.
	}
	if w.ToAppliance != 0 {
		s, err := w.applianceStop(t, r.Payload)
		if err != nil {
			return err
		}
		ch.visit(s.forIP(t, r.Payload, r.Filter))
	}
	if w.Filter.Port != 0 {
		s, err := w.Filter.stop(t, r.Payload)
		if err != nil {
			return err
		}
		ch.visit(s.forIP(t, r.Payload, r.Filter))
	}
	return nil
}

func (c *Compiler) send(ch *chain, r *segment.Rule) error {
	if r.Send == nil {
		return nil
	}
	if c.sw.Kernel {
		ch.do(startsLeg.Load(1))
	}
	if r.Payload.Prefix.IsValid() {
		ch.do(openflow.Decap(openflow.NextHeader))
	} else if c.sw.addsSpareTags() {
		c.sendAside(ch, r)
	}
	ch.do(append(pushLeg(r.Send), nextHop()...)...)
	return nil
}

func (c *Compiler) deliver(ch *chain, r *segment.Rule) error {
	if r.Deliver == nil {
		return nil
	}
	at := r.Deliver.Circuit
	port, err := c.portOf(at)
	if err != nil {
		return err
	}
	if at.Port == "" {
		ch.do(delivered.Load(1))
	}
	switch {
	case r.Payload.Prefix.IsValid():
		to := cmp.Or(r.Deliver.MAC, [6]byte{0xff, 0xff, 0xff, 0xff, 0xff, 0xff})
		ch.do(setOwnSource, openflow.SetField(openflow.Exactly(openflow.EthDst, to)))
		ch.do(openflow.Retag(uint16(at.VLAN))...)
	case isTag(at.VLAN):
		ch.do(openflow.PushVLAN(uint16(at.VLAN))...)
	case at.VLAN == segment.Untagged:
		ch.do(append(port.MTU.measure(false), openflow.EthTypeBits.MoveTo(ethType), outPort.Load(uint64(port.Number)), Untagged.next())...)
		return nil
	default: // No other tenant's frames leave by a whole port.
		ch.do(leave(port.Number)...)
		return nil
	}
	ch.do(port.MTU.leave(port.Number, isTag(at.VLAN))...)
	return nil
}

// legibleFlows pass any packet whose IP header the bridge has read. One that is shorter than it says shows only zeros, and so would
// fall to a default route. The padding that a network card adds to a short frame can make it whole afterwards.
func legibleFlows() (flows []openflow.Flow) {
	for _, notZero := range allBut(shown.Low(openflow.IPProtocolBits.Len()), 0) {
		flows = append(flows, Legible.permit(match{notZero}, Fresh.next()))
	}
	return flows
}

// freshFlows pass any frame but one that a service has delivered. A customer's LAN may flood that back to an ingress, for ever.
func freshFlows() (flows []openflow.Flow) {
	for _, other := range allBut(openflow.EthSrcBits.Run(24, 24), ownVendor) {
		other.ID = openflow.EthSrc
		flows = append(flows, Fresh.permit(match{other}, Start.next()))
	}
	return flows
}

// untaggedFlows keep a customer's own tag from naming another tenant's VLAN. A tag that the bridge has not parsed shows as the frame's type.
func untaggedFlows() (flows []openflow.Flow) {
	for _, other := range allBut(ethType, dot1Q, dot1AD) {
		flows = append(flows, Untagged.permit(match{other, openflow.InVLAN(0), tooLarge.Is(0)}, leaveByOutPort()...))
	}
	return flows
}
