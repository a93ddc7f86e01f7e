package ovs

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

// awaitMetric waits until a controller shows a line among its metrics.
func (w *worksite) awaitMetric(line string) {
	w.t.Helper()
	must.Pass(w.t, testbed.Until(w.t.Context(), func() error {
		answer, err := http.DefaultClient.Do(must.Get(http.NewRequestWithContext(w.t.Context(), http.MethodGet, "http://"+w.Metrics+"/metrics", nil)))
		if err != nil {
			return err
		}
		defer answer.Body.Close()
		if text, err := io.ReadAll(answer.Body); !strings.Contains(string(text), "\n"+line+"\n") {
			return errors.Join(err, fmt.Errorf("no metric is %q", line))
		}
		return nil
	}))
}

// applyUnheard stops agents, and then applies a change. That is forced, as their links fall some seconds later.
func (w *worksite) applyUnheard(switches string, flags ...string) string {
	w.t.Helper()
	file, _ := w.draft(flags...)
	for sw := range strings.FieldsSeq(switches) {
		must.Pass(w.t, w.StopAgent(sw))
	}
	said, err := w.cairnctl("plan", "apply", file, "--force")
	must.Pass(w.t, err)
	return said
}

func TestAGateForARevokedNeighbourIsShownUntilItsAgentIsBack(t *testing.T) {
	w := newWorksite(t, 100, "c-b")
	w.applyUnheard("b", "--revoke", "c")
	w.awaitMetric("cairn_wrong_gates 1")
	w.awaitAudit(false, "1 bypasses")
	awaitShut(t, w.Bridges[firewall], "c")
	awaitShut(t, w.Bridges[firewall], "b") // So what c sends to b goes no further.
	must.Pass(t, w.StartAgent("b"))
	w.forge("c")
	w.awaitMetric("cairn_wrong_gates 0")
	w.awaitAudit(false, "0 bypasses")
}

func TestAPathWithNoAgentIsShownUntilAnyOneIsBack(t *testing.T) {
	for _, sw := range direct {
		t.Run(sw, func(t *testing.T) {
			o := small(t)
			o.Network.Switches[o.Network.Index()["c"]].Role = netfile.Core
			c := newCheckpoint(t, o)
			c.await(true, true)
			if said := c.applyUnheard("c a fw b", "--policy", "west,east,core"); !strings.Contains(said, "NOT YET") {
				t.Error(said)
			}
			c.awaitMetric("cairn_bypassing_services 1")
			c.awaitAudit(false, "1 bypasses")
			c.await(true, true)
			must.Pass(t, c.StartAgent(sw))
			c.await(false, false)
			c.awaitMetric("cairn_bypassing_services 0")
			c.awaitAudit(false, "0 bypasses")
		})
	}
}
