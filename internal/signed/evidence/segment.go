package evidence

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// An entry of package segment travels in a field that the schema of a flow lacks. A proof that a report is malformed needs no view,
// so no version of the rules can change what is. To earlier rules, and if its bytes are not as here, the flow is an ordinary one.

// Limits of an entry.
const (
	MaxEntryKey   = 128
	MaxEntryValue = 2048
)

const entryField = 6

// EntryFlow returns the flow that holds an entry.
func EntryFlow[T string | []byte](key, value T) *pb.Flow {
	size := 1 + len(key) + len(value)
	raw := protowire.AppendVarint(protowire.AppendTag(make([]byte, 0, 4+size), entryField, protowire.BytesType), uint64(size))
	f := &pb.Flow{Table: MaxTable}
	f.ProtoReflect().SetUnknown(append(append(append(raw, byte(len(key))), key...), value...))
	return f
}

// EntryOf returns the entry that a flow holds, if it holds one. Its content is left to its readers, so a new kind needs no new rules.
func EntryOf(f *pb.Flow) (key, value []byte, ok bool) {
	if f.GetTable() != MaxTable || f.Priority != 0 || f.Cookie != 0 || len(f.Actions) > 0 || f.Match.SizeVT() > 0 {
		return nil, nil, false
	}
	raw := f.ProtoReflect().GetUnknown()
	if len(raw) == 0 || uint64(raw[0]) != protowire.EncodeTag(entryField, protowire.BytesType) {
		return nil, nil, false
	}
	both, n := protowire.ConsumeBytes(raw[1:])
	if n != len(raw)-1 || len(both) == 0 {
		return nil, nil, false
	}
	size := int(both[0])
	if size == 0 || size > MaxEntryKey || size >= len(both) || len(both)-1-size > MaxEntryValue {
		return nil, nil, false
	}
	return both[1 : 1+size], both[1+size:], true
}
