package openflow

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
)

// FieldID is the class and number of a header field, as the top 23 bits of its header give them.
type FieldID uint32

const basic FieldID = 0x8000 << 7

// The fields that callers build rules from.
const (
	InPort    = basic
	EthDst    = basic | 3
	EthSrc    = basic | 4
	EthType   = basic | 5
	IPProto   = basic | 10
	IPv4Dst   = basic | 12
	IPv6Dst   = basic | 27
	MPLSLabel = basic | 34
	// MPLSTTL is an extension of Open vSwitch.
	MPLSTTL FieldID = 1<<7 | 30
	// Mark is pkt_mark of Open vSwitch, which unlike a register stays with its packet in the datapath.
	Mark FieldID = 1<<7 | 33

	lastRegister  FieldID = 1<<7 | 15
	register13    FieldID = 1<<7 | 13
	trackingState FieldID = 1<<7 | 105
	ipFragment    FieldID = 1<<7 | 26
)

var basicNames = []string{
	"in_port", "in_phy_port", "metadata", "eth_dst", "eth_src", "eth_type", "vlan_vid", "vlan_pcp", "ip_dscp", "ip_ecn",
	"ip_proto", "ipv4_src", "ipv4_dst", "tcp_src", "tcp_dst", "udp_src", "udp_dst", "sctp_src", "sctp_dst", "icmpv4_type",
	"icmpv4_code", "arp_op", "arp_spa", "arp_tpa", "arp_sha", "arp_tha", "ipv6_src", "ipv6_dst", "ipv6_flabel", "icmpv6_type",
	"icmpv6_code", "ipv6_nd_target", "ipv6_nd_sll", "ipv6_nd_tll", "mpls_label", "mpls_tc", "mpls_bos", "pbb_isid", "tunnel_id",
	"ipv6_exthdr",
}

// String returns the specification's name for the field, or else its class and number.
func (id FieldID) String() string {
	if n := int(id ^ basic); n < len(basicNames) {
		return basicNames[n]
	}
	switch id {
	case vlanTCI:
		return "vlan_tci"
	case register13:
		return "reg13"
	case trackingState:
		return "ct_state"
	}
	return fmt.Sprintf("oxm_%04x_%d", uint32(id>>7), uint32(id&0x7f))
}

// Field is a header field's value, in a match or in an action that sets it.
type Field struct {
	ID FieldID
	// Masked says that the second half of Data is a mask for the first.
	Masked bool
	// Data starts with the experimenter's number, for a field of that class.
	Data []byte
}

// Exactly returns a field with no mask. The value is an integer or byte array of the field's width.
func Exactly(id FieldID, value any) Field { return Field{ID: id, Data: pack(value)} }

// Number returns the value of a field of at most 8 bytes, if it has no mask.
func (f Field) Number() (n uint64, ok bool) {
	for _, b := range f.Data {
		n = n<<8 | uint64(b)
	}
	return n, !f.Masked && len(f.Data) > 0 && len(f.Data) <= 8
}

func (f Field) equal(g Field) bool {
	return f.ID == g.ID && f.Masked == g.Masked && bytes.Equal(f.Data, g.Data)
}

// String returns name=value or name=value/mask.
func (f Field) String() string {
	switch half := len(f.Data) / 2; {
	case !f.Masked:
		return f.ID.String() + "=" + f.ID.format(f.Data)
	case f.ID>>7 == 0xffff:
		return fmt.Sprintf("%v_masked=%#x", f.ID, f.Data)
	default:
		return f.ID.String() + "=" + f.ID.format(f.Data[:half]) + "/" + f.ID.format(f.Data[half:])
	}
}

func (id FieldID) format(value []byte) string {
	switch id.String() {
	case "eth_dst", "eth_src", "arp_sha", "arp_tha":
		return net.HardwareAddr(value).String()
	case "ipv4_src", "ipv4_dst", "arp_spa", "arp_tpa", "ipv6_src", "ipv6_dst":
		if addr, ok := netip.AddrFromSlice(value); ok {
			return addr.String()
		}
	case "in_port", "ip_proto", "tcp_src", "tcp_dst", "udp_src", "udp_dst", "mpls_label", "reg13":
		if n, ok := (Field{Data: value}).Number(); ok {
			return fmt.Sprint(n)
		}
	}
	return fmt.Sprintf("%#x", value)
}

func (f Field) append(b []byte) []byte {
	header := uint32(f.ID)<<9 | uint32(uint8(len(f.Data)))
	if f.Masked {
		header |= 1 << 8
	}
	return append(be.AppendUint32(b, header), f.Data...)
}

func parseField(b []byte) (f Field, rest []byte, err error) {
	if len(b) < 4 || len(b) < 4+int(b[3]) {
		return f, nil, errTruncated
	}
	end := 4 + int(b[3])
	return Field{FieldID(be.Uint32(b) >> 9), b[2]&1 == 1, b[4:end:end]}, b[end:], nil
}

// Match is the fields that a packet must have. A field comes after those that it presupposes.
type Match []Field

// Find returns a field of the match.
func (m Match) Find(id FieldID) (Field, bool) {
	if i := slices.IndexFunc(m, func(f Field) bool { return f.ID == id }); i >= 0 {
		return m[i], true
	}
	return Field{}, false
}

// With returns a copy of the match that has one more field.
func (m Match) With(f Field) Match { return append(slices.Clip(m), f) }

// Without returns a copy of the match that lacks some fields.
func (m Match) Without(ids ...FieldID) Match {
	return slices.DeleteFunc(slices.Clone(m), func(f Field) bool { return slices.Contains(ids, f.ID) })
}

// Equal reports whether two matches have the same fields, in any order.
func (m Match) Equal(other Match) bool {
	return len(m) == len(other) && !slices.ContainsFunc(m, func(f Field) bool { return !slices.ContainsFunc(other, f.equal) })
}

// Number returns the value of a field that the match holds with no mask.
func (m Match) Number(id FieldID) (uint64, bool) {
	f, _ := m.Find(id)
	return f.Number()
}

// Bits returns what the match asks of a field of at most 8 bytes. The mask is 0 if it lacks the field.
func (m Match) Bits(id FieldID) (value, mask uint64) {
	f, has := m.Find(id)
	if value, exact := f.Number(); exact || !has {
		return value, 1<<(8*len(f.Data)) - 1
	}
	value, _ = Field{Data: f.Data[:len(f.Data)/2]}.Number()
	mask, _ = Field{Data: f.Data[len(f.Data)/2:]}.Number()
	return value, mask
}

const extensibleMatch = 1

func (m Match) encode() []byte {
	b := []byte{0, extensibleMatch, 0, 0}
	for _, f := range m {
		b = f.append(b)
	}
	be.PutUint16(b[2:], uint16(len(b))) // The length leaves out the padding.
	return padded(b)
}

func parseMatch(b []byte) (m Match, rest []byte, err error) {
	if len(b) < 4 {
		return nil, nil, errTruncated
	}
	size := int(be.Uint16(b[2:]))
	if size < 4 || aligned(size) > len(b) {
		return nil, nil, errTruncated
	}
	if be.Uint16(b) != extensibleMatch {
		return nil, nil, errors.New("a match is of an unknown type")
	}
	for fields := b[4:size]; len(fields) > 0; {
		var f Field
		if f, fields, err = parseField(fields); err != nil {
			return nil, nil, err
		}
		m = append(m, f)
	}
	return m, b[aligned(size):], nil
}
