package controller

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

const (
	offerEvery   = 250 * time.Millisecond
	refusedOffer = "the change that was given at the start is refused"
)

// offer submits a signed change of the plan until it is saved or can no longer be. It is how the operators reach a
// cluster whose readers' keys are all lost, or that commits but is never fresh, because its promise is too short.
func (c *controller) offer(ctx context.Context, change []byte) {
	entry, unreadable := evidence.Parse(evidence.Wrap(evidence.KindChange, change))
	parsed, err := plan.ParseChange(change)
	if err := cmp.Or(unreadable, err); err != nil {
		c.log.Error(refusedOffer, "error", err)
		return
	}
	for {
		if !elapsed.Pause(ctx, offerEvery) {
			return
		}
		fresh, _ := c.ring.Fresh()
		latest := c.ring.Latest()
		if latest == nil {
			continue
		}
		head := latest.View.Plan().Head()
		switch err := latest.View.Plan().Admit(change, latest.Header.Time); {
		case err == nil:
			c.post(replica.Insisted{Entry: entry}) // One that is refused is tried again.
		case !fresh && head.Base.Serial <= parsed.Follows.Serial: // A later version may admit it.
		case errors.Is(err, plan.ErrSpent):
			c.logFate(parsed, head)
			return
		default:
			c.log.Error(refusedOffer, "error", err)
			return
		}
	}
}

// logFate says what became of a change that the plan with that head can no longer take.
func (c *controller) logFate(change *plan.Change, head *plan.Head) {
	switch turn := change.Follows.Serial + 1; {
	case head.Base == plan.Revision{Serial: turn, Hash: change.Digest()}:
		c.log.Info("done with the change that was given at the start: it is certified")
	case head.Base.Serial > turn:
		c.log.Error("the change that was given at the start can no longer commit, and the plan has changed too often to tell whether it did; " +
			"if it is still wanted, draft it again from a fresh backup")
	default:
		c.log.Error("the change that was given at the start does not follow the present plan, and is not applied; draft it again from a fresh backup")
	}
}
