package gateway

import (
	"sync"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// expectant is the switches that may be waiting here for a receipt, one bit each. A home has only its share of
// a block's reporters, and this finds them without touching the memory of the others.
type expectant struct {
	mu   sync.Mutex
	bits []uint64
}

func (e *expectant) add(sw ident.Switch) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if short := int(sw/64) + 1 - len(e.bits); short > 0 {
		e.bits = append(e.bits, make([]uint64, short)...)
	}
	e.bits[sw/64] |= 1 << (sw % 64)
}

// take removes some switches, and appends those of them that were there.
func (e *expectant) take(found, switches []ident.Switch) []ident.Switch {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, sw := range switches {
		if bit := uint64(1) << (sw % 64); int(sw/64) < len(e.bits) && e.bits[sw/64]&bit != 0 {
			e.bits[sw/64] &^= bit
			found = append(found, sw)
		}
	}
	return found
}
