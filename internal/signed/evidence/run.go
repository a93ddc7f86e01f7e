package evidence

import (
	"encoding/binary"
	"math"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// A run is writes that one process has signed with consecutive numbers. From Rules4 on none of them applies out of its order, or after a
// later run has begun, as that of a restarted program. A write's nonce says where it stands. That is no field of its own because
// an unknown field convicts its carrier, and proofs of that are checked without a view. A random nonce begins a run.
const (
	followsTag = 0x666f6c6c
	leapsTag   = 0x6c656170
	leapBits   = 10
	// maxLeap stands for any more too.
	maxLeap = 1<<leapBits - 1
)

// NonceAfter returns the nonce of a write that may apply only right after the entry with that hash has had its turn.
func NonceAfter(entry ident.Hash) uint64 {
	return followsTag<<32 | uint64(binary.BigEndian.Uint32(entry[:]))
}

// NonceLeaping returns the nonce of a run's first write, if so many numbers before it are open.
func NonceLeaping(open, random uint64) uint64 {
	if open == 0 {
		return random
	}
	return leapsTag<<32 | uint64(uint32(random<<leapBits)) | min(open, maxLeap) //nolint:gosec // Random bits are cut.
}

// Follows reports whether a nonce is one of NonceAfter's.
func Follows(nonce uint64) bool { return nonce>>32 == followsTag }

// Leap returns how many numbers, at most, were open before a run's first write.
func Leap(nonce uint64) uint64 {
	switch {
	case nonce>>32 != leapsTag:
		return 0
	case nonce&maxLeap == maxLeap:
		return math.MaxUint64
	}
	return nonce & maxLeap
}
