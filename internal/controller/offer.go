package controller

import (
	"context"
	"errors"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/plan"
)

const offerEvery = 250 * time.Millisecond

// offer submits a signed change of the plan until it is saved or can no longer be. It is how the operators
// reach a cluster whose readers' keys are all lost.
func (c *controller) offer(ctx context.Context, change []byte) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(offerEvery):
		}
		if fresh, _ := c.ring.Fresh(); !fresh {
			continue
		}
		latest := c.ring.Latest()
		switch err := latest.View.Plan().Admit(change, latest.Header.Time); {
		case errors.Is(err, plan.ErrSpent):
			c.log.Info("done with the change that was given at the start", "why", err)
			return
		case err != nil:
			c.log.Error("the change that was given at the start is refused", "error", err)
			return
		}
		_ = c.submitChange(change) // A full queue is tried again.
	}
}
