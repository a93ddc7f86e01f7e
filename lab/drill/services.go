package drill

import (
	"context"
	"time"

	"github.com/cairn-sdn/cairn/lab/drill/clock"
)

const (
	// servicesPatience is how long the load waits for one more service, as some may have no route.
	servicesPatience = 5 * time.Second
	// The rules are taken to be final once none has changed for so long. After a storm that outlasts an unsteady link's first hold.
	loadQuiet, stormQuiet = 3 * time.Second, 15 * time.Second
	// Rules that go on changing are waited for this long, and a little more for each service.
	rulesPatience, rulesPatienceEach = time.Minute, 500 * time.Microsecond
)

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
	r.say("their rules and backups were all in after %.1f s", r.crew.awaitRules(r.ctx, loadQuiet, r.services).Sub(began).Seconds())
	return context.Cause(r.ctx)
}

// awaitCalm gives the services time to return to their routes after the storm. The record shows whether they did.
func (c *crew) awaitCalm(ctx context.Context, quiet time.Duration) {
	if p := c.total(); p.Installs > 0 {
		c.awaitRules(ctx, quiet, p.Carried)
	}
}

// awaitRules waits until no rule has changed for a time, and returns when one last did.
func (c *crew) awaitRules(ctx context.Context, quiet time.Duration, services int) time.Time {
	installs, began := c.total().Installs, time.Now()
	changed := began
	clock.Poll(ctx, 20*time.Millisecond, func() bool {
		if now := c.total().Installs; now != installs {
			installs, changed = now, time.Now()
		}
		return time.Since(changed) > quiet || time.Since(began) > rulesPatience+time.Duration(services)*rulesPatienceEach
	})
	return changed
}
