package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cairn-sdn/cairn/internal/storage/vfs"
)

// ErrDamaged means that records which had been synced are gone or altered.
var ErrDamaged = errors.New("the log is damaged")

// A Visitor is given each record in order, with the segment that holds it. A
// record that it keeps holds its whole segment in memory.
type Visitor func(in Segment, record []byte) error

// Segments returns the numbers of the segment files in a folder, in order.
func Segments(disk vfs.FS, dir string) ([]Segment, error) {
	names, err := disk.List(dir)
	var found []Segment
	for _, name := range names {
		if s, ok := ParseName(name); ok {
			found = append(found, s)
		}
	}
	return found, err
}

// Tail is where a log ends.
type Tail struct {
	disk vfs.FS
	dir  string
	header
	offset int
	next   *header // the segment after it, if that is prepared
	newest extent  // the last whole frame, if there is one
}

// extent is some bytes of a segment.
type extent struct {
	in     Segment
	offset int
	bytes  []byte
}

// Read visits every record from the start of a segment on, and changes nothing.
// On [ErrDamaged] it has visited the records before the damage.
func Read(disk vfs.FS, dir string, from Segment, visit Visitor) (Tail, error) {
	var newest extent
	for s := from; ; s++ {
		h, file, err := readSegment(disk, dir, s)
		if errors.Is(err, fs.ErrNotExist) {
			return Tail{}, fmt.Errorf("%w: %s is missing", ErrDamaged, s.path(dir))
		}
		if err != nil {
			return Tail{}, err
		}
		offset, last, err := visitFrames(h, file, visit, &newest)
		if err != nil {
			return Tail{}, fmt.Errorf("%s, byte %d: %w", s.path(dir), offset, err)
		}
		if !last {
			return checkTail(disk, dir, Tail{disk: disk, dir: dir, header: h, offset: offset, newest: newest}, file)
		}
	}
}

func readSegment(disk vfs.FS, dir string, s Segment) (header, []byte, error) {
	file, err := vfs.ReadFile(disk, s.path(dir))
	if err != nil {
		return header{}, nil, err
	}
	h, err := decodeHeader(file)
	switch {
	case err != nil:
		err = fmt.Errorf("%s: %w", s.path(dir), err)
	case h.number != s:
		err = fmt.Errorf("%w: %s holds segment %d", ErrDamaged, s.path(dir), h.number)
	case uint64(len(file)) < h.size:
		err = fmt.Errorf("%w: %s has been cut from %d to %d bytes", ErrDamaged, s.path(dir), h.size, len(file))
	}
	return h, file, err
}

// visitFrames returns the offset after the segment's whole frames, and whether
// the log goes on in the next segment. It leaves the last frame in newest.
func visitFrames(h header, file []byte, visit Visitor, newest *extent) (offset int, last bool, err error) {
	for offset = firstFrame; !last; {
		body, isLast, ok := decodeFrame(file, h.salt, offset)
		if !ok {
			break
		}
		for rest := body; len(rest) > 0; {
			length, n := binary.Uvarint(rest)
			if n <= 0 || length > uint64(len(rest)-n) {
				return offset, false, fmt.Errorf("%w: a record overruns its frame", ErrDamaged)
			}
			end := n + int(length)
			if err := visit(h.number, rest[n:end:end]); err != nil {
				return offset, false, err
			}
			rest = rest[end:]
		}
		*newest = extent{h.number, offset, file[offset:][:frameHeader+len(body)]}
		offset, last = offset+len(newest.bytes), isLast
	}
	return offset, last, nil
}

// checkTail makes sure that nothing was written after the first bad frame.
func checkTail(disk vfs.FS, dir string, t Tail, file []byte) (Tail, error) {
	damaged := fmt.Errorf("%w: %s has a bad frame at byte %d that had been synced", ErrDamaged, t.number.path(dir), t.offset)
	if frameFrom(file, t.salt, t.offset+1) {
		return t, damaged
	}
	all, err := Segments(disk, dir)
	if err != nil {
		return t, err
	}
	if len(all) == 0 || all[len(all)-1] == t.number {
		return t, nil
	}
	if all[len(all)-1] != t.number+1 {
		return t, damaged
	}
	next, file, err := readSegment(disk, dir, t.number+1)
	if err != nil {
		return t, err
	}
	if frameFrom(file, next.salt, firstFrame) {
		return t, damaged
	}
	t.next = &next
	return t, nil
}
