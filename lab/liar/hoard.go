package liar

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/lab/workload"
)

// hoard, as leader, sits on the reports that it is sent, and then proposes them all at once. In between
// it lets a few through, so as not to look idle. It keeps within the deadline until a true burst has made it
// busy. From then on it takes the three deadlines of a busy leader, and each hoard passes for the next burst.
type hoard struct {
	held          []replica.Event
	dump, trickle time.Time
	// committed counts the reports since the last dump.
	committed int
	bold      bool
}

func (a *hoard) hear(s *scene, event replica.Event) replica.Event {
	if s.leading() && bringsReports(event) {
		s.acted(workload.Hoard, "report")
		a.held = append(a.held, event)
		return nil
	}
	return event
}

func (a *hoard) speak(s *scene) {
	deadline := s.out.Status.Deadline
	for _, c := range s.out.Commits {
		a.committed += len(c.Switches)
	}
	_, rate := s.view.Plan().Promise()
	a.bold = s.leading() && (a.bold || float64(a.committed) > 3*float64(rate)*deadline.Seconds())
	period := deadline * 6 / 10
	if a.bold {
		period = deadline * 29 / 10
	}
	switch {
	case s.every(period, &a.dump) || !s.leading():
		a.committed = 0
		a.release(s, len(a.held))
	case s.every(deadline/5, &a.trickle):
		a.release(s, min(len(a.held), 1))
	}
}

func (a *hoard) release(s *scene, n int) {
	if n > 0 {
		s.belated, a.held = append(s.belated, a.held[:n]...), a.held[n:]
		s.wakeBy(s.now)
	}
}
