package pace

import "time"

// Contact is when a peer last gave a sign of life, by a Clock.
type Contact struct {
	// Spoke is for any message, and Replied for the answer to a ping.
	Spoke, Replied time.Duration
	// Gone is set from when it closes its connection until it is heard again.
	Gone bool
}

// Hearing judges the peers' silences at one moment.
type Hearing struct {
	Now    time.Duration
	Peers  []*Contact
	Quorum int
	// Deadline is T. Patience is the same for a peer that says nothing at all, and Gap for peers that stop together.
	Deadline, Patience, Gap, Heartbeat time.Duration
	// Owed is since when the leader has owed a confirmed cut.
	Owed time.Duration
}

// Quiet returns for how long a peer has said nothing.
func (h *Hearing) Quiet(p *Contact) time.Duration { return h.Now - p.Spoke }

// Missed reports whether a peer has been quiet for longer than any that runs, which takes less proof than to depose it.
func (h *Hearing) Missed(p *Contact) bool { return p.Gone || h.Quiet(p) >= h.Gap/3 }

// FellTogether reports whether a peer stopped half the gap ago, and another at about that time, while a quorum talks on.
// One host stalls now and then, and gets all of the patience. Two seldom do so at once, unless their site has failed.
// The other need only be missed, since its last word may have had farther to come.
func (h *Hearing) FellTogether(p *Contact) bool {
	if h.Quiet(p) < h.Gap/2 {
		return false
	}
	talking, partnered := 1, false
	for _, q := range h.Peers {
		if !q.Gone && h.Quiet(q) < h.Gap/2 {
			talking++
		}
		partnered = partnered || q != p && h.Missed(q) && (q.Spoke-p.Spoke).Abs() <= h.Heartbeat
	}
	return partnered && talking >= h.Quorum
}

// NextFall returns the next time at which FellTogether may turn true, if there is one.
func (h *Hearing) NextFall() (next time.Duration, ok bool) {
	for _, p := range h.Peers {
		if at := p.Spoke + h.Gap/2; at > h.Now && (!ok || at < next) {
			next, ok = at, true
		}
	}
	return next, ok
}

// Silent reports whether standbys should take up a peer's reports. While the leader is overdue half the
// usual wait is enough, so that those are in the lanes by the time that another has taken over.
func (h *Hearing) Silent(p *Contact) bool {
	return p.Gone || h.Quiet(p) > h.Patience || min(h.Quiet(p), h.Now-h.Owed) > h.Patience/2 || h.FellTogether(p)
}

// Deaf reports whether a peer has stopped answering, though it may still be heard. Its disk may hang.
func (h *Hearing) Deaf(p *Contact) bool { return h.Now-p.Replied > h.Heartbeat+h.Deadline*2/3 }
