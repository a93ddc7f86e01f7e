package liar

import (
	"time"

	"github.com/cairn-sdn/cairn/lab/workload"
)

const (
	// A rush has about ten times as many cuts as an honest leader's, up to rushAhead past the last commit.
	rushEvery, gentleRushEvery = 500 * time.Microsecond, 2 * time.Millisecond
	rushAhead                  = 400
)

// rush, as leader, names every batch in time, but buries its cuts among empty ones. Each would cost every
// controller a block, two votes and a sync.
type rush struct {
	ghostwriter
	next time.Time
}

func (a *rush) speak(s *scene) {
	for _, cut := range a.take(s) {
		s.sendTo(s.others(), a.write(s, cut.Wire.Time, cut.Wire.Batches))
	}
	every := rushEvery
	if s.Gentle {
		every = gentleRushEvery
	}
	if !a.writing(s) {
		a.next = time.Time{}
		return
	}
	// A liar that is woken late makes up for it. On a busy machine it would otherwise keep to an honest pace.
	owed := 1
	if !a.next.IsZero() {
		owed += int(s.now.Sub(a.next) / every)
	}
	for due := s.every(every, &a.next); due && owed > 0 && a.ahead(s) < rushAhead; owed-- {
		s.sendTo(s.others(), a.write(s, s.now.UnixMicro(), nil))
		s.acted(workload.Rush, "cut")
	}
}
