package intake

import "time"

// surge tells a burst by what reaches this home. The leader's blocks show one only once it has got through
// the first of it, and a leader that is slower than its voters would be deposed before that. Its successor
// would then inherit the burst, and fare no better. No leader can fake a surge, as it comes from switches.
type surge struct {
	// excess is how many reports have come beyond a home's most in a steady storm, as of at.
	excess float64
	at     time.Duration
	until  time.Duration
}

// arrived counts a report that the home has taken on, or is sending to a new leader.
func (p *Pool) arrived(now time.Duration) {
	// A slow leader makes every switch try three homes, and some homes have more switches than others.
	const homesShare = 5
	s, deadline := &p.load.surge, p.load.deadline
	steady := float64(p.load.rate) * homesShare / float64(p.view.Plan().Roster().N())
	s.excess, s.at = max(s.excess-steady*(now-s.at).Seconds(), 0)+1, now
	if limit := steady * deadline.Seconds() / 3; s.excess > limit {
		s.excess, s.until = limit, now+2*deadline
	}
}
