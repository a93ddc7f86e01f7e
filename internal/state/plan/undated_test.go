package plan_test

import (
	"testing"

	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestAControllerCannotCommitAChangeThatHasNoExpiry(t *testing.T) {
	c := ring(1)
	change := must.Get(c.Sign(c.Plan, unwire))
	must.Pass(t, c.Plan.VerifyChange(change.Bytes()))
	admittedWithNoReader := offer(c.Plan, change, noon) == nil
	known.Wrong(t, "liar-forces-refused-change", admittedWithNoReader, false, true)
}
