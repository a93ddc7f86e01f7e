package merkle

import (
	"bytes"
	"encoding/binary"
)

// Limits on an entry. A key also has at least one byte.
const (
	MaxKey   = 255
	MaxValue = 128 << 10 // so that any page fits in a piece
)

// pageBytes is the most that a page of several entries holds. It is part of the
// format: another value gives other roots.
const pageBytes = 512

// A page is a run of encoded entries in key order.
type page []byte

func appendEntry(p page, key, value []byte) page {
	p = append(p, byte(len(key)))
	p = binary.AppendUvarint(p, uint64(len(value)))
	return append(append(p, key...), value...)
}

// first splits a well-formed page into its first entry and the rest.
func (p page) first() (key, value []byte, rest page) {
	size, start := int(p[1]), 2
	if size >= 0x80 {
		v, n := binary.Uvarint(p[1:])
		size, start = int(v), 1+n
	}
	mid := start + int(p[0])
	end := mid + size
	return p[start:mid:mid], p[mid:end:end], p[end:]
}

// each yields the entries, and reports whether yield took them all.
func (p page) each(yield func(key, value []byte) bool) bool {
	for len(p) > 0 {
		var key, value []byte
		if key, value, p = p.first(); !yield(key, value) {
			return false
		}
	}
	return true
}

// find returns the extent of key's entry. If there is none, start equals end
// and is where it belongs.
func (p page) find(key []byte) (start, end int, value []byte) {
	for rest := p; len(rest) > 0; {
		k, v, next := rest.first()
		if c := bytes.Compare(k, key); c >= 0 {
			start = len(p) - len(rest)
			if c > 0 {
				return start, start, nil
			}
			return start, len(p) - len(next), v
		}
		rest = next
	}
	return len(p), len(p), nil
}

// check counts the entries of a page that came from outside, and reports whether
// it is safe to read. Its order is left to the hash to vouch for.
func (p page) check() (count int, ok bool) {
	for rest := p; len(rest) > 0; count++ {
		size, n := binary.Uvarint(rest[1:])
		if rest[0] == 0 || n <= 0 || size > MaxValue {
			return 0, false
		}
		end := 1 + n + int(rest[0]) + int(size)
		if end > len(rest) {
			return 0, false
		}
		rest = rest[end:]
	}
	return count, count == 1 || count > 1 && len(p) <= pageBytes
}
