package openflow

// PacketType says what the first header of a packet is, while Open vSwitch adds and removes whole headers.
type PacketType uint32

// The types.
const (
	Ethernet PacketType = 0
	MPLS                = PacketType(TypeMPLS) | 1<<16
	NSH                 = PacketType(TypeNSH) | 1<<16
	// NextHeader stands for the type that the removed header names.
	NextHeader PacketType = 0xfffe
)

// Encap puts a header before the packet. One of [NSH] has the fixed context of RFC 8300's type 1.
func Encap(header PacketType) Action {
	const encap = 46
	body := pack(uint32(nicira), uint16(encap), uint16(0), header)
	if header == NSH {
		const class, property, size, fixedContext = 4, 1, 5, 1
		body = append(body, pack(uint16(class), [3]byte{property, size, fixedContext})...)
	}
	return Action{item(actionExperimenter, body)}
}

// Decap removes the first header, and leaves a packet of that type. Unless the header was Ethernet's, the datapath then
// looks at the packet again. In user space it does that at most six times in all.
func Decap(leaves PacketType) Action {
	const decap = 47
	return Action{item(actionExperimenter, pack(uint32(nicira), uint16(decap), uint16(0), leaves))}
}

// NSHField is a field of the Network Service Header.
type NSHField struct{ number, size uint8 }

// The fields, but for the context. NSHPath has 24 bits.
var (
	NSHFlags = NSHField{1, 1}
	NSHForm  = NSHField{2, 1}
	NSHNext  = NSHField{3, 1}
	NSHPath  = NSHField{4, 4}
	NSHIndex = NSHField{5, 1}
)

// NSHContext returns one of the context's four words, from 0.
func NSHContext(word int) NSHField { return NSHField{6 + uint8(word), 4} }

// FixedContext is the [NSHForm] of a header whose context has four words. Open vSwitch prints a match on those only beside a match on this.
const FixedContext = 1

// The values of [NSHNext].
const (
	NextIsIPv4 = 1 + iota
	NextIsIPv6
	NextIsEthernet
)

const (
	experimenterClass FieldID = 0xffff << 7
	nshExperimenter           = 0x005ad650
)

// Is returns the field with a value, for a match or for [SetField].
func (f NSHField) Is(value uint32) Field { return f.Has(value, 1<<(8*f.size)-1) }

// Has is Is for the bits of a mask.
func (f NSHField) Has(value, mask uint32) Field {
	field := Masked(experimenterClass|FieldID(f.number), int(f.size), uint64(value), uint64(mask))
	field.Data = append(be.AppendUint32(nil, nshExperimenter), field.Data...)
	return field
}

// Bits returns the whole field, to be moved from.
func (f NSHField) Bits() Bits {
	const experimenterSize = 4
	id := experimenterClass | FieldID(f.number)
	return Bits{header: uint32(id)<<9 | uint32(f.size+experimenterSize), experimenter: nshExperimenter, count: 8 * uint16(f.size)}
}
