// Package sha16 computes the SHA-256 of many short messages, sixteen at a time where the processor
// has AVX-512. Elsewhere, and for messages that are long or few, it calls crypto/sha256.
package sha16

import (
	"crypto/sha256"
	"encoding/binary"
)

//go:generate go run ./gen blocks_amd64.s

const (
	lanes     = 16
	laneBytes = 9 * sha256.BlockSize
	// padding is the least that SHA-256 adds to a message: a marker, and the length.
	padding = 1 + 8
	// fewest is the number of messages from which all lanes cost less than one message after another.
	fewest = 4
)

// Hasher gathers messages and hashes them together. It is for one goroutine.
type Hasher struct {
	in    *[lanes][laneBytes]byte
	sizes [lanes]int
	sums  [lanes]*[sha256.Size]byte
	used  int
	wide  bool
}

// New returns an empty Hasher.
func New() *Hasher { return &Hasher{in: new([lanes][laneBytes]byte), wide: hasLanes} }

// Buffer returns empty room for the next message. Building the message there saves Add a copy.
func (h *Hasher) Buffer() []byte { return h.in[h.used][:0] }

// Add has the hash of message stored in sum, by the end of the next Flush. The message may change at once.
func (h *Hasher) Add(sum *[sha256.Size]byte, message []byte) {
	if !h.wide || len(message) > laneBytes-padding || len(message) == 0 {
		*sum = sha256.Sum256(message)
		return
	}
	if lane := &h.in[h.used]; &message[0] != &lane[0] {
		copy(lane[:], message)
	}
	h.sizes[h.used], h.sums[h.used] = len(message), sum
	if h.used++; h.used == lanes {
		h.Flush()
	}
}

// Flush hashes the messages that wait.
func (h *Hasher) Flush() {
	sums := h.sums[:h.used]
	h.used = 0
	if len(sums) < fewest {
		for i, sum := range sums {
			*sum = sha256.Sum256(h.in[i][:h.sizes[i]])
		}
		return
	}
	var (
		counts [lanes]uint32
		state  [8][lanes]uint32
		most   int
	)
	for i, size := range h.sizes[:len(sums)] {
		count := (size + padding + sha256.BlockSize - 1) / sha256.BlockSize
		tail := h.in[i][size : count*sha256.BlockSize]
		clear(tail)
		tail[0] = 0x80
		binary.BigEndian.PutUint64(tail[len(tail)-8:], uint64(size)*8)
		counts[i], most = uint32(count), max(most, count)
	}
	blocks(&state, h.in, &counts, most)
	for i, sum := range sums {
		i %= lanes
		for w := 0; w < len(state); w += 2 {
			binary.BigEndian.PutUint64(sum[4*w:], uint64(state[w][i])<<32|uint64(state[w+1][i]))
		}
	}
}
