package openflow

import "net/netip"

// Bits is a run of a field's bits, counted from the lowest. The actions that take one are extensions of Open vSwitch.
type Bits struct {
	// header names the field as Open vSwitch does when it lists such an action.
	header uint32
	// experimenter follows the header of a field of that class. Such bits can only be moved.
	experimenter  uint32
	offset, count uint16
}

// The runs that callers build actions from.
var (
	EthDstBits    = Bits{header: 1<<9 | 6, count: 48}
	EthSrcBits    = Bits{header: 2<<9 | 6, count: 48}
	InPortBits    = Bits{header: 2, count: 16}
	MarkBits      = Bits{header: uint32(Mark)<<9 | 4, count: 32}
	MPLSLabelBits = Bits{header: uint32(MPLSLabel)<<9 | 4, count: 20}
	MPLSTTLBits   = Bits{header: uint32(MPLSTTL)<<9 | 1, count: 8}
)

// Low returns so many bits from the run's start.
func (b Bits) Low(count uint16) Bits { return b.Run(0, count) }

// Run returns so many bits from a place in the run.
func (b Bits) Run(offset, count uint16) Bits {
	return Bits{b.header, b.experimenter, b.offset + offset, count}
}

// Load gives the bits a value.
func (b Bits) Load(value uint64) Action {
	return Action{item(actionExperimenter, pack(uint32(nicira), uint16(actionLoad), b.offset<<6|(b.count-1), b.header, value))}
}

// More runs of bits. These can be read, and not written.
var (
	EthTypeBits    = Bits{header: 3<<9 | 2, count: 16}
	IPProtocolBits = Bits{header: 6<<9 | 1, count: 8}
	TCPDstBits     = Bits{header: 10<<9 | 2, count: 16}
	UDPDstBits     = Bits{header: 12<<9 | 2, count: 16}
	SCTPDstBits    = Bits{header: uint32(basic|18)<<9 | 2, count: 16}
)

// TagBits are the outer VLAN tag's: its priority, a bit that is set, and its number.
var TagBits = Bits{header: uint32(vlanTCI)<<9 | 2, count: 16}

// Register returns one of the sixteen registers of Open vSwitch. They are clear when a packet comes in, and never leave the switch.
func Register(n uint8) Bits { return Bits{header: (1<<7|uint32(n))<<9 | 4, count: 32} }

// Len is the number of bits.
func (b Bits) Len() uint16 { return b.count }

// Into returns a value for the bits, in its place within their field.
func (b Bits) Into(value uint64) uint64 { return value << b.offset }

// Mask has the bits set, in their place within their field.
func (b Bits) Mask() uint64 { return b.Into(1<<b.count - 1) }

// Is returns the condition that some bits of a register have a value.
func (b Bits) Is(value uint64) Field { return b.StartsWith(value, int(b.count)) }

// StartsWith is Is for only so many of the highest bits.
func (b Bits) StartsWith(value uint64, length int) Field {
	ignored := int(b.count) - length
	return Masked(FieldID(b.header>>9), int(uint8(b.header)), b.Into(value), b.Into((1<<length-1)<<ignored))
}

func (b Bits) name() []byte {
	name := be.AppendUint32(nil, b.header)
	if b.experimenter != 0 {
		name = be.AppendUint32(name, b.experimenter)
	}
	return name
}

// MoveTo copies the bits to the start of another run, which may overlap them.
func (b Bits) MoveTo(to Bits) Action {
	const move = 6
	return Action{item(actionExperimenter, pack(uint32(nicira), uint16(move), b.count, b.offset, to.offset, b.name(), to.name()))}
}

// NoLivePort is what [Bits.LoadFirstLive] loads if no port is live.
const NoLivePort = 0xffff

// LoadFirstLive gives 16 bits the number of the first port that has its carrier and, if it runs BFD, its session.
// It does what a fast-failover group does, and needs no group.
func (b Bits) LoadFirstLive(ports ...PortNumber) Action {
	const bundleLoad, activeBackup, unusedHash = 13, 0, 0
	body := pack(uint32(nicira), [4]uint16{bundleLoad, activeBackup, unusedHash}, InPortBits.header, uint16(len(ports)), b.offset<<6|(b.count-1), b.header, uint32(0))
	for _, p := range ports {
		body = be.AppendUint16(body, uint16(p))
	}
	return Action{item(actionExperimenter, body)}
}

// Masked returns the condition that a field of so many bytes have a value in the bits of a mask, which is not 0.
// It has the form in which Open vSwitch lists it.
func Masked(id FieldID, size int, value, mask uint64) Field {
	data := be.AppendUint64(make([]byte, 0, 16), value&mask)[8-size:]
	if mask == 1<<(8*size)-1 {
		return Field{ID: id, Data: data}
	}
	return Field{ID: id, Masked: true, Data: append(data, be.AppendUint64(nil, mask)[8-size:]...)}
}

// TaggedWithin is the condition that a frame have a tag whose number starts with so many bits of vlan.
func TaggedWithin(vlan uint16, length int) Field {
	const numberBits = 12
	if length == numberBits {
		return Exactly(vlanVID, vlan|tagPresent)
	}
	return Masked(vlanVID, 2, uint64(vlan|tagPresent), (1<<(length+1)-1)<<(numberBits-length))
}

// PushTag adds a tag of 802.1Q outside any that the frame has.
func PushTag() Action {
	const dot1Q uint16 = 0x8100
	return Action{item(actionPushVLAN, pack(dot1Q))}
}

// PushVLAN is PushTag, and gives the tag a number.
func PushVLAN(vlan uint16) []Action { return []Action{PushTag(), SetField(InVLAN(vlan))} }

// The Ethernet types that have fields of their own.
const (
	TypeIPv4 uint16 = 0x0800
	TypeIPv6 uint16 = 0x86dd
	TypeMPLS uint16 = 0x8847
	TypeNSH  uint16 = 0x894f
)

// IPProtocol is the field that names what follows an IP header and its extensions.
const IPProtocol = basic | 10

// BoundFor returns the conditions that a packet be of a prefix's IP version, with its destination in the prefix.
func BoundFor(p netip.Prefix) Match {
	ethType, id := TypeIPv6, IPv6Dst
	if p.Addr().Is4() {
		ethType, id = TypeIPv4, IPv4Dst
	}
	m, address := Match{Exactly(EthType, ethType)}, p.Masked().Addr().AsSlice()
	switch p.Bits() {
	case 0:
		return m
	case p.Addr().BitLen():
		return append(m, Field{ID: id, Data: address})
	}
	mask := make([]byte, len(address))
	for bit := range p.Bits() {
		mask[bit/8] |= 0x80 >> (bit % 8)
	}
	return append(m, Field{ID: id, Masked: true, Data: append(address, mask...)})
}

// Output sends the packet by the port whose number the bits hold. It is an extension of Open vSwitch.
func (b Bits) Output() Action {
	const outputRegister, maxLength = 15, 0
	return Action{item(actionExperimenter, pack(uint32(nicira), uint16(outputRegister), b.offset<<6|(b.count-1), b.header, uint16(maxLength)))}
}
