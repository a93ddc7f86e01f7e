package replica

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/cairn-sdn/cairn/internal/ident"
	"github.com/cairn-sdn/cairn/internal/intake"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A liar can send what proves nothing and changes nothing, and so keep the controller lagging to cover for
// a slow leader. What an honest peer sends is in proportion to what commits. So each peer has two
// allowances, in bytes, that grow with commits.
//
// One is for copies: entries that are already pending or final. Its batches are dropped while that is used
// up. The first copy of an entry is free, or a stolen switch key could use up an honest home's allowance,
// by having it forward reports that are overtaken on the way. The other is for all that is neither an entry nor a new block.
const (
	// copiesHeld is about a home's whole backlog, and trafficHeld more than a peer's queue and socket hold.
	copiesHeld, trafficHeld = 4 << 20, 32 << 20
	// Both grow by allowancePerBeat at each heartbeat, and by allowancePerCommit for each byte that commits.
	allowancePerBeat, allowancePerCommit = 64 << 10, 2
	// copyOverhead is the cost of looking up an entry, whatever its size.
	copyOverhead = 128
	// maxExcess is more copies than an honest peer sends when a cut ends: its backlog, forwarded and escalated.
	maxExcess = 2 * copiesHeld
	// A peer that has gone past an allowance can save up only a sixteenth as much, until it has kept within
	// both for probation. Otherwise it would come back from each ban with a second's worth of junk.
	probationShare, probation = 16, time.Minute
	// maxFree bounds the free copies, which are remembered for as long as the views that they name.
	maxFree = 32 << 10
	// sampledCopies is how many free copies that were refused there are to each that is verified.
	sampledCopies = 256
	// answerTime is how long after a request for blocks or pieces a peer may send any amount of them.
	answerTime = 2 * time.Second
	// drainTime is how long after an outage its backlog may take to arrive and commit.
	drainTime = 2 * time.Second
)

// allowance is what a peer may still send.
type allowance struct {
	copies, traffic int
	// excess is the size of the batches that were dropped.
	excess int
	// probationEnds is when it may save up in full again.
	probationEnds time.Duration
	// free holds the entries that it has sent a copy of since freeSince.
	free      map[uint64]bool
	freeSince time.Duration
	// askedUntil is when its time to answer the newest request ends.
	askedUntil time.Duration
}

func newAllowance() allowance {
	return allowance{copies: copiesHeld, traffic: trafficHeld, free: map[uint64]bool{}}
}

func copyCost(entry []byte) int { return len(entry) + copyOverhead }

func cost(entries [][]byte) (size int) {
	for _, entry := range entries {
		size += copyCost(entry)
	}
	return size
}

// allow adds to every peer's allowances.
func (r *Replica) allow(size int) {
	for _, p := range r.peers.known {
		share := 1
		if r.awake < p.probationEnds {
			share = probationShare
		}
		p.copies, p.traffic = min(p.copies+size, copiesHeld/share), min(p.traffic+size, trafficHeld/share)
		if p.copies > copiesHeld/2 {
			p.excess = 0
		}
	}
}

// overspent has a peer left unread at once. It needs no hearing, as its batches have been read until now.
func (r *Replica) overspent(p *peer, err error) {
	p.probationEnds = r.awake + probation
	r.shun(p, true)
	r.offence(p.id, err)
}

func (r *Replica) allowFor(blocks []*pb.Block) {
	for _, b := range blocks {
		r.allow(allowancePerCommit * cost(b.Entries))
	}
}

// countCopy takes note of an entry that added nothing to the pool. A refused one has not been verified,
// and a liar could make up any number of them, so its batch is sampled.
func (r *Replica) countCopy(p *peer, offer intake.Offer, refused bool) {
	if r.awake-p.freeSince > viewLife {
		p.freeSince = r.awake
		clear(p.free)
	}
	entry := offer.Batch.Entries[offer.Index]
	id := ident.Sum(entry)
	key := binary.LittleEndian.Uint64(id[:])
	if p.free[key] || len(p.free) == maxFree || refused && r.charges.named(offer) == nil {
		p.copies -= copyCost(entry)
		return
	}
	if p.free[key] = true; refused && r.random.Uint64()%sampledCopies == 0 {
		r.sample(p, offer.Batch, offer.Index)
	}
}

// keepsUp reports whether the controller can judge its peers by what it commits. One that is behind, or
// has no quorum, commits less than honest peers send it.
func (r *Replica) keepsUp() bool { return !r.behind() && r.now.Before(r.status.FreshUntil) }

// overdraw counts a batch that has left no allowance, and so was dropped or cut short. Even that takes reading it.
// A peer of an earlier release sends all its late entries again at each heartbeat of an outage, and
// those that a cut held up arrive when it ends.
func (r *Replica) overdraw(p *peer, b *pb.Batch) {
	if p.copies >= 0 || !r.keepsUp() || r.awake < r.peers.drained {
		return
	}
	if p.excess += cost(b.GetEntries()); p.excess > maxExcess {
		// What is left lets an honest peer, should this ever strike one, go a little past its allowance again.
		p.excess = maxExcess - copiesHeld/4
		r.overspent(p, errors.New("it sends more copies of reports than an honest controller could"))
	}
}

// countTraffic counts that much of a message.
func (r *Replica) countTraffic(p *peer, m *pb.PeerMessage, size int) {
	answer := (m.GetBlock() != nil || m.GetCatchupReply() != nil) && r.awake < p.askedUntil
	if answer || !r.keepsUp() || r.shunsWholly(p) {
		return
	}
	if p.traffic -= size; p.traffic < 0 {
		p.traffic = 0
		r.overspent(p, errors.New("it sends more than an honest controller could, for what commits"))
	}
}

// invite notes whether a message asks its receivers for blocks or pieces.
func (r *Replica) invite(to []ident.Member, m *pb.PeerMessage) {
	if m.GetFetch() != nil || m.GetCatchupRequest() != nil {
		for _, id := range to {
			r.peer(id).askedUntil = r.awake + answerTime
		}
	}
}
