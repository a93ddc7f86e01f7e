package pipeline

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// An appliance may be a bridge that learns addresses and snoops multicast, with one table for all VLANs, and every frame enters it by
// one port. It then discards a frame for any address that it has seen as a source. A line's frame has no room to keep its addresses
// elsewhere, so they are scrambled in place, by steps that undo themselves when they are taken again:
//
//   - The source is XORed with [Tickets.Secret]. No customer can then aim at a destination, be it its own or another tenant's.
//   - A destination that a bridge treats specially changes its first bytes for those of an ordinary one.

// ApplianceMTU is the MTU that an appliance's ports need for 1,500 bytes with two tags of a customer's, and the tenant's.
const ApplianceMTU = 1500 + 2*tagSize

// The source's last scrambled nibbles are changed. The first byte's low one says what kind of address it is.
var scrambled = []uint16{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 11}

// exchanged has the prefixes of multicast for IPv4 and IPv6, and of IEEE 802.1, each with the one that stands for it.
var exchanged = [][2][]byte{
	{{0x01, 0x00, 0x5e}, {0x06, 0xcc, 0x5e}}, {{0x33, 0x33}, {0x06, 0xcd}}, {{0x01, 0x80, 0xc2}, {0x06, 0xcc, 0xc2}},
}

// lineStep is the priority of the tenant's tag. It is 0 for IP packets.
var lineStep = applianceTag.Run(13, 3)

func (w Waypoint) applianceStop(t Ticket, p segment.Payload) (stop, error) {
	vlan, has := t.VLAN()
	if !has {
		return stop{}, errors.New("the appliance has no VLAN left for another tenant")
	}
	const present = 1 << vlanBits
	tag, there := present|uint64(vlan), slices.Concat(openflow.PushVLAN(uint16(vlan)), w.MTU.leave(w.ToAppliance, true))
	if !p.Prefix.IsValid() {
		tag |= lineStep.Into(uint64(t.Step))
		there = actions{applianceTag.Load(tag), progress.Load(0), Bare.next()}
	}
	return stop{there: there, back: match{from(w.FromAppliance), applianceTag.Is(tag)}}, nil
}

// flows take frames to the appliance and from it.
func (w Waypoint) flows(secret uint64) []openflow.Flow {
	if w.ToAppliance == 0 || w.FromAppliance == 0 {
		return nil
	}
	flows, done := maskFlows(secret)
	back := done + 1
	// The datapath reads the frame anew after the hash. With the tag off by then, a filter sees the frame as it would with no appliance.
	flows = append(flows,
		Admit.permit(match{from(w.FromAppliance), anyTag},
			openflow.TagBits.MoveTo(applianceTag), openflow.PopVLAN(), returning.Load(1), progress.Load(back), Mask.next()),
		Mask.permit(match{progress.Is(back), lineStep.Is(0)}, openflow.ToGroup(hashGroup)),
		Mask.permit(match{progress.Is(done), returning.Is(1)}, openflow.ToGroup(hashGroup)),
		Mask.permit(match{progress.Is(done), returning.Is(0)},
			append(actions{openflow.PushTag(), applianceTag.MoveTo(openflow.TagBits)}, w.MTU.leave(w.ToAppliance, true)...)...))
	for _, step := range allBut(lineStep, 0) {
		flows = append(flows, Mask.permit(match{progress.Is(back), step}, progress.Load(0), Mask.next()))
	}
	return slices.Concat(flows, bareFlows(), w.MTU.edgeFlows(w.ToAppliance))
}

// bareFlows keep a tag that names no VLAN from hiding a packet behind the tenant's. Any host would take that packet as untagged.
func bareFlows() []openflow.Flow {
	flows := []openflow.Flow{
		Bare.permit(match{progress.Is(0), openflow.InVLAN(0)}, Mask.next()),
		Bare.permit(match{progress.Is(0), openflow.PriorityTagged()}, openflow.PopVLAN(), openflow.EthTypeBits.MoveTo(ethType), progress.Load(1), Bare.next()),
	}
	for _, tag := range namedVLANs() {
		flows = append(flows, Bare.permit(match{progress.Is(0), tag}, Mask.next()))
	}
	for _, other := range allBut(ethType, dot1Q, dot1AD) {
		flows = append(flows, Bare.permit(match{progress.Is(1), other, openflow.InVLAN(0)}, progress.Load(0), Mask.next()))
	}
	return flows
}

// maskFlows take a frame from a progress of 0 to the one that is returned. OpenFlow has no XOR, so each nibble is looked up.
func maskFlows(secret uint64) (flows []openflow.Flow, done uint64) {
	step := func(id openflow.FieldID, condition openflow.Field, do ...openflow.Action) {
		condition.ID = id
		flows = append(flows, Mask.permit(match{progress.Is(done), condition}, append(do, progress.Load(done+1), Mask.next())...))
	}
	for _, n := range scrambled {
		nibble := openflow.EthSrcBits.Run(4*n, 4)
		for value := range uint64(16) {
			step(openflow.EthSrc, nibble.Is(value), nibble.Load(value^secret>>(4*n)&0xf))
		}
		done++
	}
	const width = 48
	spanOfBytes := func(b []byte) (s span) {
		s.length = 8 * copy(s.start[:], b)
		return s
	}
	var holes []span
	for _, pair := range exchanged {
		for i, prefix := range pair {
			is, becomes := spanOfBytes(prefix), spanOfBytes(pair[1-i])
			first := openflow.EthDstBits.Run(uint16(width-is.length), uint16(is.length))
			step(openflow.EthDst, first.Is(is.value(is.length)), first.Load(becomes.value(is.length)))
			holes = append(holes, is)
		}
	}
	slices.SortFunc(holes, func(a, b span) int { return bytes.Compare(a.start[:], b.start[:]) })
	for s := range (span{}).less(holes) {
		step(openflow.EthDst, openflow.EthDstBits.StartsWith(s.value(width), s.length))
	}
	return flows, done + 1
}
