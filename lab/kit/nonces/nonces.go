// Package nonces tells the judges which writes are superseded. It follows the table in docs/reference/api.md, and shares no code with the product.
package nonces

import "encoding/binary"

// Log takes one application's saved writes that have operations, in the order of their numbers. Its zero value is empty.
type Log struct {
	// last is the newest write that was not superseded, and entry its hash.
	last  uint64
	entry [32]byte
	// free is the newest of those that named no other.
	free uint64
}

// Next takes a write with the hash of its entry, and reports whether its nonce lets it apply.
func (l *Log) Next(number, nonce uint64, entry [32]byte) bool {
	const all = 1023
	switch text, open := string(binary.BigEndian.AppendUint64(nil, nonce)), nonce&all; {
	case text[:4] == "foll":
		if l.last == 0 || l.last != number-1 || text[4:] != string(l.entry[:4]) {
			return false
		}
	case text[:4] == "leap" && l.free > 0 && (open == all || l.free+open >= number):
		return false
	default:
		l.free = number
	}
	l.last, l.entry = number, entry
	return true
}
