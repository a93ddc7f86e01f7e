package fact

import (
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// entryTable is where the view keeps the flows that hold entries. No switch has a table of that number.
const entryTable = evidence.MaxTable + 1

// entryKeyStart follows the flows' prefix in the key of a table entry: its table, and the priority 0.
var entryKeyStart = [...]byte{entryTable, 0, 0, 0, 0}

// AppendEntryKey appends where a switch's table entry lies. With no key, that is the prefix of them all.
func AppendEntryKey[T string | []byte](dst []byte, sw ident.Switch, key T) []byte {
	return append(append(AppendFlowPrefix(dst, sw), entryKeyStart[:]...), key...)
}

// EntryKey returns a table entry's own key, if that is what lies at a key of the view.
func EntryKey(key []byte) ([]byte, bool) {
	if _, part, _ := Owner(key); part != PartFlow || key[switchKeySize] != entryTable {
		return nil, false
	}
	return key[switchKeySize+len(entryKeyStart):], true
}

// DecodeEntry reads a table entry's record: its value, which refers to the record, and its date or 0.
func DecodeEntry(record []byte) (value []byte, date int64, _ error) {
	d := decoder{rest: record}
	if value = d.bytes(); len(d.rest) > 0 && d.number() == dateTag {
		date = int64(d.number())
	}
	return value, date, d.end()
}
