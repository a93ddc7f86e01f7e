package replica

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/pace"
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
	if quiet := r.awake - p.Spoke; quiet < r.longestStall() && p.voting && !p.Gone {
		r.peers.stalls.Add(p.id, quiet-r.breath())
	}
	p.heard, p.Spoke, p.Gone = r.now, r.awake, false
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

// hearing returns the judge of the peers' silences, as of now. Slow answers stretch the deadline, as after a slow sync, but they leave no
// gaps between messages. So they count for peers that stop together only in a surge, when hosts stall without warning.
func (r *Replica) hearing() pace.Hearing {
	w, l := &r.monitor, &r.limits
	if w.contacts == nil {
		for _, id := range r.core.Others() {
			w.contacts = append(w.contacts, &r.peer(id).Contact)
		}
	}
	h := pace.Hearing{
		Now: r.awake, Peers: w.contacts, Quorum: r.roster().Quorum(), Heartbeat: l.Heartbeat, Owed: w.owed,
		Deadline: r.deadline(), Patience: w.judge.Deadline(w.least - l.Flight), Gap: w.judge.Deadline(w.plain - l.Flight),
	}
	if r.status.Surge {
		h.Gap = h.Patience
	}
	return h
}

// leaderWrittenOff reports whether f+1 others complain and cannot do without this controller: f peers, the leader
// among them, have said nothing for half the least patience.
func (r *Replica) leaderWrittenOff() bool {
	if r.core.Complainers() <= r.roster().F() {
		return false
	}
	quiet := r.peersThat(func(p *peer) bool { return r.awake-p.Spoke >= (r.monitor.plain-r.limits.Flight)/2 })
	return len(quiet) >= r.roster().F() && slices.Contains(quiet, r.core.Leader())
}
