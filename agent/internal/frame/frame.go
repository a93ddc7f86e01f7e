// Package frame is the form in which agents' messages cross an Ethernet link, whatever the drivers at its ends.
package frame

import (
	"encoding/binary"
	"math"
	"slices"
)

// A link frame is an Ethernet header, a format byte, flags, the port's MTU, the payload's length, the last probe's number, the payload and padding.
const (
	format         = 2
	EthernetHeader = 14
	header         = 21
	minFrame       = 60

	// EthType is IEEE 802's first local experimental type.
	EthType uint16 = 0x88b5
)

// NearestBridge is the address that no standard bridge forwards, so a frame crosses one link only.
var NearestBridge = [6]byte{0x01, 0x80, 0xc2, 0x00, 0x00, 0x0e}

// Flags matter only between switches that carry services.
type Flags uint8

// The flags.
const (
	// These two serve to find the largest frame that a link carries.
	IsProbe Flags = 1 << iota
	LacksProof
	// IsEcho marks a frame that the far bridge is to send back by itself.
	IsEcho
	// AdmitsNone says that the sender's bridge has no gate for the link, and RefusesBFD that it will run none of Cairn's BFD there.
	AdmitsNone
	RefusesBFD
	// AsksIfResting marks an echo that the far bridge sends back only if its agent has stopped in order.
	AsksIfResting
	// StampLags says that the sender has been told a new token, and that its bridge may still send by the last.
	StampLags
)

// Frame is a link frame.
type Frame struct {
	// From is the source address of one that has come.
	From  [6]byte
	Flags Flags
	Probe uint8
	// MTU is that of the sender's port, and PadTo the one that the frame fills.
	MTU, PadTo uint16
	Payload    []byte
}

// Wrap encodes the frame, with its Ethernet header.
func (f Frame) Wrap(to, from [6]byte) []byte {
	b := binary.BigEndian.AppendUint16(slices.Concat(to[:], from[:]), EthType)
	b = binary.BigEndian.AppendUint16(append(b, format, byte(f.Flags)), f.MTU)
	b = append(append(binary.BigEndian.AppendUint16(b, uint16(len(f.Payload))), f.Probe), f.Payload...)
	return append(b, make([]byte, max(len(b), minFrame, EthernetHeader+int(f.PadTo))-len(b))...)
}

// Unwrap is the reverse of Wrap. The payload refers to b.
func Unwrap(b []byte) (f Frame, ok bool) {
	if len(b) < header || binary.BigEndian.Uint16(b[12:]) != EthType || b[14] != format {
		return f, false
	}
	end := header + int(binary.BigEndian.Uint16(b[18:]))
	if end > len(b) {
		return f, false
	}
	return Frame{From: [6]byte(b[6:]), Flags: Flags(b[15]), Probe: b[20], MTU: binary.BigEndian.Uint16(b[16:]), PadTo: uint16(min(len(b)-EthernetHeader, math.MaxUint16)), Payload: b[header:end]}, true
}
