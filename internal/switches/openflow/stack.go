package openflow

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
	MetadataBits  = Bits{header: uint32(Metadata)<<9 | 8, count: 64}
	MPLSLabelBits = Bits{header: uint32(MPLSLabel)<<9 | 4, count: 20}
	MPLSClassBits = Bits{header: uint32(basic|35)<<9 | 1, count: 3}
	MPLSTTLBits   = Bits{header: uint32(MPLSTTL)<<9 | 1, count: 8}
)

// Register13 is reg13 of Open vSwitch. See [LastRegister].
const Register13 FieldID = 1<<7 | 13

// RegisterBit returns one bit of a register.
func RegisterBit(register FieldID, bit uint16) Bits {
	return Bits{header: uint32(register)<<9 | 4, offset: bit, count: 1}
}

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

// Loaded returns the value of an action that [Bits.Load] made for these bits.
func (b Bits) Loaded(a Action) (uint64, bool) {
	if value := be.Uint64(a.item[len(a.item)-8:]); a.Equal(b.Load(value)) {
		return value, true
	}
	return 0, false
}

// Push copies the bits onto the packet's stack, which never leaves the switch.
func (b Bits) Push() Action { return b.onStack(27) }

// Pop moves the top of the packet's stack into the bits.
func (b Bits) Pop() Action { return b.onStack(28) }

func (b Bits) onStack(subtype uint16) Action {
	return Action{item(actionExperimenter, pack(uint32(nicira), subtype, b.offset, b.header, b.count))}
}
