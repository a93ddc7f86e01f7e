package openflow

// tagPresent tells a VLAN's number from no tag.
const tagPresent = 0x1000

// InVLAN is the condition that a frame have that tag, or with 0, none.
func InVLAN(vlan uint16) Field {
	if vlan != 0 {
		vlan |= tagPresent
	}
	return Exactly(vlanVID, vlan)
}

// PopVLAN takes off the tag that the flow's match asks for.
func PopVLAN() Action { return Action{item(actionPopVLAN, nil)} }

// Retag leaves a frame with just that tag, or with 0, none, however many it had. That takes an extension of Open vSwitch.
func Retag(vlan uint16) []Action {
	const dot1Q uint16 = 0x8100
	actions := []Action{TagBits.Load(0)}
	if vlan != 0 {
		actions = append(actions, Action{item(actionPushVLAN, pack(dot1Q))}, SetField(InVLAN(vlan)))
	}
	return actions
}
