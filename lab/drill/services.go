package drill

import (
	"context"
	"time"

	"github.com/cairn-sdn/cairn/lab/drill/clock"
)

// servicesPatience is how long the load waits for one more service, as some may have no route.
const servicesPatience = 5 * time.Second

// awaitServices waits until every service that can have a path has one.
func (r *rig) awaitServices() error {
	if r.services == 0 {
		return nil
	}
	carried, began, since := 0, time.Now(), time.Now()
	clock.Poll(r.ctx, 20*time.Millisecond, func() bool {
		if now := r.crew.total().Carried; now > carried {
			carried, since = now, time.Now()
		}
		return carried >= r.services || time.Since(since) > servicesPatience
	})
	r.say("%d of %d services have a path, %.1f s after the network was certified", carried, r.services, since.Sub(began).Seconds())
	return context.Cause(r.ctx)
}
