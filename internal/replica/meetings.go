package replica

import "time"

// meetings makes a controller that has been away look for news of other epochs. A recovery may have removed it meanwhile, along
// with a whole quorum, which would give receipts for what the cluster lacks.
type meetings struct {
	// held says that the driver holds them, and unmet that it has yet to finish those of the start.
	held, unmet bool
	// asked and done number the later rounds. The last is waited for until a reading of the awake clock.
	asked, done uint64
	until       time.Duration
	// inTouch is when the controller last had a quorum.
	inTouch time.Time
}

// meeting reports whether the first vote waits for the meetings. Peers that vote have had theirs, and go on with them.
func (r *Replica) meeting() bool {
	return r.meetings.unmet && len(r.peersThat(func(p *peer) bool { return p.voting })) <= r.roster().F()
}

// returning reports whether receipts and fresh answers wait for the meetings, since a quorum is back after long enough for a recovery.
// So do those of a start that votes early: its peers may be returning too.
func (r *Replica) returning() bool {
	m, at := &r.meetings, r.chain.committed
	if !m.held {
		return false
	}
	if r.now.Sub(at) > r.limits.Promise {
		at = r.peers.freshness.Confirmed(r.head.Header.Mark(), at, r.roster().Quorum())
	}
	if !m.inTouch.IsZero() && at.Sub(m.inTouch) > max(CanvassTime, 2*r.limits.Promise) {
		m.asked, m.until = m.asked+1, r.awake+r.limits.Promise
	}
	if at.After(m.inTouch) {
		m.inTouch = at
	}
	return m.done < m.asked && r.awake < m.until || m.unmet && r.awake < r.limits.Promise
}
