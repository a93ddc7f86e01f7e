// Package openflow is a client for the part of OpenFlow 1.4 that a switch's agent needs: ports, the
// flow monitor, groups, bundles, and frames in and out.
//
// Matches and actions stay as the type-length-value items that they are on the wire, so a flow that
// uses anything this package has no name for is still read whole.
package openflow

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

const (
	version    = 5 // OpenFlow 1.4
	headerSize = 8
	maxMessage = 1<<16 - 1
)

type messageType uint8

const (
	typeHello            messageType = 0
	typeError            messageType = 1
	typeEchoRequest      messageType = 2
	typeEchoReply        messageType = 3
	typeExperimenter     messageType = 4
	typeGetConfigRequest messageType = 7
	typeGetConfigReply   messageType = 8
	typeSetConfig        messageType = 9
	typePacketIn         messageType = 10
	typeFlowRemoved      messageType = 11
	typePortStatus       messageType = 12
	typePacketOut        messageType = 13
	typeFlowMod          messageType = 14
	typeGroupMod         messageType = 15
	typePortMod          messageType = 16
	typeMultipartRequest messageType = 18
	typeMultipartReply   messageType = 19
	typeBarrierRequest   messageType = 20
	typeBarrierReply     messageType = 21
	typeSetAsync         messageType = 28
	typeMeterMod         messageType = 29
	typeRequestForward   messageType = 32
	typeBundleControl    messageType = 33
	typeBundleAdd        messageType = 34
)

const (
	multipartDescription = 0
	multipartFlows       = 1
	multipartTables      = 3
	multipartPortCounts  = 4
	multipartMeterCounts = 9
	multipartMeters      = 10
	multipartPorts       = 13
	multipartMonitor     = 16

	// none stands for no buffer, any port and any group.
	none = 0xffffffff
	// nicira is the experimenter number of Open vSwitch's extensions.
	nicira = 0x2320
)

var (
	be = binary.BigEndian

	errTruncated = errors.New("a length runs past the end of the message, or is too short for its item")
)

type message struct {
	version uint8
	kind    messageType
	xid     uint32
	body    []byte
}

func readMessage(r io.Reader) (message, error) {
	var h [headerSize]byte
	if _, err := io.ReadFull(r, h[:]); err != nil {
		return message{}, err
	}
	size := int(be.Uint16(h[2:]))
	if size < headerSize {
		return message{}, fmt.Errorf("a message of %d bytes is shorter than its header", size)
	}
	m := message{h[0], messageType(h[1]), be.Uint32(h[4:]), make([]byte, size-headerSize)}
	_, err := io.ReadFull(r, m.body)
	return m, err
}

// appendMessage needs a body that fits in maxMessage with its header.
func appendMessage(b []byte, kind messageType, xid uint32, body []byte) []byte {
	b = be.AppendUint16(append(b, version, byte(kind)), uint16(headerSize+len(body)))
	return append(be.AppendUint32(b, xid), body...)
}

// pack encodes fixed-size values one after another.
func pack(values ...any) (b []byte) {
	for _, v := range values {
		var err error
		if b, err = binary.Append(b, be, v); err != nil {
			panic("openflow: " + err.Error())
		}
	}
	return b
}

func aligned(n int) int { return (n + 7) &^ 7 }

func padded(b []byte) []byte { return append(b, make([]byte, aligned(len(b))-len(b))...) }

// each calls visit with every item of a list. An item is at least least bytes long, and holds its
// own length in two bytes at lengthAt.
func each(list []byte, lengthAt, least int, visit func(item []byte) error) error {
	for len(list) > 0 {
		if len(list) < least {
			return errTruncated
		}
		size := int(be.Uint16(list[lengthAt:]))
		if size < least || size > len(list) {
			return errTruncated
		}
		if err := visit(list[:size:size]); err != nil {
			return err
		}
		list = list[size:]
	}
	return nil
}

// Error is a switch's refusal of a request.
type Error struct{ Type, Code uint16 }

var errorTypes = map[uint16]string{
	0: "the greeting", 1: "a request", 2: "an action", 3: "an instruction", 4: "a match", 5: "a change of flows",
	6: "a change of groups", 10: "a setting", 12: "a meter", 16: "the flow monitor", 17: "a bundle",
}

func (e Error) Error() string {
	what, ok := errorTypes[e.Type]
	if !ok {
		what = "a message"
	}
	return fmt.Sprintf("the switch refused %s (OpenFlow error type %d, code %d)", what, e.Type, e.Code)
}

// speaksOurs reports whether a greeting offers this package's version.
func speaksOurs(hello message) bool { return offers(hello, version) }

func offers(hello message, version uint8) bool {
	const versionBitmap = 1
	for b := hello.body; len(b) >= 4; {
		size := int(be.Uint16(b[2:]))
		if size < 4 || size > len(b) {
			return false
		}
		if be.Uint16(b) == versionBitmap {
			return size >= 8 && be.Uint32(b[4:])>>version&1 == 1
		}
		b = b[min(aligned(size), len(b)):]
	}
	return hello.version >= version
}
