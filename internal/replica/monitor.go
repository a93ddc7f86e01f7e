package replica

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/blocktime"
	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/replica/pace"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// leaderless is the reason to end an epoch's term 0.
const leaderless pace.ComplaintReason = "the epoch has no leader yet"

// monitor is a controller's eye on the leader.
type monitor struct {
	*shared
	chain   *chain
	order   *order
	peers   *peers
	restart *restart

	judge *pace.Judge
	dates blocktime.Monitor
	// contacts are those of the epoch's other members.
	contacts []*pace.Contact
	// began is when the term began, and reviewed when the controller last looked.
	began, reviewed time.Duration
	// trip is the round trip to a quorum.
	trip time.Duration
	// claim is the shortest that trip has been, in microseconds, and far is set if others are nearer to a quorum.
	claim uint32
	far   bool
	// least is the deadline before any doubling, and plain is that before slow answers stretch it.
	least, plain time.Duration
	// owed is since when the leader has owed a confirmed cut.
	owed time.Duration
	// excused is when the controller was last in no state to judge.
	excused time.Duration
	// complained is set once the controller has complained about this term, and passed counts the later ones that this
	// took in. repeat is set at each heartbeat, when it may say again what it has said.
	complained, repeat bool
	passed             uint64
	// fallen is set while it complains that the leader fell with another, which it has done since fallenAt.
	fallen   bool
	fallenAt time.Duration
	// shunned is the height of this term's last block that the controller will not help to certify, or 0.
	shunned uint64
	// changed is the height of this term's last block with a change of the plan that a reader handed in, or 0.
	// Failures counts the terms that have ended short of such a block, since the plan last changed.
	changed  uint64
	failures int
}

func (m *monitor) deadline() time.Duration { return m.judge.Deadline(m.least) }

func (m *monitor) beginTerm() {
	m.least, m.plain = max(m.least, m.limits.Deadline), max(m.plain, m.limits.Deadline)
	m.began, m.complained, m.fallen, m.shunned, m.changed, m.dates = m.awake, false, false, 0, 0, blocktime.Monitor{}
	h := m.hearing()
	if !m.quorumVotes(func(p *peer) bool { return !h.Deaf(&p.Contact) }) { // No leader could have saved the term that ends.
		m.judge.Skip()
	}
	m.judge.Begin(m.awake, m.least, m.core.Leader() != 0)
}

// quorumVotes reports whether a quorum has said that it votes, of the peers that still answer. Those that do not vote can still end a term.
func (m *monitor) quorumVotes(answers func(*peer) bool) bool {
	voters := 0
	if m.core.Voting() {
		voters++
	}
	for _, id := range m.core.Others() {
		if p := m.peers.of(id); p.voting && answers(p) {
			voters++
		}
	}
	return voters >= m.roster().Quorum()
}

// review complains if there is a reason to.
func (m *monitor) review() {
	if m.chain.busy() {
		m.judge.Worked(m.awake, m.awake-m.reviewed)
	}
	m.reviewed, m.owed = m.awake, m.lanes.Owed()
	// The leader's four hops are two round trips. Where even a quorum takes longer than the plan assumes, so may it.
	// But once it is written off, the others must not wait for this controller's slow answers.
	m.plain = m.plainDeadline()
	if m.least = m.plain; !m.leaderWrittenOff() {
		m.least = max(m.least, 2*m.peers.freshness.Slowest(m.awake, m.roster().Quorum(), m.limits.Promise/2))
	}
	m.judge.Relax(m.awake, m.least, m.owed, m.limits.Promise)
	m.status.Complaint, m.status.Unable = m.complaint(), m.unablePeers()
	if m.abstain(); m.status.Complaint != "" {
		if passes := m.passes(); !m.complained || m.repeat || passes > m.passed {
			m.complained, m.passed = true, passes
			m.core.Complain(passes)
		}
	}
	m.repeat = false
	h := m.hearing()
	if at, ok := h.NextFall(); ok {
		m.wakeWhen(at)
	}
	m.wakeAt(m.now.Add(m.limits.Heartbeat / 4))
}

// abstain puts off the votes for a fallen leader's last blocks, for the round trip that the complaints may take. A vote that
// crossed them could certify a block at some controllers only, and the next term starts sooner from a place that all know.
func (m *monitor) abstain() {
	if !m.fallen {
		m.fallenAt = m.awake
	}
	m.fallen = m.status.Complaint == pace.Fallen
	until := m.fallenAt + m.limits.RoundTrip
	waits := m.fallen && m.awake < until
	_, certified := m.core.Target()
	if m.core.Abstain(waits || certified.Height < m.shunned); waits {
		m.wakeWhen(until)
	}
}

// givesUpChange is asked as a term ends. It reports whether a change of the plan has failed under more leaders than may lie.
// Needed voters then take it for overdue, and it would stop all writes until it is. Its reader can hand it in afresh.
func (m *monitor) givesUpChange() bool {
	if _, certified := m.core.Target(); certified.Height >= m.changed {
		return false
	}
	m.failures++
	return m.failures > m.roster().F()
}

func (m *monitor) complaint() pace.ComplaintReason {
	leader := m.core.Leader()
	switch {
	case m.standsAside() || leader == 0 && (!m.core.Voting() || !m.assembled()):
		m.excused = m.awake
		m.judge.Worked(m.awake, m.awake)
		return ""
	case leader == 0:
		return leaderless
	}
	if reason := m.skips(leader); reason != "" {
		m.judge.Skip()
		return reason
	}
	// The others judge the leader. It joins them if it agrees, and only its complaint is missing.
	if leader == m.self.ID && m.core.Complainers() < m.roster().Quorum()-1 {
		return ""
	}
	switch {
	case m.core.Voided():
		return pace.Voided
	case m.dates.Wrong(m.limits.Promise):
		return pace.Mistimed
	}
	owed, h := max(m.owed, m.excused+m.limits.Heartbeat), m.hearing()
	if leader != m.self.ID && owed <= m.awake && h.FellTogether(&m.peers.of(leader).Contact) {
		return pace.Fallen
	}
	if leader != m.self.ID { // One that has also fallen silent is late sooner, and so is one that sends no cut with a batch in it.
		at := max(owed, m.peers.of(leader).Spoke) + h.Patience
		if ignored := m.lanes.Ignored(); ignored != lanes.Never {
			at = min(at, max(owed, ignored)+max(h.Patience, m.judge.Deadline(m.least-m.limits.RoundTrip)))
		}
		owed = min(owed, at-m.deadline())
	}
	if at := owed + m.deadline(); at > m.awake {
		m.wakeWhen(at)
	}
	return m.judge.Complaint(m.awake, m.least, owed)
}

// standsAside reports whether the controller judges no leader. One that has lost its memory only resigns. If it is needed to end a term then
// too few are left to begin the next, and their handovers, term after term, would void every recovery order that rests on them.
func (m *monitor) standsAside() bool {
	return !m.member() || m.restart.probing() || m.restart.lost != "" && m.core.Leader() != m.self.ID
}

// skips returns why there is no point in waiting for the leader, if there is none.
func (m *monitor) skips(leader ident.Member) pace.ComplaintReason {
	if leader == m.self.ID && m.core.Barred() || leader != m.self.ID && m.core.Resigned() {
		return pace.Resigned
	}
	if leader == m.self.ID || !m.judge.Heeds() {
		return ""
	}
	switch p, h := m.peers.of(leader), m.hearing(); {
	case m.peers.lied(p) || m.lanes.Lied():
		return pace.Lied
	case p.Gone:
		return pace.Gone
	case h.Deaf(&p.Contact) && m.began-p.Replied > m.limits.Heartbeat+m.limits.RoundTrip:
		return pace.Silent
	}
	return ""
}

// assembled reports whether to open an epoch's first term. Controllers that have just started give
// the others a moment to, so that the first leader is not passed over for being the last up.
func (m *monitor) assembled() bool {
	return m.awake > m.limits.Promise/2 || !slices.ContainsFunc(m.core.Others(), func(id ident.Member) bool { return !m.peers.of(id).voting })
}
