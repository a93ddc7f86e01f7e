package pace

import "time"

// hiccups remembers the longest recent delay that was no fault: a leader that fell silent and came back,
// or this controller's own loop being late. It tells a busy host, where that is common, from a quiet one.
type hiccups struct{ longest, at time.Duration }

// recalled lets the longest fade to nothing within memory.
func (h *hiccups) recalled(now, memory time.Duration) time.Duration {
	return time.Duration(float64(h.longest) * max(1-float64(now-h.at)/float64(memory), 0))
}

// Hiccup notes such a delay. One longer than half the promise is a fault, and says nothing of the host.
func (j *Judge) Hiccup(now, delay time.Duration) {
	if delay < j.timing.Promise/2 && delay > j.hiccups.recalled(now, j.timing.quiet()) {
		j.hiccups = hiccups{delay, now}
	}
}

// Hush returns how long a leader with work in hand may say nothing at all, busy or not. Being busy
// delays its blocks, but not its votes and answers. A leader that fakes hiccups gains only the other deadlines.
func (j *Judge) Hush(now time.Duration) time.Duration {
	if now < 3*j.timing.Promise {
		return j.timing.Promise // The controller has just started, and knows nothing of the host yet.
	}
	return max(j.leastHush(), 5*j.hiccups.recalled(now, j.timing.quiet())/2)
}

// leastHush is that time on a quiet host. It is enough for anyone once f+1 others complain: with two
// controllers stopped, the term ends only when the most patient of the rest does.
func (j *Judge) leastHush() time.Duration { return j.Deadline() * 6 / 10 }
