package replica

import (
	"slices"
	"time"
)

// showLife has the controller say something to everyone several times in a heartbeat. Under load it does so anyway.
func (r *Replica) showLife() {
	others, every := len(r.core.Others()), r.breath()
	if slices.ContainsFunc(r.out.Send, func(e Envelope) bool { return len(e.To) == others && !e.Bulk }) {
		r.peers.spoke = r.awake
	} else if r.awake-r.peers.spoke >= every {
		r.peers.spoke = r.awake
		r.announceStored()
	}
	r.wakeWhen(r.peers.spoke + every)
}

// breath is the longest that a running controller says nothing.
func (r *Replica) breath() time.Duration { return r.limits.Pulse * 3 / 10 }

// longestStall leaves time to replace a leader within the promise. A longer silence is a fault.
func (r *Replica) longestStall() time.Duration { return r.limits.Promise * 2 / 5 }

// hear notes a peer's message.
func (r *Replica) hear(p *peer) {
	if quiet := r.quiet(p); quiet < r.longestStall() && p.voting && !p.gone {
		r.peers.stalls.Add(p.id, quiet-r.breath())
	}
	p.heard, p.heardAwake, p.gone = r.now, r.awake, false
}

// plainDeadline is T, with room for a stall of the leader's host that is three times what is common just now.
// A new leader has none at first, so that no report waits out the room of two liars.
func (r *Replica) plainDeadline() time.Duration {
	l := &r.limits
	room := min(3*r.peers.stalls.Common(r.awake, l.Promise, r.roster().F()), r.longestStall())
	if r.awake-r.monitor.began < r.longestStall()+l.Flight {
		return l.Deadline
	}
	return max(l.Deadline, l.Flight+room/r.monitor.judge.Deadline(1)) // The judge's doubling must not take it past its limit.
}

func (r *Replica) quiet(p *peer) time.Duration { return r.awake - p.heardAwake }

// patience is the deadline for a peer that says nothing at all.
func (r *Replica) patience() time.Duration {
	return r.monitor.judge.Deadline(r.monitor.least - r.limits.Flight)
}

// gap is the patience for peers that stop together. Slow answers stretch the deadline, as after a slow sync, but they leave no
// gaps between messages. So they count here only in a surge, when hosts stall without warning.
func (r *Replica) gap() time.Duration {
	if r.status.Surge {
		return r.patience()
	}
	return r.monitor.judge.Deadline(r.monitor.plain - r.limits.Flight)
}

// missed reports whether a peer has been quiet for longer than any that runs, which takes less proof than to depose it.
func (r *Replica) missed(p *peer) bool { return p.gone || r.quiet(p) >= r.gap()/3 }

// fellTogether reports whether a peer stopped half the gap ago, and another at about that time, while a quorum talks on.
// One host stalls now and then, and gets all of the patience. Two seldom do so at once, unless their site has failed.
// The other need only be missed, since its last word may have had farther to come.
func (r *Replica) fellTogether(p *peer) bool {
	wait := r.gap() / 2
	if r.quiet(p) < wait {
		return false
	}
	stopped, partnered := 0, false
	for _, id := range r.core.Others() {
		q := r.peer(id)
		if q.gone || r.quiet(q) >= wait {
			stopped++
		}
		partnered = partnered || q != p && r.missed(q) && (q.heardAwake-p.heardAwake).Abs() <= r.limits.Heartbeat
	}
	return partnered && r.roster().N()-stopped >= r.roster().Quorum()
}

// awaitSilences has the replica woken when fellTogether may turn true.
func (r *Replica) awaitSilences() {
	for _, id := range r.core.Others() {
		if at := r.peer(id).heardAwake + r.gap()/2; at > r.awake {
			r.wakeWhen(at)
		}
	}
}

// silent reports whether standbys should take up a peer's reports. While the leader is overdue half the
// usual wait is enough, so that those are in the lanes by the time that another has taken over.
func (r *Replica) silent(p *peer) bool {
	quiet, deadline := r.quiet(p), r.patience()
	return p.gone || quiet > deadline || min(quiet, r.awake-r.monitor.owed) > deadline/2 || r.fellTogether(p)
}

// deaf reports whether a peer has stopped answering, though it may still be heard. Its disk may hang.
func (r *Replica) deaf(p *peer) bool {
	return r.awake-p.answered > r.limits.Heartbeat+r.deadline()*2/3
}

// leaderWrittenOff reports whether f+1 others complain and cannot do without this controller: f peers, the leader
// among them, have said nothing for half the least patience.
func (r *Replica) leaderWrittenOff() bool {
	if r.core.Complainers() <= r.roster().F() {
		return false
	}
	quiet := r.peersThat(func(p *peer) bool { return r.quiet(p) >= (r.monitor.plain-r.limits.Flight)/2 })
	return len(quiet) >= r.roster().F() && slices.Contains(quiet, r.core.Leader())
}
