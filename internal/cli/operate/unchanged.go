package operate

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/cli/change"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// sendingLife is SubmissionLife, with room for a slow sending.
const sendingLife = plan.SubmissionLife + 10*time.Second

// nothingToChange has the form of a review with no differences.
type nothingToChange struct {
	Differences []change.Line `json:"differences"`
}

func (nothingToChange) print(line printer) { line("%s", change.ErrEmpty) }

// checkStanding makes sure that a plan is the newest, and that no change which this desk has sent may yet follow it.
func (connect Connect) checkStanding(ctx context.Context, read *plan.Plan) error {
	cluster, err := connect()
	if err != nil {
		return err
	}
	defer cluster.Close()
	asked := time.Now()
	present, _, err := change.Present(ctx, cluster)
	if err != nil {
		return fmt.Errorf("the plan that was read says so already, but there may be a newer one: %w", err)
	}
	if present.Head().Base != read.Head().Base {
		return errors.New("the plan changed while it was being compared; run the command again")
	}
	sent, err := cluster.Desk.Sent(present.Head().Base)
	for _, w := range present.Head().Withdrawals {
		delete(sent, w.Change.String())
	}
	for _, digest := range slices.Sorted(maps.Keys(sent)) {
		if left := sent[digest].Add(sendingLife).Sub(asked); left > 0 {
			return fmt.Errorf("the plan says so already, but 'plan apply' has sent change %.16s, which may still commit; withdraw that, or run the command again in %v", digest, left.Round(time.Second))
		}
	}
	return err
}
