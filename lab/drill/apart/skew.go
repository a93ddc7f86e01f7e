package apart

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"
)

const (
	// MostSkew is how far apart the clocks may be. Each machine plays the schedule by its own, and a burst
	// lasts 5 ms, so more would pull the bursts apart and flatter the result.
	MostSkew = 3 * time.Millisecond
	// clockSamples is how often each clock is read. The quickest reading is the one least held up in a queue.
	clockSamples = 16
)

// reading is another machine's time, and ours before and after we asked for it.
type reading struct{ asked, theirs, answered time.Time }

// offset is how far the other clock is ahead, if the way there is as long as the way back.
func offset(readings []reading) time.Duration {
	trip := func(r reading) time.Duration { return r.answered.Sub(r.asked) }
	best := slices.MinFunc(readings, func(a, b reading) int { return int(trip(a) - trip(b)) })
	return best.theirs.Sub(best.asked.Add(trip(best) / 2))
}

// skew measures the distance between the slowest clock and the fastest.
func (m *Machine) skew(ctx context.Context) (time.Duration, error) {
	var behind, ahead time.Duration
	for _, host := range m.hosts() {
		readings := make([]reading, clockSamples)
		for i := range readings {
			var nanoseconds int64
			asked := time.Now()
			err := m.get(ctx, host, clockPath, func(body io.Reader) error {
				_, err := fmt.Fscan(body, &nanoseconds)
				return err
			})
			if err != nil {
				return 0, fmt.Errorf("reading the clock of %s: %w", host, err)
			}
			readings[i] = reading{asked, time.Unix(0, nanoseconds), time.Now()}
		}
		by := offset(readings)
		behind, ahead = min(behind, by), max(ahead, by)
	}
	return ahead - behind, nil
}

func refuseSkew(skew time.Duration) error {
	if skew > MostSkew {
		return fmt.Errorf("the machines' clocks are %s apart, and at most %s leaves the figures true; run a time service on them", skew.Round(10*time.Microsecond), MostSkew)
	}
	return nil
}
