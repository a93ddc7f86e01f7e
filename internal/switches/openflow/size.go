package openflow

// LoadLarger sets one bit if the frame has more than so many bytes, and clears it otherwise. It is an extension of Open vSwitch,
// and in user space does not count the padding after an IP packet.
func (b Bits) LoadLarger(size uint16) Action {
	const checkLarger = 49
	return Action{item(actionExperimenter, pack(uint32(nicira), uint16(checkLarger), size, b.offset, b.header))}
}

// OutputAtMost is [Output] for only so many bytes of the frame. It is an extension of Open vSwitch, and does not work on a patch port.
func OutputAtMost(port PortNumber, size uint16) Action {
	const truncate = 39
	return Action{item(actionExperimenter, pack(uint32(nicira), uint16(truncate), uint16(port), uint32(size)))}
}
