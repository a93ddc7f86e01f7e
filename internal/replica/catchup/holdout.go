package catchup

import "time"

// maxGap is the most that the time between two polls counts for. A follower that was stopped or starved
// has asked nobody meanwhile.
const maxGap = time.Second

// holdout decides when a follower that prefers blocks gives them up.
type holdout struct {
	// waited is for how long an honest peer has been known to lack the blocks, as of polled.
	waited time.Duration
	polled time.Time
}

// credit takes a run that covers so much of the log's time. Runs keep the follower patient only while they come
// somewhat faster than the log grows, and some honest peer may hold them. Liars alone would choose the pace.
// The time that it took to replay them is not counted.
func (f *Follower) credit(now time.Time, covered time.Duration) {
	h := &f.runs.holdout
	if h.polled = now; f.left(func(p *peer) bool { return p.lacked }) > f.servers.F() {
		h.waited = max(0, h.waited-max(0, covered)*4/5)
	}
}

// blocksAreGone reports whether to leap. Silence alone is no reason, since it would not bring pieces
// either. A peer that has not said that it lacks the blocks may be a liar, or honest and restarting, so
// it gets the follower's Patience.
func (f *Follower) blocksAreGone(now time.Time) bool {
	h, faulty := &f.runs.holdout, f.servers.F()
	if len(f.peers)-f.left(func(p *peer) bool { return p.lacked }) <= faulty {
		*h = holdout{}
		return false
	}
	if !h.polled.IsZero() {
		h.waited += min(now.Sub(h.polled), maxGap)
	}
	h.polled = now
	left := f.left(func(p *peer) bool { return p.saysGone })
	return left == 0 || left <= faulty && h.waited >= f.Patience || h.waited >= f.Patience+minStall
}

// Leaping reports whether the follower has given up on blocks, and fetches a view.
func (f *Follower) Leaping() bool { return f.transfer != nil }
