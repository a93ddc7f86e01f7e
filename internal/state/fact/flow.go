package fact

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// The kinds of action in a flow's record.
const (
	actionOutput = 1 + iota
	actionPushLabel
	actionPopLabel
	actionSetLabel
	actionGotoTable
	actionOther
)

// dateTag follows the actions of a flow that is Cairn's, and is followed by its date.
const dateTag = 0x7f

// Cairns reports whether a cookie is in the range that Cairn keeps for its own flows.
func Cairns(cookie uint64) bool { return cookie>>48 == 0xca12 }

// Own reports whether a flow is Cairn's, and so has a date in the view.
func Own(f *pb.Flow) bool {
	_, _, isEntry := evidence.EntryOf(f)
	return isEntry || Cairns(f.GetCookie())
}

// ReservedFlowBytes is the room past MaxFlowBytes that only Cairn's own flows may take.
const ReservedFlowBytes = 16 << 20

// AppendDate adds to a flow's record the time of the block that reports it.
func AppendDate(record []byte, time int64) []byte {
	return appendNumbers(record, dateTag, uint64(time))
}

// AppendFlowKey appends the key of a flow that has passed evidence.CheckFlow: its
// table, priority and prefix, and a hash of its other conditions if it has any.
// Two flows of a switch have one key if, and only if, one replaces the other.
func AppendFlowKey(dst []byte, sw ident.Switch, f *pb.Flow) []byte {
	if key, _, isEntry := evidence.EntryOf(f); isEntry {
		return AppendEntryKey(dst, sw, key)
	}
	dst = append(AppendFlowPrefix(dst, sw), byte(f.GetTable()))
	dst = binary.BigEndian.AppendUint32(dst, f.GetPriority())
	m := f.GetMatch()
	dst = appendText(dst, m.GetPrefix())
	if !hasConditions(m) {
		return dst
	}
	sum := sha256.Sum256(appendConditions(make([]byte, 0, 64), m))
	return append(dst, sum[:]...)
}

func hasConditions(m *pb.Match) bool {
	return m.GetInPort() != "" || m.GetLabel() != 0 || m.GetOther() != ""
}

func appendConditions(dst []byte, m *pb.Match) []byte {
	return appendText(appendText(appendNumbers(dst, m.Label), m.InPort), m.Other)
}

// AppendFlow appends a flow's record: what its key does not say.
func AppendFlow(dst []byte, f *pb.Flow) []byte {
	if _, value, isEntry := evidence.EntryOf(f); isEntry {
		return appendText(dst, value)
	}
	if hasConditions(f.GetMatch()) {
		dst = appendConditions(dst, f.Match)
	}
	dst = appendNumbers(dst, f.GetCookie())
	for _, a := range f.GetActions() {
		switch kind := a.Kind.(type) {
		case *pb.Action_Output:
			dst = appendText(append(dst, actionOutput), kind.Output)
		case *pb.Action_PushLabel:
			dst = appendNumbers(dst, actionPushLabel, kind.PushLabel)
		case *pb.Action_PopLabel:
			dst = append(dst, actionPopLabel)
		case *pb.Action_SetLabel:
			dst = appendNumbers(dst, actionSetLabel, kind.SetLabel)
		case *pb.Action_GotoTable:
			dst = appendNumbers(dst, actionGotoTable, uint64(kind.GotoTable))
		case *pb.Action_Other:
			dst = appendText(append(dst, actionOther), kind.Other)
		}
	}
	return dst
}

// FlowPriority returns the priority in a flow's key, for less than it costs to decode the flow.
func FlowPriority(key []byte) uint32 { return binary.BigEndian.Uint32(key[switchKeySize+1:]) }

// DecodeFlow reads a flow's record. The flow always has a Match, whose prefix refers to key.
func DecodeFlow(key, value []byte) (*pb.Flow, error) {
	f, _, err := DecodeDatedFlow(key, value)
	return f, err
}

// DecodeDatedFlow is DecodeFlow, and also returns the record's date, or 0 if it has none.
func DecodeDatedFlow(key, value []byte) (*pb.Flow, int64, error) {
	f := new(pb.Flow)
	date, err := DecodeFlowInto(f, key, value)
	if err != nil {
		return nil, 0, err
	}
	return f, date, nil
}

// DecodeFlowInto is DecodeDatedFlow for a reader of many records. It overwrites f, and the match and actions that it last gave f.
func DecodeFlowInto(f *pb.Flow, key, value []byte) (date int64, _ error) {
	const fixed = switchKeySize + 1 + 4
	if _, part, _ := Owner(key); part != PartFlow || len(key) < fixed {
		return 0, ErrRecord
	}
	k, d := decoder{rest: key[fixed:]}, decoder{rest: value}
	if f.Match == nil {
		f.Match = new(pb.Match)
	}
	if f.Table == evidence.MaxTable {
		f.ProtoReflect().SetUnknown(nil)
	}
	spare := f.Actions
	f.Table, f.Priority, f.Actions, *f.Match = uint32(key[switchKeySize]), FlowPriority(key), spare[:0], pb.Match{}
	if f.Table == entryTable {
		content, date, err := DecodeEntry(value)
		f.Table, f.Cookie = evidence.MaxTable, 0
		f.ProtoReflect().SetUnknown(evidence.EntryFlow(k.rest, content).ProtoReflect().GetUnknown())
		return date, err
	}
	if prefix := k.bytes(); len(prefix) > 0 {
		f.Match.Prefix = prefix
	}
	if len(k.rest) > 0 {
		f.Match.Label, f.Match.InPort, f.Match.Other = d.number(), string(d.bytes()), string(d.bytes())
	}
	f.Cookie = d.number()
	for len(d.rest) > 0 {
		tag := d.number()
		if tag == dateTag {
			date = int64(d.number())
			continue
		}
		if i := len(f.Actions); i < len(spare) {
			f.Actions = spare[:i+1]
		} else {
			f.Actions = append(f.Actions, new(pb.Action))
		}
		switch a := f.Actions[len(f.Actions)-1]; tag {
		case actionOutput:
			a.Kind = recycled(a.Kind, pb.Action_Output{Output: string(d.bytes())})
		case actionPushLabel:
			a.Kind = recycled(a.Kind, pb.Action_PushLabel{PushLabel: d.number()})
		case actionPopLabel:
			a.Kind = recycled(a.Kind, pb.Action_PopLabel{PopLabel: true})
		case actionSetLabel:
			a.Kind = recycled(a.Kind, pb.Action_SetLabel{SetLabel: d.number()})
		case actionGotoTable:
			a.Kind = recycled(a.Kind, pb.Action_GotoTable{GotoTable: uint32(d.number())})
		case actionOther:
			a.Kind = recycled(a.Kind, pb.Action_Other{Other: string(d.bytes())})
		default:
			return 0, ErrRecord
		}
	}
	if k.short || d.short {
		return 0, ErrRecord
	}
	return date, nil
}

// recycled returns a pointer to a value, which is old if that has the type.
func recycled[T any](old any, value T) *T {
	p, ok := old.(*T)
	if !ok {
		p = new(T)
	}
	*p = value
	return p
}

// FlowsOf asks for a page of a switch's flows, by rising table, priority and prefix.
// The first page is from nil. The proof takes about 30 bytes for a usual flow, and
// under 5 KB for the largest.
func FlowsOf(sw ident.Switch, from []byte, limit int) Query[Page[*pb.Flow]] {
	return func(r *Reader) Page[*pb.Flow] { return page(r, AppendFlowPrefix(nil, sw), from, limit, DecodeFlow) }
}
