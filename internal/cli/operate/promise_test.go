package operate

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestApplyWaitsOutTheLongerPromise(t *testing.T) {
	s := founded(t)
	for _, step := range []struct {
		latency string
		wait    time.Duration
	}{{"50s", 0}, {"1s", 49 * time.Second}} {
		root := &cobra.Command{Use: "cairnctl"}
		root.AddCommand(Commands(s.cluster.connect)...)
		root.SetArgs([]string{"plan", "apply", "--force", s.signed("--latency " + step.latency)})
		root.SetOut(io.Discard)
		root.SetErr(io.Discard)
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			if must.Pass(t, root.ExecuteContext(t.Context())); time.Since(began).Truncate(time.Second) != step.wait {
				t.Errorf("the change to %s took %v", step.latency, time.Since(began))
			}
		})
	}
}
