package replica

import (
	"errors"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// A peer's batch may hold copies: entries that are already pending or final. An honest peer sends each
// entry two or three times at most, so its copies are in proportion to what commits. A liar could send
// them without end, prove nothing against itself, and keep the controller lagging to cover for a slow leader.
// So each peer has an allowance of them, in bytes, and its batches are dropped while that is used up.
const (
	// copiesHeld is about a home's whole backlog, and copiesPerBeat is added at each heartbeat.
	copiesHeld, copiesPerBeat = 4 << 20, 64 << 10
	// copiesPerCommit is added for each byte that commits.
	copiesPerCommit = 2
	// copyOverhead is the cost of looking up an entry, whatever its size.
	copyOverhead = 128
	// maxExcess is more than an honest peer sends when a cut ends: its backlog, forwarded and escalated.
	maxExcess = 4 * copiesHeld
)

func copyCost(entry []byte) int { return len(entry) + copyOverhead }

// allowCopies adds to every peer's allowance.
func (r *Replica) allowCopies(size int) {
	for _, p := range r.peers.known {
		if p.copies = min(p.copies+size, copiesHeld); p.copies > copiesHeld/2 {
			p.excess = 0
		}
	}
}

// overdraw counts a batch that is dropped for want of allowance. Even that takes reading it.
func (p *peer) overdraw(b *pb.Batch) error {
	for _, entry := range b.GetEntries() {
		p.excess += copyCost(entry)
	}
	if p.excess > maxExcess {
		return errors.New("it sends more copies of reports than an honest controller could")
	}
	return nil
}

func (r *Replica) allowCopiesOf(blocks []*pb.Block) {
	size := 0
	for _, b := range blocks {
		for _, entry := range b.Entries {
			size += copyCost(entry)
		}
	}
	r.allowCopies(copiesPerCommit * size)
}
