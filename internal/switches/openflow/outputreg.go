package openflow

// Output sends the packet by the port whose number the bits hold. It is an extension of Open vSwitch.
func (b Bits) Output() Action {
	const outputRegister, maxLength = 15, 0
	return Action{item(actionExperimenter, pack(uint32(nicira), uint16(outputRegister), b.offset<<6|(b.count-1), b.header, uint16(maxLength)))}
}

// PortBits can hold a port's number. They are the low half of the first register.
var PortBits = Bits{header: 0x00010004, count: 16}
