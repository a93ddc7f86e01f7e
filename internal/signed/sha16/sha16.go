// Package sha16 computes the SHA-256 of many short messages: sixteen at a time where the processor has AVX-512,
// and two at a time where it has the SHA extensions. Elsewhere, and for messages that are long, it calls crypto/sha256.
package sha16

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"unsafe"
)

//go:generate go run ./gen blocks_amd64.s

const (
	lanes     = 16
	laneBytes = 9 * sha256.BlockSize
	// padding is the least that SHA-256 adds to a message: a marker, and the length.
	padding = 1 + 8
	// longest is the most bytes of a message in a lane. A set takes as long as its longest.
	longest = laneBytes - padding
	// fewest is the number of messages from which all lanes cost less than one message after another,
	// and fewestBesidePairs that from which they cost less than pairs.
	fewest, fewestBesidePairs = 4, 6
)

// Room is the most bytes of a message that is built in a Buffer.
const Room = 2 * sha256.BlockSize

// A set has a message for each lane. The assembly knows its layout.
type set struct {
	messages [lanes]*byte
	sums     [lanes]*[sha256.Size]byte
	sizes    [lanes]uint32
}

// Hasher gathers messages and hashes them together. It is for one goroutine.
type Hasher struct {
	set
	in           *[lanes][laneBytes]byte
	used         int
	wide, paired bool
}

// New returns an empty Hasher.
func New() *Hasher { return &Hasher{in: new([lanes][laneBytes]byte), wide: hasLanes, paired: hasPairs} }

// Buffer returns room in which the next message may be built.
func (h *Hasher) Buffer() *[Room]byte { return (*[Room]byte)(h.in[h.used%lanes][:]) }

// Add has the hash of message stored in sum, by the end of the next Flush. The message must not change
// until then, unless it lies in the Buffer.
func (h *Hasher) Add(sum *[sha256.Size]byte, message []byte) {
	if !h.wide && !h.paired || len(message) > longest || len(message) == 0 {
		*sum = sha256.Sum256(message)
		return
	}
	i := h.used % lanes
	h.messages[i], h.sums[i], h.sizes[i] = &message[0], sum, uint32(len(message))
	if h.used++; h.used == lanes {
		h.Flush()
	}
}

// Flush hashes the messages that wait.
func (h *Hasher) Flush() {
	used := h.used
	h.used = 0
	switch {
	case h.paired && (!h.wide || used < fewestBesidePairs):
		h.hashPairs(used)
	case used >= fewest:
		for i := used; i < lanes; i++ { // Spare lanes repeat the first.
			h.messages[i], h.sums[i], h.sizes[i] = h.messages[0], h.sums[0], h.sizes[0]
		}
		hashSet(&h.set, int(slices.Max(h.sizes[:]))+padding)
	default:
		for i, sum := range h.sums[:used] {
			*sum = sha256.Sum256(h.message(i))
		}
	}
}

func (s *set) message(lane int) []byte { return unsafe.Slice(s.messages[lane], s.sizes[lane]) }

// pad puts a message in its lane, ends it as SHA-256 does, and returns its number of blocks.
func (h *Hasher) pad(lane int) int {
	in, size := &h.in[lane], int(h.sizes[lane])
	if h.messages[lane] != &in[0] {
		copy(in[:], h.message(lane))
	}
	count := (size + padding + sha256.BlockSize - 1) / sha256.BlockSize
	tail := in[size : count*sha256.BlockSize]
	clear(tail)
	tail[0] = 0x80
	binary.BigEndian.PutUint64(tail[len(tail)-8:], uint64(size)*8)
	return count
}

func (h *Hasher) hashPairs(used int) {
	var counts [lanes]int
	for i := range used {
		counts[i] = h.pad(i)
	}
	for a := 0; a < used; a += 2 {
		b := min(a+1, used-1)
		pair(h.sums[a], h.sums[b], &h.in[a], &h.in[b], counts[a], counts[b])
	}
}
