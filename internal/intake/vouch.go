package intake

import (
	"math/bits"
	"time"

	"github.com/cairn-sdn/cairn/internal/ident"
)

const (
	// MinShared is the fewest reports whose verification is worth sharing with the peers.
	MinShared = 24
	// A word is remembered for between one and two vouchLives, and maxVouched entries in each.
	vouchLife  = 500 * time.Millisecond
	maxVouched = 128 << 10
)

// vouchers remembers which members have said that they verified an entry. One of any f+1 is honest,
// so their word spares this controller the work. Nothing ever waits for it.
type vouchers struct {
	newer, older map[ident.Hash]uint64
	turned       time.Duration
	// fresh lists what this controller has verified and not yet told its peers.
	fresh []ident.Hash
}

func bit(m ident.Member) uint64 { return 1 << (m % 64) }

// Vouch notes that a member of the present roster has verified an entry.
func (p *Pool) Vouch(by ident.Member, id ident.Hash) {
	if it := p.items[id]; it != nil {
		it.vouchers |= bit(by)
	} else if v := &p.vouchers; len(v.newer) < maxVouched {
		v.newer[id] |= bit(by)
	}
}

// Vouch notes that the member that proposed a block has verified its entries.
func (c *Content) Vouch(by ident.Member) {
	for _, it := range c.Items {
		it.vouchers |= bit(by)
	}
}

// Vouched returns the reports that the controller has verified in large batches since the last call.
func (p *Pool) Vouched() []ident.Hash {
	list := p.vouchers.fresh
	p.vouchers.fresh = nil
	return list
}

func (v *vouchers) of(id ident.Hash) uint64 { return v.newer[id] | v.older[id] }

func (v *vouchers) sweep(now time.Duration) {
	if now-v.turned > vouchLife {
		clear(v.older)
		v.newer, v.older, v.turned = v.older, v.newer, now
	}
}

// distrust forgets every word given, since the members may have changed.
func (p *Pool) distrust() {
	clear(p.vouchers.newer)
	clear(p.vouchers.older)
	for _, it := range p.order {
		it.vouchers = 0
	}
}

func (it *Item) vouchedBy(more int) bool {
	return it.Report != nil && bits.OnesCount64(it.vouchers) > more
}
