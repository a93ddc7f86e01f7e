package liar

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/lab/workload"
)

// hoard, as leader, sits on the batches that fall due, and then names them all at once. Its empty cuts go out
// in time. It keeps within the deadline until there is a true burst. From then on it takes three deadlines,
// in the hope that each hoard passes for the next burst.
type hoard struct {
	held []replica.Event
	dump time.Time
	// committed counts the reports since the last dump.
	committed int
	bold      bool
}

func (a *hoard) hear(s *scene, event replica.Event) replica.Event {
	if s.leading() && bringsAcks(event) {
		s.acted(workload.Hoard, "ack")
		a.held = append(a.held, event)
		return nil
	}
	if s.leading() {
		return unsealed(event)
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
	period := deadline / 3
	if a.bold {
		period = deadline * 29 / 10
	}
	if (s.every(period, &a.dump) || !s.leading()) && len(a.held) > 0 {
		s.belated, a.held, a.committed = append(s.belated, a.held...), nil, 0
		s.wakeBy(s.now)
	}
}
