package wal

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"path/filepath"
	"strconv"
	"strings"
)

const (
	magic         = "CAIRNWAL"
	formatVersion = 1
	headerSize    = 40
	firstFrame    = 512 // keeps frames out of the header's sector
	frameHeader   = 32
	suffix        = ".wal"
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// Segment numbers a file of the log. The first is 1.
type Segment uint64

func (s Segment) path(dir string) string {
	return filepath.Join(dir, fmt.Sprintf("%016d%s", uint64(s), suffix))
}

// ParseName returns the segment that a file of this name holds, if it is one.
func ParseName(name string) (Segment, bool) {
	n, err := strconv.ParseUint(strings.TrimSuffix(name, suffix), 10, 64)
	return Segment(n), err == nil && Segment(n).path("") == name
}

func checksum(b []byte) uint32 { return crc32.Checksum(b, castagnoli) }

// intact reports whether b ends in the checksum of the rest of it.
func intact(b []byte) bool { return checksum(b[:len(b)-4]) == le.Uint32(b[len(b)-4:]) }

type salt [8]byte

type header struct {
	number Segment
	size   uint64 // at creation; a segment can grow, and never shrinks
	salt   salt
}

func (h header) encode() []byte {
	b := le.AppendUint32([]byte(magic), formatVersion)
	b = le.AppendUint64(b, uint64(h.number))
	b = le.AppendUint64(b, h.size)
	b = append(b, h.salt[:]...)
	return le.AppendUint32(b, checksum(b))
}

func decodeHeader(file []byte) (header, error) {
	if len(file) < firstFrame || !bytes.HasPrefix(file, []byte(magic)) || !intact(file[:headerSize]) {
		return header{}, fmt.Errorf("%w: bad header", ErrDamaged)
	}
	if v := le.Uint32(file[8:]); v != formatVersion {
		return header{}, fmt.Errorf("log format %d needs a newer release; this one reads format %d", v, formatVersion)
	}
	return header{number: Segment(le.Uint64(file[12:])), size: le.Uint64(file[20:]), salt: salt(file[28:])}, nil
}

// finishFrame fills in the header of a frame whose body is in place.
func finishFrame(frame []byte, s salt, offset int64, last bool) {
	body := frame[frameHeader:]
	var flag uint32
	if last {
		flag = 1
	}
	b := frame[:copy(frame, s[:])]
	b = le.AppendUint64(b, uint64(offset))
	b = le.AppendUint32(b, uint32(len(body)))
	b = le.AppendUint32(b, flag)
	b = le.AppendUint32(b, checksum(body))
	le.PutUint32(frame[len(b):], checksum(b))
}

// frameStarts reports whether a valid frame header is at the offset.
func frameStarts(file []byte, s salt, offset int) bool {
	h := file[offset:]
	return len(h) >= frameHeader && salt(h) == s && le.Uint64(h[8:]) == uint64(offset) && intact(h[:frameHeader])
}

// decodeFrame returns the frame at the offset, if a whole one is there. A trailer
// is not a frame.
func decodeFrame(file []byte, s salt, offset int) (body []byte, last, ok bool) {
	if !frameStarts(file, s, offset) {
		return nil, false, false
	}
	h, rest := file[offset:], file[offset+frameHeader:]
	length, last := le.Uint32(h[16:]), le.Uint32(h[20:]) == 1
	if uint64(length) > uint64(len(rest)) || length == 0 && !last {
		return nil, false, false
	}
	return rest[:length], last, checksum(rest[:length]) == le.Uint32(h[24:])
}

// frameFrom reports whether a valid frame header is at the offset or after it.
func frameFrom(file []byte, s salt, offset int) bool {
	for ; offset < len(file); offset++ {
		i := bytes.Index(file[offset:], s[:])
		if i < 0 {
			break
		}
		offset += i
		if frameStarts(file, s, offset) {
			return true
		}
	}
	return false
}
