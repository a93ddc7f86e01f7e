package replica

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/blocktime"
	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/replica/pace"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// leaderless is the reason to end an epoch's term 0.
const leaderless pace.ComplaintReason = "the epoch has no leader yet"

// monitor is a controller's eye on the leader.
type monitor struct {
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

func (r *Replica) deadline() time.Duration { return r.monitor.judge.Deadline(r.monitor.least) }

func (r *Replica) monitorTerm() {
	w := &r.monitor
	w.least, w.plain = max(w.least, r.limits.Deadline), max(w.plain, r.limits.Deadline)
	w.began, w.complained, w.fallen, w.shunned, w.changed, w.dates = r.awake, false, false, 0, 0, blocktime.Monitor{}
	if !r.quorumVotes() { // No leader could have saved the term that ends.
		w.judge.Skip()
	}
	w.judge.Begin(r.awake, w.least, r.core.Leader() != 0)
}

// quorumVotes reports whether a quorum has lately said that it votes. Those that do not vote can still end a term.
func (r *Replica) quorumVotes() bool {
	voters, h := 0, r.hearing()
	if r.core.Voting() {
		voters++
	}
	for _, id := range r.core.Others() {
		if p := r.peer(id); p.voting && !h.Deaf(&p.Contact) {
			voters++
		}
	}
	return voters >= r.roster().Quorum()
}

// review complains if there is a reason to.
func (r *Replica) review() {
	r.followTerm()
	w := &r.monitor
	if r.chain.busy() {
		w.judge.Worked(r.awake, r.awake-w.reviewed)
	}
	w.reviewed, w.owed = r.awake, r.lanes.Owed()
	// The leader's four hops are two round trips. Where even a quorum takes longer than the plan assumes, so may it.
	// But once it is written off, the others must not wait for this controller's slow answers.
	w.plain = r.plainDeadline()
	if w.least = w.plain; !r.leaderWrittenOff() {
		w.least = max(w.least, 2*r.peers.freshness.Slowest(r.awake, r.roster().Quorum(), r.limits.Promise/2))
	}
	w.judge.Relax(r.awake, w.least, w.owed, r.limits.Promise)
	r.status.Complaint, r.status.Unable = r.complaint(), r.unablePeers()
	if r.abstain(); r.status.Complaint != "" {
		if passes := r.passes(); !w.complained || w.repeat || passes > w.passed {
			w.complained, w.passed = true, passes
			r.core.Complain(passes)
		}
	}
	w.repeat = false
	h := r.hearing()
	if at, ok := h.NextFall(); ok {
		r.wakeWhen(at)
	}
	r.wakeAt(r.now.Add(r.limits.Heartbeat / 4))
}

// abstain puts off the votes for a fallen leader's last blocks, for the round trip that the complaints may take. A vote that
// crossed them could certify a block at some controllers only, and the next term starts sooner from a place that all know.
func (r *Replica) abstain() {
	w := &r.monitor
	if !w.fallen {
		w.fallenAt = r.awake
	}
	w.fallen = r.status.Complaint == pace.Fallen
	until := w.fallenAt + r.limits.RoundTrip
	waits := w.fallen && r.awake < until
	_, certified := r.core.Target()
	if r.core.Abstain(waits || certified.Height < w.shunned); waits {
		r.wakeWhen(until)
	}
}

// shunIfOverdue casts no more votes in a block's term, unless others certify it, if it has a change of the plan whose time has run out.
func (r *Replica) shunIfOverdue(h *cert.Header, due int64) {
	if due == 0 || h.Term != r.core.Term() {
		return
	}
	r.followTerm()
	w := &r.monitor
	if w.changed = max(w.changed, h.Height); r.chain.ages.Overdue(r.now, r.timeOfDay(), due) {
		w.shunned = w.changed
		r.core.Abstain(true)
	}
}

// givesUpChange is asked as a term ends. It reports whether a change of the plan has failed under more leaders than may lie.
// Needed voters then take it for overdue, and it would stop all writes until it is. Its reader can hand it in afresh.
func (r *Replica) givesUpChange() bool {
	w := &r.monitor
	if _, certified := r.core.Target(); certified.Height >= w.changed {
		return false
	}
	w.failures++
	return w.failures > r.roster().F()
}

func (r *Replica) complaint() pace.ComplaintReason {
	w, leader := &r.monitor, r.core.Leader()
	switch {
	case r.standsAside() || leader == 0 && (!r.core.Voting() || !r.assembled()):
		w.excused = r.awake
		w.judge.Worked(r.awake, r.awake)
		return ""
	case leader == 0:
		return leaderless
	}
	if reason := r.skips(leader); reason != "" {
		w.judge.Skip()
		return reason
	}
	// The others judge the leader. It joins them if it agrees, and only its complaint is missing.
	if leader == r.self.ID && r.core.Complainers() < r.roster().Quorum()-1 {
		return ""
	}
	switch {
	case r.core.Voided():
		return pace.Voided
	case w.dates.Wrong(r.limits.Promise):
		return pace.Mistimed
	}
	owed, h := max(w.owed, w.excused+r.limits.Heartbeat), r.hearing()
	if leader != r.self.ID && owed <= r.awake && h.FellTogether(&r.peer(leader).Contact) {
		return pace.Fallen
	}
	if leader != r.self.ID { // One that has also fallen silent is late sooner, and so is one that sends no cut with a batch in it.
		at := max(owed, r.peer(leader).Spoke) + h.Patience
		if ignored := r.lanes.Ignored(); ignored != lanes.Never {
			at = min(at, max(owed, ignored)+max(h.Patience, w.judge.Deadline(w.least-r.limits.RoundTrip)))
		}
		owed = min(owed, at-r.deadline())
	}
	if at := owed + r.deadline(); at > r.awake {
		r.wakeWhen(at)
	}
	return w.judge.Complaint(r.awake, w.least, owed)
}

// standsAside reports whether the controller judges no leader. One that has lost its memory only resigns. If it is needed to end a term then
// too few are left to begin the next, and their handovers, term after term, would void every recovery order that rests on them.
func (r *Replica) standsAside() bool {
	return !r.member() || r.restart.probing() || r.restart.lost != "" && r.core.Leader() != r.self.ID
}

// skips returns why there is no point in waiting for the leader, if there is none.
func (r *Replica) skips(leader ident.Member) pace.ComplaintReason {
	if leader == r.self.ID && r.core.Barred() || leader != r.self.ID && r.core.Resigned() {
		return pace.Resigned
	}
	if leader == r.self.ID || !r.monitor.judge.Heeds() {
		return ""
	}
	switch p, h := r.peer(leader), r.hearing(); {
	case r.lied(p) || r.lanes.Lied():
		return pace.Lied
	case p.Gone:
		return pace.Gone
	case h.Deaf(&p.Contact) && r.monitor.began-p.Replied > r.limits.Heartbeat+r.limits.RoundTrip:
		return pace.Silent
	}
	return ""
}

func (r *Replica) lied(p *peer) bool {
	return r.convicted(p.id) || r.banned(p) || r.awake < p.exposedUntil
}

// assembled reports whether to open an epoch's first term. Controllers that have just started give
// the others a moment to, so that the first leader is not passed over for being the last up.
func (r *Replica) assembled() bool {
	return r.awake > r.limits.Promise/2 || !slices.ContainsFunc(r.core.Others(), func(id ident.Member) bool { return !r.peer(id).voting })
}
