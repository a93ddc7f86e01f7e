package ovs

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/drill/clock"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/netns"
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

// The frame is one of b's own for the firewall, as c could send it if it had once carried that leg: with b's hop still to be read.
func TestWhatARevokedNeighbourSendsToADeadAgentsBridgeGoesNoFurther(t *testing.T) {
	w := newWorksite(t, 100, "c-b")
	fw, b := w.Bridges[firewall], w.Bridges["b"]
	var sent atomic.Pointer[[]byte]
	stop := must.Get(fw.Tap(false, func(s netns.Sighting) {
		if s.Interface == "b" && endsLeg(s.Head) {
			sent.Store(new(slices.Clone(s.Head)))
		}
	}))
	must.Await(t, "a probe from b", func() bool { return sent.Load() != nil })
	must.Get(stop())
	frame := from(*sent.Load(), w.token("c"))
	frame[1], frame[len(frame)-8] = 1, 0xff // The cursor, and the highest byte of the probe's number.

	var arrived atomic.Int32
	stop = must.Get(w.Hosts["a"].Tap(false, func(s netns.Sighting) {
		if bytes.HasSuffix(s.Head, frame[len(frame)-8:]) {
			arrived.Add(1)
		}
	}))
	defer func() { must.Get(stop()) }()
	send := func() { ofctl(t, b, "packet-out %s in_port=c,packet=%x,actions=resubmit(,0)", ovs.Bridge, frame) }
	send()
	must.Await(t, "the frame to arrive while c is trusted", func() bool { return arrived.Load() == 1 })

	w.applyUnheard("b", "--revoke", "c")
	w.awaitMetric("cairn_wrong_gates 1")
	awaitShut(t, fw, "c")
	must.Pass(t, clock.Sleep(t.Context(), 2*w.KeepAlive))
	send()
	if must.Pass(t, clock.Sleep(t.Context(), w.KeepAlive)); arrived.Load() != 1 {
		t.Error("a forged frame reached a host two switches on")
	}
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
