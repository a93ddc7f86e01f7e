package replica

import "github.com/cairn-sdn/cairn/proto/pb"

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
)

func copyCost(entry []byte) int { return len(entry) + copyOverhead }

// allowCopies adds to every peer's allowance.
func (r *Replica) allowCopies(size int) {
	for _, p := range r.peers.known {
		p.copies = min(p.copies+size, copiesHeld)
	}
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
