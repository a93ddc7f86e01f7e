package plan_test

import (
	"errors"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestAControllerCannotCommitAChangeThatHasNoExpiry(t *testing.T) {
	c := ring(1)
	change := must.Get(c.Sign(c.Plan, unwire))
	change.Submission = nil // As it is in the operators' file.
	must.Pass(t, c.Plan.VerifyChange(change.Bytes()))
	if err := offer(c.Plan, change, noon); !errors.Is(err, plan.ErrNotSubmitted) {
		t.Errorf("with no reader's signature: %v", err)
	}
	change.Submit(c.Reader, noon)
	must.Pass(t, offer(c.Plan, change, noon))
}
