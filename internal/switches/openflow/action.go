package openflow

import (
	"bytes"
	"fmt"
)

// Action is one encoded action, padding included. Only this package makes them.
type Action struct{ item []byte }

const (
	actionOutput       = 0
	actionSetMPLSTTL   = 15
	actionDecMPLSTTL   = 16
	actionPushVLAN     = 17
	actionPopVLAN      = 18
	actionPushMPLS     = 19
	actionPopMPLS      = 20
	actionSetQueue     = 21
	actionGroup        = 22
	actionSetField     = 25
	actionExperimenter = 0xffff

	// The extensions of Open vSwitch.
	actionLoad       = 7
	actionNote       = 8
	actionResubmit   = 14
	actionLearn      = 16
	actionExit       = 17
	actionController = 20
	actionTrack      = 35
	actionNAT        = 36
	actionClone      = 42
)

var actionNames = map[uint16]string{
	11: "copy_ttl_out", 12: "copy_ttl_in", actionSetMPLSTTL: "set_mpls_ttl", actionDecMPLSTTL: "dec_mpls_ttl", actionPushVLAN: "push_vlan", actionPopVLAN: "pop_vlan",
	actionPushMPLS: "push_mpls", actionPopMPLS: "pop_mpls", actionSetQueue: "set_queue", actionGroup: "group", 23: "set_nw_ttl",
	24: "dec_nw_ttl", 26: "push_pbb", 27: "pop_pbb", actionExperimenter: "experimenter",
}

// item encodes an action or an instruction.
func item(kind uint16, body []byte) []byte {
	b := padded(append(pack(kind, uint16(0)), body...))
	be.PutUint16(b[2:], uint16(len(b)))
	return b
}

func appendActions(b []byte, actions []Action) []byte {
	for _, a := range actions {
		b = append(b, a.item...)
	}
	return b
}

// Output sends the packet out of a port. It does nothing if the packet came in by that port.
func Output(port PortNumber) Action { return Action{item(actionOutput, pack(port, uint16(0)))} }

// PushMPLS adds a label, and gives the frame that Ethernet type.
func PushMPLS(ethType uint16) Action { return Action{item(actionPushMPLS, pack(ethType))} }

// PopMPLS takes off a label, and gives the frame that Ethernet type.
func PopMPLS(ethType uint16) Action { return Action{item(actionPopMPLS, pack(ethType))} }

// ToGroup gives a copy of the packet to a group.
func ToGroup(id GroupID) Action { return Action{item(actionGroup, pack(id))} }

// Exit skips all further actions, also those of the flows that led here. It is an extension of Open vSwitch.
func Exit() Action { return Action{item(actionExperimenter, pack(uint32(nicira), uint16(actionExit)))} }

// SetField changes a field of the packet.
func SetField(f Field) Action { return Action{item(actionSetField, f.append(nil))} }

// ForgetInPort lets a later Output send the packet back the way it came. It is an extension of Open
// vSwitch, which loads 0 into the 16 bits of its own input-port field.
func ForgetInPort() Action {
	const allBits, inPort = 16 - 1, 0x00000002
	return Action{item(actionExperimenter, pack(uint32(nicira), uint16(actionLoad), uint16(allBits), uint32(inPort), uint64(0)))}
}

// Resubmit looks the packet up in a table, which may be the present one. It is an extension of Open vSwitch.
func Resubmit(table uint8) Action {
	const samePort = 0xfff8
	return Action{item(actionExperimenter, pack(uint32(nicira), uint16(actionResubmit), uint16(samePort), table))}
}

// Clone does some actions to a copy of the packet. It is an extension of Open vSwitch.
func Clone(do ...Action) Action {
	return Action{item(actionExperimenter, appendActions(pack(uint32(nicira), uint16(actionClone), [6]byte{}), do))}
}

// Note keeps some bytes with a flow, and does nothing. It is an extension of Open vSwitch.
func Note(text []byte) Action {
	return Action{item(actionExperimenter, append(pack(uint32(nicira), uint16(actionNote), uint16(len(text))), text...))}
}

// Noted returns the bytes of an action that [Note] made.
func (a Action) Noted() ([]byte, bool) {
	const start = 12
	if len(a.item) < start {
		return nil, false
	}
	text := a.item[start:min(start+int(be.Uint16(a.item[start-2:])), len(a.item))]
	return text, a.Equal(Note(text))
}

// ToListener sends the whole packet to the connections that [Conn.Watch] gave this number, and to no
// other controller. It is an extension of Open vSwitch.
func ToListener(listener uint16) Action {
	const whole, reasonAction = 0xffff, 1
	return Action{item(actionExperimenter, pack(uint32(nicira), uint16(actionController), uint16(whole), listener, uint8(reasonAction)))}
}

func (a Action) kind() uint16 { return be.Uint16(a.item) }

// Equal reports whether two actions have the same bytes.
func (a Action) Equal(b Action) bool { return bytes.Equal(a.item, b.item) }

// Output returns the port of an action that outputs.
func (a Action) Output() (PortNumber, bool) {
	return PortNumber(be.Uint32(a.item[4:])), a.kind() == actionOutput
}

// Sets returns the value that an action gives to the whole of that field.
func (a Action) Sets(id FieldID) (uint64, bool) {
	f, _, err := parseField(a.item[4:])
	if err != nil || a.kind() != actionSetField || f.ID != id {
		return 0, false
	}
	return f.Number()
}

func (a Action) extends(subtype uint16) bool {
	return a.kind() == actionExperimenter && bytes.HasPrefix(a.item[4:], pack(uint32(nicira), subtype))
}

// tracks reports whether the action is a ct that translates no address, and returns the table in which a copy of the packet goes on, or 255.
func (a Action) tracks() (table uint8, plain bool) {
	const tableAt, nestedAt = 18, 24
	if !a.extends(actionTrack) || len(a.item) < nestedAt {
		return 0, false
	}
	plain = true
	err := each(a.item[nestedAt:], 2, 8, func(nested []byte) error {
		plain = plain && !Action{nested}.extends(actionNAT)
		return nil
	})
	return a.item[tableAt], plain && err == nil
}

// Translates reports whether the action is a ct with nat.
func (a Action) Translates() bool {
	_, plain := a.tracks()
	return a.extends(actionTrack) && !plain
}

// Table returns the one in which a resubmit or a ct has the packet looked up, if it names one.
func (a Action) Table() (table uint8, named bool) {
	const resubmitsAt, noTable = 12, 255
	if a.extends(actionResubmit) && len(a.item) > resubmitsAt {
		return a.item[resubmitsAt], a.item[resubmitsAt] != noTable
	}
	table, _ = a.tracks()
	return table, a.extends(actionTrack) && table != noTable
}

// String names the action, and gives its arguments.
func (a Action) String() string {
	kind, body := a.kind(), a.item[4:]
	if f, _, err := parseField(body); kind == actionSetField && err == nil {
		return "set_field:" + f.String()
	}
	if table, plain := a.tracks(); plain {
		return fmt.Sprintf("ct:table=%d:%#x", table, bytes.TrimRight(body[6:], "\x00"))
	}
	switch kind {
	case actionOutput:
		return "output:" + PortNumber(be.Uint32(body)).String()
	case actionGroup, actionSetQueue:
		return fmt.Sprintf("%s:%d", actionNames[kind], be.Uint32(body))
	case actionPushVLAN, actionPushMPLS, actionPopMPLS:
		return fmt.Sprintf("%s:%#x", actionNames[kind], body[:2])
	}
	return describe(actionNames, "action", a.item)
}

// describe gives an item's name, and its body without the padding.
func describe(names map[uint16]string, generic string, item []byte) string {
	name, ok := names[be.Uint16(item)]
	if !ok {
		name = fmt.Sprintf("%s_%d", generic, be.Uint16(item))
	}
	if body := bytes.TrimRight(item[4:], "\x00"); len(body) > 0 {
		return fmt.Sprintf("%s:%#x", name, body)
	}
	return name
}

// Instruction is one encoded instruction, other than those that a [Flow] has fields for.
type Instruction struct{ item []byte }

const (
	instructionGoto  = 1
	instructionApply = 4
)

var instructionNames = map[uint16]string{2: "write_metadata", 3: "write_actions", 5: "clear_actions", 6: "meter"}

// String names the instruction, and gives its bytes.
func (i Instruction) String() string { return describe(instructionNames, "instruction", i.item) }
