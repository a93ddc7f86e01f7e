package replica

import (
	"errors"

	"golang.org/x/time/rate"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// A liar can send what is neither false nor of any use, such as old acks. The loop has to go through it all, and a
// voter whose loop is that busy neither votes nor sees that the leader is late. So each peer has an allowance.
const (
	// readingPerFault is the allowance a second, in bytes of ids, for each liar that there may be. It takes about a
	// twentieth of the loop, and is twice what a lying lane can make an honest peer send. A second's worth can be saved up.
	readingPerFault = 8 << 20
	// partsCost is what a byte counts for in a message that is searched for padding, part by part.
	partsCost = 16
	// voteSize is free, so that no vote is ever dropped. The connections limit the number of messages.
	voteSize = 256
)

var errUseless = errors.New("it sends more than an honest controller has to say")

// reading is what a peer may still have the loop read.
type reading struct {
	limiter *rate.Limiter
	// excess is what has been dropped since half the allowance was left.
	excess int
}

// readingCost leaves out batches, blocks and catch-up replies. They are not looked into unless they are wanted.
func readingCost(m *pb.PeerMessage) int {
	switch k := m.GetKind().(type) {
	case *pb.PeerMessage_Block, *pb.PeerMessage_CatchupReply:
		return 0
	case *pb.PeerMessage_Lane:
		l := k.Lane
		return len(l.GetAcks().GetHeld()) + len(l.GetAcks().GetEchoed()) + len(l.GetFetch()) + len(l.GetCut().GetCut()) + len(l.GetRival().GetCut())
	}
	return partsCost * max(m.SizeVT()-voteSize, 0)
}

// reads reports whether a message is within its sender's allowance. One that is not is dropped, as the network might
// have dropped it. Twice the allowance is an offence, unless the controller is stale and so may be reading a backlog.
func (r *Replica) reads(p *peer, m *pb.PeerMessage) bool {
	a, cost, allowance := &p.reading, readingCost(m), max(r.roster().F(), 2)*readingPerFault
	if a.limiter == nil {
		a.limiter = rate.NewLimiter(rate.Limit(allowance), allowance)
	}
	if a.limiter.AllowN(r.now, cost) {
		if a.excess > 0 && a.limiter.TokensAt(r.now) > float64(a.limiter.Burst()/2) {
			a.excess = 0
		}
		return true
	}
	if !r.now.Before(r.status.FreshUntil) {
		return false
	}
	if a.excess += cost; a.excess > a.limiter.Burst() {
		a.excess = 0
		r.offence(p.id, errUseless)
	}
	return false
}
