package openflow

import (
	"bytes"
	"errors"
	"strconv"
)

// Event is what a switch tells of: a [PortChange], a [Change] of its flows, a [GroupChange], a [MeterChange], a [LastCount], or a [Frame].
type Event interface{ event() }

func (PortChange) event() {}
func (Change) event()     {}
func (Frame) event()      {}

// These events concern only a [Monitor].
type (
	// pause is the start or the end of a time in which the switch tells of few changes.
	pause struct{ starts bool }
	// listed is a part of a listing of flows.
	listed []Flow
	// sizes has the number of flows in each table.
	sizes map[uint8]int
)

// software is the release that a switch says it runs.
type software string

func (software) event() {}
func (pause) event()    {}
func (listed) event()   {}
func (sizes) event()    {}

// PortNumber is a port's number, which a switch may give to another port once that one is gone.
type PortNumber uint32

const (
	maxPort        PortNumber = 0xffffff00
	portController PortNumber = 0xfffffffd
	// WhenceItCame stands for the packet's in-port, in an output.
	WhenceItCame PortNumber = 0xfffffff8
)

var reservedPorts = []string{"in_port", "table", "normal", "flood", "all", "controller", "local", "any"}

// FromShort returns the number for one of 16 bits, as Open vSwitch's database has them.
func FromShort(n uint16) PortNumber {
	if short := PortNumber(n); short < maxPort&0xffff {
		return short
	}
	return maxPort | PortNumber(n)
}

// Reserved reports whether the number has a fixed meaning, such as the switch's own network stack.
func (n PortNumber) Reserved() bool { return n > maxPort }

// String returns the number, or its meaning.
func (n PortNumber) String() string {
	if back := uint32(none - n); back < uint32(len(reservedPorts)) {
		return reservedPorts[len(reservedPorts)-1-int(back)]
	}
	return strconv.FormatUint(uint64(n), 10)
}

// Port is the state of a port.
type Port struct {
	Number  PortNumber
	Name    string
	Address [6]byte
	// Live is whether the port is enabled and has a carrier, whatever BFD says.
	Live bool
	// Chosen is whether a group may choose the port. That takes BFD too, if the port has any.
	Chosen bool
	// NoReceive and NoForward are the settings by which it drops what comes in, and what is sent to it.
	NoReceive, NoForward bool
}

// PortChange gives a port's state, or says that it is gone.
type PortChange struct {
	Port
	Remove bool
}

// Frame is an Ethernet frame that a flow sent to this connection.
type Frame struct {
	In   PortNumber
	Data []byte
}

// decode returns the events in a message. Most kinds of message hold none.
func decode(m message) ([]Event, error) {
	b := m.body
	if m.kind == typeFlowRemoved {
		return parseLastCount(b)
	}
	if m.kind != typePacketIn && m.kind != typePortStatus && m.kind != typeMultipartReply && m.kind != typeRequestForward {
		return nil, nil
	}
	if len(b) < 8 {
		return nil, errTruncated
	}
	const deleted = 1
	switch {
	case m.kind == typePacketIn:
		return parseFrame(b)
	case m.kind == typeRequestForward:
		return parseForwarded(b)
	case m.kind == typePortStatus:
		return parsePorts(b[8:], b[0] == deleted)
	case be.Uint16(b) == multipartDescription:
		return parseDescription(b[8:])
	case be.Uint16(b) == multipartPorts:
		return parsePorts(b[8:], false)
	case be.Uint16(b) == multipartMonitor:
		return parseUpdates(b[8:])
	case be.Uint16(b) == multipartFlows:
		return parseListing(b[8:])
	case be.Uint16(b) == multipartPortCounts:
		return parsePortCounts(b[8:])
	case be.Uint16(b) == multipartMeterCounts:
		return parseMeterCounts(b[8:])
	case be.Uint16(b) == multipartMeters:
		return parseMeters(b[8:])
	case be.Uint16(b) == multipartTables:
		return parseSizes(b[8:])
	}
	return nil, nil
}

func parseDescription(b []byte) ([]Event, error) {
	const start, end = 512, 768 // The maker and the hardware come first.
	if len(b) < end {
		return nil, errTruncated
	}
	text, _, _ := bytes.Cut(b[start:end], []byte{0})
	return []Event{software(text)}, nil
}

func parsePorts(b []byte, removed bool) (events []Event, err error) {
	const configDown, configNoReceive, configNoForward, stateLinkDown, stateLive = 1, 4, 32, 1, 4
	err = each(b, 4, 40, func(p []byte) error {
		name, _, _ := bytes.Cut(p[16:32], []byte{0})
		config, state := be.Uint32(p[32:]), be.Uint32(p[36:])
		events = append(events, PortChange{Port{
			Number: PortNumber(be.Uint32(p)), Name: string(name), Address: [6]byte(p[8:14]),
			Live: config&configDown == 0 && state&stateLinkDown == 0, Chosen: state&stateLive != 0,
			NoReceive: config&configNoReceive != 0, NoForward: config&configNoForward != 0,
		}, removed})
		return nil
	})
	return events, err
}

func parseFrame(b []byte) ([]Event, error) {
	const fixedSize, padding = 16, 2
	match, rest, err := parseMatch(b[min(fixedSize, len(b)):])
	if err != nil || len(rest) < padding {
		return nil, errTruncated
	}
	in, ok := match.Number(InPort)
	if !ok {
		return nil, errors.New("a frame does not say which port it came in by")
	}
	return []Event{Frame{PortNumber(in), rest[padding:]}}, nil
}
