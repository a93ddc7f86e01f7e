package ovs_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestATableThatEvictsKeepsItsGates(t *testing.T) {
	b := newBridge(t)
	b.addPort(t, "east", 5)
	a := attach(t, ovs.Config{Socket: b.Socket()})
	a.Fence([]string{"east"})
	const trapFenceStrayAndGate, room = 4, 8
	b.holds(t, trapFenceStrayAndGate)
	a.stop()
	must.Pass(t, b.Configure(t.Context(), "-- --id=@t create Flow_Table flow_limit=%d overflow_policy=evict -- set Bridge br0 flow_tables=0=@t", room))
	for i := range 2 * room {
		must.Pass(t, b.AddFlow(t.Context(), fmt.Sprintf("priority=%d,idle_timeout=600,actions=drop", i)))
	}
	must.Pass(t, b.monitor.Sync())
	if !slices.ContainsFunc(b.monitor.Flows(), func(f openflow.Flow) bool { return f.Cookie == rule.FenceCookie && len(f.Actions) > 0 }) {
		t.Error("the gate was evicted to make room for other flows")
	}
}
