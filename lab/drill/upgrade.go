package drill

import (
	"context"
	"fmt"
	"time"

	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/lab/drill/clock"
)

// upgrade rolls the controllers forward from the last release, back, and forward again, and finalizes.
func (r *rig) upgrade(ctx context.Context) error {
	for _, pass := range []struct{ to, program string }{{"this release", ""}, {"the last release", r.UpgradeFrom}, {"this release", ""}} {
		if err := r.controllers.Roll(ctx, pass.program, r.Patience); err != nil {
			return fmt.Errorf("upgrade: on the way to %s: %w", pass.to, err)
		}
		r.say("every controller runs %s", pass.to)
	}
	if err := r.controllers.Finalize(ctx, r.Patience); err != nil {
		return fmt.Errorf("upgrade: %w", err)
	}
	return nil
}

// upgradeSwitches moves them to this release, one process at a time, once they have played the schedule and the upgrade is finalized.
func (r *rig) upgradeSwitches() error {
	for number := range r.folder.Shares {
		if err := r.crew.takeOver(number, r.zero); err != nil {
			return fmt.Errorf("upgrade: %w", err)
		}
		if err := r.crew.await(r.ctx, history.Stage_STAGE_SETTLED, r.Patience); err != nil {
			return fmt.Errorf("upgrade: %w", err)
		}
	}
	r.say("every switch runs this release")
	return nil
}

// upgrading returns what upgrades the cluster while the schedule plays, and what waits for its end, however late that is.
func (r *rig) upgrading() (alongside func(context.Context, *rig, time.Time), wait func() error) {
	done := make(chan error, 1)
	return func(_ context.Context, r *rig, zero time.Time) {
		clock.Until(r.ctx, zero.Add(headStart)) // The lies of time 0 come first.
		done <- r.upgrade(r.ctx)
	}, func() error { return <-done }
}
