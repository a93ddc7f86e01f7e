package replica

import "time"

// meetings makes a controller that has been away look for news of other epochs. A recovery may have removed it meanwhile, along
// with a whole quorum, which would give receipts for what the cluster lacks.
type meetings struct {
	*shared
	chain *chain
	peers *peers

	// held says that the driver holds them, and unmet that it has yet to finish those of the start.
	held, unmet bool
	// asked and done number the later rounds. The last is waited for until a reading of the awake clock.
	asked, done uint64
	until       time.Duration
	// inTouch is when the controller last had a quorum.
	inTouch time.Time
}

// awaited reports whether the first vote waits for the meetings. Peers that vote have had theirs, and go on with them.
func (m *meetings) awaited() bool {
	return m.unmet && len(m.peers.that(func(p *peer) bool { return p.voting })) <= m.roster().F()
}

// returning reports whether receipts and fresh answers wait for the meetings, since a quorum is back after long enough for a recovery.
// So do those of a start that votes early: its peers may be returning too.
func (m *meetings) returning() bool {
	at := m.chain.committed
	if !m.held {
		return false
	}
	if m.now.Sub(at) > m.limits.Promise {
		at = m.peers.freshness.Confirmed(m.head.Header.Mark(), at, m.roster().Quorum())
	}
	if !m.inTouch.IsZero() && at.Sub(m.inTouch) > max(CanvassTime, 2*m.limits.Promise) {
		m.asked, m.until = m.asked+1, m.awake+m.limits.Promise
	}
	if at.After(m.inTouch) {
		m.inTouch = at
	}
	return m.done < m.asked && m.awake < m.until || m.unmet && m.awake < m.limits.Promise
}
