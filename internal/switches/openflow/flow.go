package openflow

import (
	"cmp"
	"slices"
)

// Flow is an entry of a flow table.
type Flow struct {
	Table    uint8
	Priority uint16
	Cookie   uint64
	Match    Match
	// Actions apply at once, in order.
	Actions []Action
	// Others are the remaining instructions.
	Others []Instruction
	// Goto is the table that the packet goes on to, or 0 for none, since tables only go forward.
	Goto uint8
	// HardTimeout is the seconds after which the switch removes the flow, or 0. It is only written, never read.
	HardTimeout uint16
}

// Key identifies the entry within its switch.
func (f Flow) Key() string {
	sorted := Match(slices.SortedStableFunc(slices.Values(f.Match), func(a, b Field) int { return cmp.Compare(a.ID, b.ID) }))
	return string(append(pack(f.Table, f.Priority), sorted.encode()...))
}

// Change adds a flow in place of any with its table, priority and match, or removes that one.
type Change struct {
	Flow
	Remove bool
}

func (c Change) encode() []byte {
	const add, deleteStrict = 0, 4
	command, instructions := uint8(add), c.instructions()
	if c.Remove {
		command, instructions = deleteStrict, nil
	}
	var cookieMask uint64
	var flagsAndImportance [2]uint16
	timeouts := [2]uint16{0, c.HardTimeout}
	head := pack(c.Cookie, cookieMask, c.Table, command, timeouts, c.Priority, [3]uint32{none, none, none}, flagsAndImportance)
	return slices.Concat(head, c.Match.encode(), instructions)
}

func (f Flow) instructions() (b []byte) {
	if len(f.Actions) > 0 {
		body := make([]byte, 4)
		for _, a := range f.Actions {
			body = append(body, a.item...)
		}
		b = item(instructionApply, body)
	}
	for _, i := range f.Others {
		b = append(b, i.item...)
	}
	if f.Goto != 0 {
		b = append(b, item(instructionGoto, []byte{f.Goto})...)
	}
	return b
}

func (f *Flow) parseInstructions(b []byte) error {
	return each(b, 2, 8, func(instruction []byte) error {
		switch be.Uint16(instruction) {
		case instructionGoto:
			f.Goto = instruction[4]
		case instructionApply:
			return each(instruction[8:], 2, 8, func(action []byte) error {
				f.Actions = append(f.Actions, Action{action})
				return nil
			})
		default:
			f.Others = append(f.Others, Instruction{instruction})
		}
		return nil
	})
}

// monitorRequest asks for every flow, and then every change. It does not ask for the connection's own
// changes in full, since Open vSwitch 3.1 refuses that flag.
func monitorRequest() []byte {
	const (
		initial, added, removed, modified, instructions = 1, 2, 4, 8, 16
		allTables, add                                  = 0xff, 0
	)
	flags := uint16(initial | added | removed | modified | instructions)
	return multipart(multipartMonitor, pack(uint32(1), [2]uint32{none, none}, flags, uint8(allTables), uint8(add), Match{}.encode()))
}

func multipart(kind uint16, body []byte) []byte { return append(pack(kind, [6]byte{}), body...) }

// parseUpdates decodes what the flow monitor says. A switch that pauses the monitor makes up for it
// when it resumes, so neither event matters.
func parseUpdates(b []byte) (events []Event, err error) {
	const removed, lastFull, fixedSize = 2, 3, 24
	err = each(b, 0, 8, func(update []byte) error {
		event := be.Uint16(update[2:])
		if event > lastFull {
			return nil
		}
		if len(update) < fixedSize {
			return errTruncated
		}
		// One flow that stays must not hold on to a whole message.
		update = slices.Clone(update)
		match, rest, err := parseMatch(update[fixedSize:])
		if err != nil {
			return err
		}
		f := Flow{Table: update[4], Priority: be.Uint16(update[10:]), Cookie: be.Uint64(update[16:]), Match: match}
		err = f.parseInstructions(rest)
		events = append(events, Change{f, event == removed})
		return err
	})
	return events, err
}
