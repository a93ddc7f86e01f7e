package ovs_test

import (
	"errors"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/lab/kit/known"
)

// A run may wait 10 s for a neighbour that is stopped, and then be stopped for 10 s itself. Nothing renews its lease meanwhile.
func TestAnUnprovedGateOutlastsAnOrderlyRestart(t *testing.T) {
	const wait, stop = 10, 10
	b, east := gatedBridge(t), []string{"east"}
	b.rerun(t, east, east).stop()
	if err := b.monitor.Sync(); err != nil {
		t.Fatal(err)
	}
	symptom := errors.New("the gate's lease can lapse in a stop of under 10 s")
	for _, f := range b.monitor.Flows() {
		if _, ok := f.Match.Find(openflow.InPort); ok && f.Table == rule.LeaseTable && f.HardTimeout > wait+stop {
			symptom = nil
		}
	}
	known.Bug(t, "second-restart-outruns-lease", symptom)
}
