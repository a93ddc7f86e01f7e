package pipeline

import (
	"math"
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// Linux keeps a frame's outer tag beside it, and puts no Ethernet header before a frame while it does. So a tagged frame gets a
// spare tag, which moves its own into it. The spare one is removed between the leg's NSH header and its Ethernet header.
// Links carry the same bytes as they do from a switch in user space.

// These are the values of spare.
const noSpare, spareOn, spareOff = 0, 1, 2

// spareFlows hand a line's frame back to its rule, with a spare tag if it has any.
func spareFlows() []openflow.Flow {
	add := actions{openflow.PushTag(), spare.Load(spareOn), Start.next()}
	flows := []openflow.Flow{Spare.permit(match{anyTag}, add...)}
	for _, unread := range []uint64{dot1Q, dot1AD} {
		flows = append(flows, Spare.permit(match{openflow.InVLAN(0), ethType.Is(unread)}, add...))
	}
	for _, other := range allBut(ethType, dot1Q, dot1AD) {
		flows = append(flows, Spare.permit(match{openflow.InVLAN(0), other}, spare.Load(noSpare), Start.next()))
	}
	return flows
}

// sendAside comes before a line's leg where tags are kept beside their frames. It adds the flows for a tagged frame, and leaves the chain with any other.
func (c *Compiler) sendAside(ch *chain, r *segment.Rule) {
	var name []value
	if r.Ingress != nil {
		name = append(c.circuitValues(*r.Ingress), value{takenAs, asEnteredLine})
	} else {
		name = append(legValues(*r.Arrival), value{takenAs, asPassingLine})
	}
	ch.do(openflow.EthTypeBits.MoveTo(ethType))
	ch.passBy(Spare, Start, nil, name...)
	with := func(state uint64) match { return ch.open.Match.With(spare.Is(state)) }
	// Open vSwitch forgets a frame's tags at an NSH header, and takes one that is pushed straight after for a part of that header.
	// So the datapath gets only the pop. Linux takes that only within a branch, and the Ethernet header only in another pass.
	pop := actions{openflow.PushTag(), tooLarge.LoadLarger(math.MaxUint16), openflow.PopVLAN(), spare.Load(spareOff), Start.next()}
	inner, outer := legHeaders(r.Send)
	ch.done = append(ch.done,
		Start.permit(with(spareOn), slices.Concat(inner, pop)...),
		Start.permit(with(spareOff), slices.Concat(openflow.Reparse(), outer, nextHop())...))
	ch.open.Match = with(noSpare)
}
