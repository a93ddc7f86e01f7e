package delivery

import (
	"bytes"
	"encoding/binary"
	"net/netip"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// An entry lies in field 6 of a flow of table 254. A number in it is a uvarint, and a text or a list starts with its length.
const entryTable, entryTag = 254, 6<<3 | 2

// The first byte of a key.
const (
	ofCondition = 1 + iota
	ofNested
	ofMembers
	ofBackup
	ofIngress
	ofArrival
)

// The kinds of condition.
const (
	forwards = 1 + iota
	gateShut
	noRoom
	portMissing
	portDark
	applianceCutOff
	filterLost
)

// The bits of the first number of a rule's value.
const (
	screens = 1 << iota
	filters
	sends
	delivers
	polices
	refuses
)

const (
	wholePort = 4095
	// wholeFrames stands for the prefix length of an Ethernet line's claim, which is wider than any other.
	wholeFrames = -1
)

// entryIn returns the key and the value that a flow holds, or nil.
func entryIn(f *pb.Flow) (key, value []byte) {
	if f.GetTable() != entryTable {
		return nil, nil
	}
	raw, tagged := bytes.CutPrefix(f.ProtoReflect().GetUnknown(), []byte{entryTag})
	outer := fields{rest: raw}
	inner := fields{rest: outer.text()}
	if size := inner.bytes(1); tagged && outer.done() && size != nil && size[0] > 0 {
		key = inner.bytes(uint64(size[0]))
	}
	return key, inner.rest
}

// fields reads a key or a value. It gives zeros once it has run out.
type fields struct {
	rest []byte
	bad  bool
}

func (f *fields) done() bool { return !f.bad && len(f.rest) == 0 }

func (f *fields) bytes(n uint64) (taken []byte) {
	if n > uint64(len(f.rest)) {
		*f = fields{bad: true}
		return nil
	}
	taken, f.rest = f.rest[:n], f.rest[n:]
	return taken
}

func (f *fields) number() uint64 {
	n, size := binary.Uvarint(f.rest)
	if size <= 0 {
		*f = fields{bad: true}
		return 0
	}
	f.rest = f.rest[size:]
	return n
}

func (f *fields) text() []byte { return f.bytes(f.number()) }

// each calls read for each item of a list.
func (f *fields) each(read func()) {
	for n := f.number(); n > 0 && !f.bad; n-- {
		read()
	}
}

func (f *fields) skip(numbers int) {
	for range numbers {
		f.number()
	}
}

func (f *fields) adjacency() uint16 {
	n := f.number()
	if n == 0 || n > lastAdjacency+1 {
		*f = fields{bad: true}
	}
	return uint16(n)
}

func (f *fields) hops() (hops []uint16) {
	f.each(func() { hops = append(hops, f.adjacency()) })
	return hops
}

// circuit is a port, which is empty for the patch port to the operator's bridge, and a VLAN.
type circuit struct {
	port string
	vlan uint64
}

func (f *fields) circuit() circuit { return circuit{string(f.text()), f.number()} }

// payload returns the zero prefix for whole frames.
func (f *fields) payload() netip.Prefix {
	raw := f.text()
	if len(raw) == 0 {
		return netip.Prefix{}
	}
	address, _ := netip.AddrFromSlice(raw)
	prefix := netip.PrefixFrom(address, int(f.number()))
	if !prefix.IsValid() {
		*f = fields{bad: true}
	}
	return prefix
}

func numberedKey(dst []byte, kind byte, numbers ...uint64) []byte {
	dst = append(dst, kind)
	for _, n := range numbers {
		dst = binary.AppendUvarint(dst, n)
	}
	return dst
}

func claimKey(kind byte, c circuit, prefix netip.Prefix) []byte {
	key := binary.AppendUvarint(append(numberedKey(nil, kind, uint64(len(c.port))), c.port...), c.vlan)
	if !prefix.IsValid() {
		return append(key, 0)
	}
	address := prefix.Addr().AsSlice()
	return binary.AppendUvarint(append(append(key, byte(len(address))), address...), uint64(prefix.Bits()))
}

// action is what a rule, a backup or a nested claim does with a packet.
type action struct {
	// payload is what a rule takes.
	payload netip.Prefix
	filter  bool
	// rate is what an ingress lets in, or 0 for all.
	rate netfile.Rate
	// refused says that it was not given its bandwidth.
	refused bool
	// hops are a leg's or a backup's. A leg also has a class, and the key of the rule that ends it.
	hops    []uint16
	class   uint64
	arrival []byte
	// exit is nil unless it delivers.
	exit *exit
}

type exit struct {
	circuit
	mac [6]byte
}

// readRule reads what follows the first byte of a rule's key, and its value.
func readRule(kind byte, key, value *fields) *action {
	a, parts := new(action), value.number()
	var service uint64
	if kind == ofIngress {
		key.circuit()
		a.payload, service = key.payload(), value.number()
		value.skip(1) // what is retired
	} else {
		service, a.payload = key.number(), value.payload()
		key.skip(2) // the leg's index and tag
	}
	for _, part := range [...]uint64{screens, filters} {
		if parts&part != 0 {
			value.bytes(16) // the tenant
			value.skip(1)
		}
	}
	a.filter = parts&filters != 0
	if parts&polices != 0 {
		a.rate = netfile.Rate(value.number())
	}
	if a.refused = parts&refuses != 0; a.refused {
		value.skip(3) // the bandwidth that was refused, and the full link
	}
	switch parts &^ (screens | filters | polices | refuses) {
	case sends:
		a.arrival = numberedKey(nil, ofArrival, service, value.number(), value.number())
		a.class, a.hops = value.number(), value.hops()
	case delivers:
		a.exit = &exit{circuit: value.circuit()}
		copy(a.exit.mac[:], value.bytes(6))
		value.each(func() { value.skip(3); value.hops() }) // the ways reserved
	default:
		value.bad = true
	}
	// The chain is the controllers' memory, and moves no packet.
	value.circuit()
	value.each(func() { value.skip(2) })
	value.skip(3)
	return a
}
