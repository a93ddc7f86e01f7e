package fleet

import (
	"context"
	"time"

	"github.com/cairn-sdn/cairn/lab/drill/child"
	"github.com/cairn-sdn/cairn/lab/drill/clock"
)

const (
	// dialPatience is how long the fleet waits for one more connection, as a home may be down.
	dialPatience = 2 * time.Second
	// tooLate is how near time 0 may be for the fleet still to get ready.
	tooLate = 5 * time.Second
)

// getReady lets the load's aftermath pass, so that the schedule meets a network that has been up for a
// while: the switches reach their other homes, and this process clears its garbage.
func (f *Fleet) getReady(ctx context.Context) {
	hurried := func() bool {
		zero := f.zero.Load()
		return zero != nil && time.Until(*zero) < tooLate
	}
	all, most, since := len(f.devices)*(f.sites.Lineage().Roster().F()+1), 0, time.Now()
	clock.Poll(ctx, surveyEvery, func() bool {
		connected := 0
		for _, d := range f.devices {
			connected += d.status().Connected
		}
		if connected > most {
			most, since = connected, time.Now()
		}
		return most >= all || time.Since(since) > dialPatience || hurried()
	})
	if !hurried() {
		child.WarmHeap()
	}
}
