package ovs

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// A link frame is an Ethernet header, a format byte, the payload's length, the payload and padding.
const (
	frameFormat = 1
	frameHeader = 17
	minFrame    = 60

	// listener sets the agent's connection apart from the bridge's other controllers.
	listener = 0xca12
)

// nearestBridge is the address that no standard bridge forwards, so a frame crosses one link only.
var nearestBridge = [6]byte{0x01, 0x80, 0xc2, 0x00, 0x00, 0x0e}

// trap is the flow that hands link frames to the agent.
var trap = openflow.Flow{
	Priority: math.MaxUint16,
	Cookie:   rule.TrapCookie,
	Match:    openflow.Match{openflow.Exactly(openflow.EthDst, nearestBridge), openflow.Exactly(openflow.EthType, typeLink)},
	Actions:  []openflow.Action{openflow.ToListener(listener)},
}

func wrap(from [6]byte, payload []byte) []byte {
	b := binary.BigEndian.AppendUint16(slices.Concat(nearestBridge[:], from[:]), typeLink)
	b = append(binary.BigEndian.AppendUint16(append(b, frameFormat), uint16(len(payload))), payload...)
	return append(b, make([]byte, max(0, minFrame-len(b)))...)
}

func unwrap(frame []byte) (payload []byte, ok bool) {
	if len(frame) < frameHeader || binary.BigEndian.Uint16(frame[12:]) != typeLink || frame[14] != frameFormat {
		return nil, false
	}
	end := frameHeader + int(binary.BigEndian.Uint16(frame[15:]))
	if end > len(frame) {
		return nil, false
	}
	return frame[frameHeader:end], true
}
