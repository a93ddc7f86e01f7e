// Package sha16 computes the SHA-256 of many short messages: sixteen at a time where the processor has AVX-512,
// and two at a time where it has the SHA extensions. Elsewhere, and for messages that are long, it calls crypto/sha256.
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
	// fewest is the number of messages from which all lanes cost less than one message after another,
	// and fewestBesidePairs that from which they cost less than pairs.
	fewest, fewestBesidePairs = 4, 9
)

// Hasher gathers messages and hashes them together. It is for one goroutine.
type Hasher struct {
	in           *[lanes][laneBytes]byte
	sizes        [lanes]int
	sums         [lanes]*[sha256.Size]byte
	used         int
	wide, paired bool
}

// New returns an empty Hasher.
func New() *Hasher { return &Hasher{in: new([lanes][laneBytes]byte), wide: hasLanes, paired: hasPairs} }

// Buffer returns empty room for the next message. Building the message there saves Add a copy.
func (h *Hasher) Buffer() []byte { return h.in[h.used][:0] }

// Add has the hash of message stored in sum, by the end of the next Flush. The message may change at once.
func (h *Hasher) Add(sum *[sha256.Size]byte, message []byte) {
	if !h.wide && !h.paired || len(message) > laneBytes-padding || len(message) == 0 {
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
	switch {
	case h.paired && (!h.wide || len(sums) < fewestBesidePairs):
		h.hashPairs(sums)
	case len(sums) >= fewest:
		h.hashLanes(sums)
	default:
		for i, sum := range sums {
			*sum = sha256.Sum256(h.in[i][:h.sizes[i]])
		}
	}
}

// pad ends a lane's message as SHA-256 does, and returns its number of blocks.
func (h *Hasher) pad(lane int) int {
	size := h.sizes[lane]
	count := (size + padding + sha256.BlockSize - 1) / sha256.BlockSize
	tail := h.in[lane][size : count*sha256.BlockSize]
	clear(tail)
	tail[0] = 0x80
	binary.BigEndian.PutUint64(tail[len(tail)-8:], uint64(size)*8)
	return count
}

func (h *Hasher) hashPairs(sums []*[sha256.Size]byte) {
	var counts [lanes]int
	for i := range sums {
		counts[i] = h.pad(i)
	}
	for a := 0; a < len(sums); a += 2 {
		b := min(a+1, len(sums)-1)
		pair(sums[a], sums[b], &h.in[a], &h.in[b], counts[a], counts[b])
	}
}

func (h *Hasher) hashLanes(sums []*[sha256.Size]byte) {
	var (
		counts [lanes]uint32
		state  [8][lanes]uint32
		most   int
	)
	for i := range sums {
		count := h.pad(i)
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
