package openflow

import (
	"bytes"
	"cmp"
	"math"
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
	// HardTimeout is the seconds after which the switch removes the flow, or 0.
	HardTimeout uint16
}

// Key identifies the entry within its switch.
func (f Flow) Key() string {
	sorted := append(make(Match, 0, 8), f.Match...)
	slices.SortStableFunc(sorted, func(a, b Field) int { return cmp.Compare(a.ID, b.ID) })
	key := be.AppendUint16(append(make([]byte, 0, 128), f.Table), f.Priority)
	for _, field := range sorted {
		key = field.append(key)
	}
	return string(key)
}

// doesAs reports whether two flows have the same cookie, timeout and instructions.
func (f Flow) doesAs(g Flow) bool {
	return f.Cookie == g.Cookie && f.HardTimeout == g.HardTimeout && bytes.Equal(f.instructions(), g.instructions())
}

// Equal reports whether two flows are the same entry, and do the same.
func (f Flow) Equal(g Flow) bool {
	return f.Table == g.Table && f.Priority == g.Priority && f.Match.Equal(g.Match) && f.doesAs(g)
}

// Change adds a flow in place of any with its table, priority and match, or removes that one.
type Change struct {
	Flow
	Remove bool
}

func (c Change) encode(flags uint16) []byte {
	const add, deleteStrict = 0, 4
	command, instructions := uint8(add), c.instructions()
	if c.Remove {
		command, instructions = deleteStrict, nil
	}
	var cookieMask uint64
	// A table that evicts takes the least important of the flows that have a timeout.
	flagsAndImportance := [2]uint16{flags, math.MaxUint16}
	timeouts := [2]uint16{0, c.HardTimeout}
	head := pack(c.Cookie, cookieMask, c.Table, command, timeouts, c.Priority, [3]uint32{none, none, none}, flagsAndImportance)
	return slices.Concat(head, namingTagOnce(c.Match).encode(), instructions)
}

func (f Flow) instructions() (b []byte) {
	if len(f.Actions) > 0 {
		b = item(instructionApply, appendActions(make([]byte, 4), f.Actions))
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

// monitorRequest asks for every flow that has at least the conditions of one of the matches, and then for
// every change of those.
func monitorRequest(matches ...Match) []byte {
	const (
		initial, added, removed, modified, instructions = 1, 2, 4, 8, 16
		allTables, add                                  = 0xff, 0
	)
	var body []byte
	for id, m := range matches {
		flags := uint16(initial | added | removed | modified | instructions)
		body = append(body, pack(uint32(id), [2]uint32{none, none}, flags, uint8(allTables), uint8(add), m.encode())...)
	}
	return multipart(multipartMonitor, body)
}

// listRequest asks for a table's flows that have at least the conditions of a match.
func listRequest(table uint8, within Match) []byte { return listRequestFor(table, [2]uint64{}, within) }

func listRequestFor(table uint8, cookieAndMask [2]uint64, within Match) []byte {
	return multipart(multipartFlows, pack(table, [3]byte{}, [2]uint32{none, none}, [4]byte{}, cookieAndMask, within.encode()))
}

func multipart(kind uint16, body []byte) []byte { return append(pack(kind, [6]byte{}), body...) }

// parseUpdates decodes what the flow monitor says.
func parseUpdates(b []byte) (events []Event, err error) {
	const removed, lastFull, paused, resumed, fixedSize = 2, 3, 5, 6, 24
	err = each(b, 0, 8, func(update []byte) error {
		switch event := be.Uint16(update[2:]); {
		case event == paused || event == resumed:
			events = append(events, pause{starts: event == paused})
		case event > lastFull:
		case len(update) < fixedSize:
			return errTruncated
		default:
			f := Flow{Table: update[4], HardTimeout: be.Uint16(update[8:]), Priority: be.Uint16(update[10:]), Cookie: be.Uint64(update[16:])}
			err := f.parse(update[fixedSize:])
			events = append(events, Change{Flow: f, Remove: event == removed})
			return err
		}
		return nil
	})
	return events, err
}

func parseListing(b []byte) ([]Event, error) {
	const fixedSize = 48
	var flows listed
	var counts flowCounts
	err := each(b, 0, fixedSize, func(entry []byte) error {
		f := Flow{Table: entry[2], Priority: be.Uint16(entry[12:]), HardTimeout: be.Uint16(entry[16:]), Cookie: be.Uint64(entry[24:])}
		err := f.parse(entry[fixedSize:])
		flows, counts = append(flows, f), append(counts, Count{Packets: be.Uint64(entry[32:]), Bytes: be.Uint64(entry[40:])})
		return err
	})
	return []Event{flows, counts}, err
}

// parse reads a flow's match and instructions.
func (f *Flow) parse(b []byte) (err error) {
	// One flow that stays must not hold on to a whole message.
	if f.Match, b, err = parseMatch(slices.Clone(b)); err != nil {
		return err
	}
	return f.parseInstructions(b)
}

func parseSizes(b []byte) ([]Event, error) {
	const entrySize = 24
	if len(b)%entrySize != 0 {
		return nil, errTruncated
	}
	tables := sizes{}
	for entry := range slices.Chunk(b, entrySize) {
		tables[entry[0]] = int(be.Uint32(entry[4:]))
	}
	return []Event{tables}, nil
}
