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
	actions := []Action{TagBits.Load(0)}
	if vlan != 0 {
		actions = append(actions, PushVLAN(vlan)...)
	}
	return actions
}

// InNoVLAN is the condition that a frame have no tag, or one that gives only a priority.
func InNoVLAN() Field { return Masked(vlanVID, 2, 0, tagPresent-1) }

// PriorityTagged is the condition that it have the latter.
func PriorityTagged() Field { return Exactly(vlanVID, uint16(tagPresent)) }

// NamesVLAN reports whether a match has a condition on a frame's tag or its number.
func (m Match) NamesVLAN() bool {
	_, has := m.Find(vlanVID)
	return has
}

// Admits reports whether a match lets by some frame with that tag, or with 0, in no VLAN.
func (m Match) Admits(vlan uint16) bool {
	value, mask := m.Bits(vlanVID)
	return (value^uint64(vlan))&mask&(tagPresent-1) == 0
}

// Reparse has the datapath read the frame's headers anew before the next look-up or move, as it must once a tag has come or gone.
// Open vSwitch does that whenever a last MPLS label is removed, and sends the datapath no action for a label that came and went.
// It is not for a frame that shows labels of its own, which would lose them.
func Reparse() []Action {
	const anyType = 0x88b5
	return []Action{PushMPLS(TypeMPLS), PopMPLS(anyType)}
}
