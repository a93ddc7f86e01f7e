package ovs

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// A link frame is an Ethernet header, a format byte, flags, the port's MTU, the payload's length, the last probe's number, the payload and padding.
const (
	frameFormat    = 2
	ethernetHeader = 14
	frameHeader    = 21
	minFrame       = 60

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

type frameFlags uint8

const (
	// These two serve to find a link's [width].
	isProbe frameFlags = 1 << iota
	lacksProof
	// isEcho marks a frame that the far bridge is to send back, by its [echo].
	isEcho
	// admitsNone says that the sender's bridge has no gate for the link, and refusesBFD that it will run none of Cairn's BFD there.
	admitsNone
	refusesBFD
)

type linkFrame struct {
	// from is the source address of one that has come.
	from  [6]byte
	flags frameFlags
	probe uint8
	// mtu is that of the sender's port, and padTo the one that the frame is to fill.
	mtu, padTo uint16
	payload    []byte
}

func (f linkFrame) wrap(to, from [6]byte) []byte {
	b := binary.BigEndian.AppendUint16(slices.Concat(to[:], from[:]), typeLink)
	b = binary.BigEndian.AppendUint16(append(b, frameFormat, byte(f.flags)), f.mtu)
	b = append(append(binary.BigEndian.AppendUint16(b, uint16(len(f.payload))), f.probe), f.payload...)
	return append(b, make([]byte, max(len(b), minFrame, ethernetHeader+int(f.padTo))-len(b))...)
}

func unwrap(b []byte) (f linkFrame, ok bool) {
	if len(b) < frameHeader || binary.BigEndian.Uint16(b[12:]) != typeLink || b[14] != frameFormat {
		return f, false
	}
	end := frameHeader + int(binary.BigEndian.Uint16(b[18:]))
	if end > len(b) {
		return f, false
	}
	return linkFrame{from: [6]byte(b[6:]), flags: frameFlags(b[15]), probe: b[20], mtu: binary.BigEndian.Uint16(b[16:]), payload: b[frameHeader:end]}, true
}
