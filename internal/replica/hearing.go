package replica

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/pace"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// breath is the longest that a running controller says nothing.
func (ps *peers) breath() time.Duration { return ps.limits.Pulse * 3 / 10 }

// longestStall leaves time to replace a leader within the promise. A longer silence is a fault.
func (ps *peers) longestStall() time.Duration { return ps.limits.Promise * 2 / 5 }

// hear notes a peer's message.
func (ps *peers) hear(p *peer) {
	if quiet := ps.awake - p.Spoke; quiet < ps.longestStall() && p.voting && !p.Gone {
		ps.stalls.Add(p.id, quiet-ps.breath())
	}
	if !ps.heardLately(p) || !slices.Contains(ps.bulkDown, p.id) {
		p.bulkAt = ps.awake
	}
	p.heard, p.Spoke, p.Gone = ps.now, ps.awake, false
}

// plainDeadline is T, with room for a stall of the leader's host that is three times what is common just now.
// A new leader has none at first, so that no report waits out the room of two liars.
func (m *monitor) plainDeadline() time.Duration {
	l := &m.limits
	room := min(3*m.peers.stalls.Common(m.awake, l.Promise, m.roster().F()), m.peers.longestStall())
	if m.awake-m.began < m.peers.longestStall()+l.Flight {
		return l.Deadline
	}
	return max(l.Deadline, l.Flight+room/m.judge.Deadline(1)) // The judge's doubling must not take it past its limit.
}

// hearing returns the judge of the peers' silences, as of now. Slow answers stretch the deadline, as after a slow sync, but they leave no
// gaps between messages. So they count for peers that stop together only in a surge, when hosts stall without warning.
func (m *monitor) hearing() pace.Hearing {
	l := &m.limits
	if m.contacts == nil {
		for _, id := range m.core.Others() {
			m.contacts = append(m.contacts, &m.peers.of(id).Contact)
		}
	}
	h := pace.Hearing{
		Now: m.awake, Peers: m.contacts, Quorum: m.roster().Quorum(), Heartbeat: l.Heartbeat, Owed: m.owed,
		Deadline: m.deadline(), Patience: m.judge.Deadline(m.least - l.Flight), Gap: m.judge.Deadline(m.plain - l.Flight),
	}
	if m.status.Surge {
		h.Gap = h.Patience
	}
	return h
}

// leaderWrittenOff reports whether f+1 others complain and cannot do without this controller: f peers, the leader
// among them, have said nothing for half the least patience.
func (m *monitor) leaderWrittenOff() bool {
	if m.core.Complainers() <= m.roster().F() {
		return false
	}
	quiet := m.peers.that(func(p *peer) bool { return m.awake-p.Spoke >= (m.plain-m.limits.Flight)/2 })
	return len(quiet) >= m.roster().F() && slices.Contains(quiet, m.core.Leader())
}

// unablePeers goes by a peer's own word that it is behind, with which a liar can only give its reports away. That must
// have lasted for longer than a burst, and counts for nothing while this controller is behind too.
func (m *monitor) unablePeers() (unable []ident.Member) {
	h := m.hearing()
	for _, id := range m.core.Others() {
		p := m.peers.of(id)
		if h.Silent(&p.Contact) || m.peers.banned(p) || !p.voting || p.ackedAt-p.keptUpAt > m.limits.Promise/2 && !m.order.lags(m.awake, m.limits.Deadline) {
			unable = append(unable, id)
		}
	}
	return unable
}
