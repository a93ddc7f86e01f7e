package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"os"
	"slices"
	"syscall"

	"google.golang.org/protobuf/encoding/protowire"
)

// Field names a kind of record by its number in the schema.
type Field protowire.Number

// The kinds of record.
const (
	ofTime Field = 1 + iota
	OfSigned
	OfSent
	OfReceipt
	OfRefusal
	OfPower
	OfCertified
	OfRead
	OfBlock
	OfVote
	OfLock
	OfCommit
	OfEpoch
	OfStatus
	OfOffence
	OfFault
	OfChange
	OfUsage
	OfMilestone
	OfBatch
	OfCopied
	OfShown
	OfWrote
)

// Raw is one record as its file holds it.
type Raw []byte

// Peek returns a record's time and kind, without decoding the rest.
func (r Raw) Peek() (time int64, kind Field) {
	for len(r) > 0 {
		number, _, size := protowire.ConsumeField(r)
		switch {
		case size < 0:
			return time, kind
		case Field(number) == ofTime:
			micros, _ := protowire.ConsumeVarint(r[1:])
			time = int64(micros)
		default:
			kind = Field(number)
		}
		r = r[size:]
	}
	return time, kind
}

// Copy decodes a record that may outlive its file.
func (r Raw) Copy() (*Record, error) {
	record := new(Record)
	return record, record.UnmarshalVT(r)
}

// Decode decodes a record whose bytes and strings are still the file's.
func (r Raw) Decode() (*Record, error) {
	record := new(Record)
	return record, record.UnmarshalVTUnsafe(r)
}

// Mapped is a file that is read in place. Its pages are the kernel's to drop, so a history may be
// larger than the memory.
type Mapped struct {
	File
	whole []byte
	// records is the part of whole that holds whole records.
	records []byte
}

// Map opens the file. A last record that a crash cut short is left out. The caller must call Close.
func (f File) Map() (*Mapped, error) {
	file, err := os.Open(f.Path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	m := &Mapped{File: f}
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return m, err
	}
	if m.whole, err = syscall.Mmap(int(file.Fd()), 0, int(info.Size()), syscall.PROT_READ, syscall.MAP_SHARED); err != nil {
		return nil, fmt.Errorf("%s: %w", f.Path, err)
	}
	if m.records, err = wholeRecords(m.whole); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", f.Path, err), m.Close())
	}
	return m, nil
}

// Close ends the life of every Raw of the file, and of all that Decode made of them.
func (m *Mapped) Close() error {
	if m == nil || m.whole == nil {
		return nil
	}
	whole := m.whole
	m.whole, m.records = nil, nil
	return syscall.Munmap(whole)
}

func wholeRecords(file []byte) ([]byte, error) {
	if len(file) < len(magic) {
		return nil, nil
	}
	if string(file[:len(magic)]) != magic {
		return nil, fmt.Errorf("it starts with %q, and not with %q", file[:len(magic)], magic)
	}
	end := len(magic)
	for len(file)-end >= lengthSize {
		size := binary.LittleEndian.Uint32(file[end:])
		if size > maxRecord {
			return nil, fmt.Errorf("a record claims %d bytes, and the limit is %d", size, maxRecord)
		}
		if int(size) > len(file)-end-lengthSize {
			break
		}
		end += lengthSize + int(size)
	}
	return file[len(magic):end], nil
}

// Records returns the records of these kinds, or of all if none is named, in order.
func (m *Mapped) Records(kinds ...Field) iter.Seq2[Field, Raw] {
	return func(yield func(Field, Raw) bool) {
		for rest := m.records; len(rest) > 0; {
			end := lengthSize + int(binary.LittleEndian.Uint32(rest))
			raw := Raw(rest[lengthSize:end:end])
			if _, kind := raw.Peek(); (len(kinds) == 0 || slices.Contains(kinds, kind)) && !yield(kind, raw) {
				return
			}
			rest = rest[end:]
		}
	}
}
