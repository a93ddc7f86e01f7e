package pipeline

import (
	"encoding/binary"
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// A probe bears a leg's own headers, but for the bit that RFC 8300 has for OAM. No rule takes a packet with that bit, and
// no customer can set it. At the leg's end it goes to the agent, which knows the rules.
const (
	oam = 2
	// The agent is handed at most so many probes a second.
	probeRate  = 500
	probeMeter = openflow.MeterID(LastPort + 1)
)

func probeFlow() openflow.Flow {
	f := Arrive.permit(match{ofType(openflow.TypeNSH), openflow.NSHFlags.Is(oam)}, openflow.ToListener(Listener))
	f.Others = []openflow.Instruction{openflow.Metered(probeMeter)}
	return f
}

// Probe returns a frame with some content, and the actions that send it along a leg. The hash picks among parallel links.
func Probe(s *segment.Send, hash uint64, content []byte) (frame []byte, do []openflow.Action) {
	frame = binary.BigEndian.AppendUint16(make([]byte, ethernetSize-2), LinkFrameType)
	frame = append(binary.BigEndian.AppendUint16(frame, uint16(len(content))), content...) //nolint:gosec // It fits in a frame.
	return frame, slices.Concat(actions{entropy.Load(hash % (1 << entropyBits))}, pushLeg(s, openflow.SetField(openflow.NSHFlags.Is(oam))), nextHop())
}

// ReadProbe returns the leg and the content of a frame that the agent was handed, if it is a probe.
func ReadProbe(frame []byte) (leg segment.Leg, content []byte, ok bool) {
	const start = ethernetSize + nshSize + ethernetSize + 2
	be := binary.BigEndian
	if len(frame) < start || be.Uint16(frame[ethernetSize-2:]) != openflow.TypeNSH || int(be.Uint16(frame[start-2:])) > len(frame)-start {
		return leg, nil, false
	}
	header := frame[ethernetSize:]
	name, tag := be.Uint32(header[4:]), uint64(be.Uint32(header[20:]))<<16|uint64(be.Uint16(header[16:]))
	return segment.Leg{Service: name >> segment.IndexBits, Index: uint8(name % (1 << segment.IndexBits)), Tag: tag}, frame[start:][:be.Uint16(frame[start-2:])], true
}
