package drill

import (
	"context"
	"time"

	"github.com/cairn-sdn/cairn/lab/drill/clock"
	"github.com/cairn-sdn/cairn/lab/drill/fleet"
	"github.com/cairn-sdn/cairn/lab/drill/runfolder"
)

const (
	// servicesPatience is how long the load waits for one more service, as some may have no route.
	servicesPatience = 5 * time.Second
	// The load is over once no rule has been added for so long.
	loadQuiet = 3 * time.Second
	// Rules that go on changing are waited for this long, and a little more for each service.
	rulesPatience, rulesPatienceEach = time.Minute, 500 * time.Microsecond
)

// calm is a time with no change of rules. Unused backups are removed for most of a minute, which counts only if it is to be tidy.
type calm struct {
	quiet time.Duration
	tidy  bool
}

// afterStorm outlasts an unsteady link's first hold, and lets the judge see what the last removals do.
var afterStorm = calm{15 * time.Second, true}

// afterSoldStorm outlasts an overbooking, in which no rule need change. The judge can then tell whether it was ended.
var afterSoldStorm = calm{40 * time.Second, true}

// calmAfter returns the calm that ends a drill.
func calmAfter(f *runfolder.Folder) calm {
	if f.Sold {
		return afterSoldStorm
	}
	return afterStorm
}

func (c calm) changes(p fleet.Progress) int64 {
	if c.tidy {
		return p.Installs
	}
	return p.Additions
}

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
	r.say("their rules and backups were all in after %.1f s", r.crew.awaitRules(r.ctx, calm{quiet: loadQuiet}, r.services).Sub(began).Seconds())
	return context.Cause(r.ctx)
}

// awaitCalm gives the services time to return to their routes after the storm. The record shows whether they did.
func (c *crew) awaitCalm(ctx context.Context, until calm) {
	if p := c.total(); p.Installs > 0 {
		c.awaitRules(ctx, until, p.Carried)
	}
}

// awaitRules waits for a calm, and returns when it began.
func (c *crew) awaitRules(ctx context.Context, until calm, services int) time.Time {
	installs, began := until.changes(c.total()), time.Now()
	changed := began
	clock.Poll(ctx, 20*time.Millisecond, func() bool {
		if now := until.changes(c.total()); now != installs {
			installs, changed = now, time.Now()
		}
		return time.Since(changed) > until.quiet || time.Since(began) > rulesPatience+time.Duration(services)*rulesPatienceEach
	})
	return changed
}
