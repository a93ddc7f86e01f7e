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

// withOneGate counts the trap, the fence, the drops of addresses and of stray labels, the flow below the stamps, the
// bypasses' three, and a gate with its echo and its stamp.
const withOneGate, perGate = 12, 3

// gatedBridge returns a bridge with no agent, and a gate for the port east.
func gatedBridge(t *testing.T) *bridge {
	b := newBridge(t)
	b.addPort(t, "east", 5)
	a := attach(t, ovs.Config{Socket: b.Socket()})
	a.Fence([]string{"east"})
	b.fenceHas(t, withOneGate)
	a.stop()
	return b
}

func TestATableThatEvictsKeepsItsGates(t *testing.T) {
	const placeholders = 3
	const room = withOneGate + placeholders - 1
	for name, c := range map[string]struct{ groups, timeout string }{
		"flows with timeouts": {"[]", "idle_timeout=600,"},
		"in groups":           {`"NXM_OF_IP_DST[]"`, "idle_timeout=600,"},
		"permanent flows":     {"[]", ""},
	} {
		t.Run(name, func(t *testing.T) {
			b := gatedBridge(t)
			must.Pass(t, b.Configure(t.Context(), "-- --id=@t create Flow_Table flow_limit=%d overflow_policy=evict groups=%s -- set Bridge br0 flow_tables=0=@t", room, c.groups))
			for i := range 2 * room {
				// Once the table is full of permanent flows, it refuses more.
				if err := b.AddFlow(t.Context(), fmt.Sprintf("ip,nw_dst=192.0.2.%d,%sactions=drop", i, c.timeout)); c.timeout != "" || i == 0 {
					must.Pass(t, err)
				}
			}
			must.Pass(t, b.monitor.Sync())
			if !slices.ContainsFunc(b.monitor.Flows(), func(f openflow.Flow) bool { return f.Table == 0 && f.Cookie == rule.FenceCookie && len(f.Actions) > 0 }) {
				t.Error("the gate was evicted to make room for other flows")
			}
		})
	}
}
