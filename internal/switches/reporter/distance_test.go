package reporter_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/switches/reporter"
)

func TestASwitchWithNoHomeNearbyMeasuresTheOthersAgainForAWhile(t *testing.T) {
	for distance, asks := range map[time.Duration]bool{10 * time.Millisecond: true, 2 * time.Millisecond: false} {
		w := started(t, 1, 1)
		n := w.nodes[0]
		nearest, other := nearestOf(n), n.conn(n.homes[1].ID)
		n.do(func(m *reporter.Machine) { m.Measured(nearest.home, distance) })
		other.messages = 0
		if w.run(3 * time.Minute); other.messages > 5 || (other.messages >= 3) != asks {
			t.Errorf("with a home %v away, it sent another %d messages", distance, other.messages)
		}
		other.messages = 0
		if w.run(3 * time.Minute); other.messages != 0 {
			t.Errorf("it goes on, with %d more", other.messages)
		}
	}
}

func TestAQuietSwitchDoesNotAvoidItsNearestHomeForAnOldWordOfSilence(t *testing.T) {
	w := started(t, 1, 1)
	n := w.nodes[0]
	nearest := nearestOf(n)
	w.lies[nearest.home] = silence
	for _, c := range w.conns {
		if c != nearest {
			c.saySilent(nearest.home)
		}
	}
	w.timeTo(n.setFlow(1, "west"))
	delete(w.lies, nearest.home)
	for _, step := range []struct {
		quiet time.Duration
		sends int
	}{{time.Second, 1}, {5 * time.Second, 2}} {
		w.run(step.quiet)
		n.sent = 0
		if w.timeTo(n.setFlow(2, step.quiet.String())); n.sent != step.sends {
			t.Errorf("after %v the report went to %d homes", step.quiet, n.sent)
		}
	}
}
