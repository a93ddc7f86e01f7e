package ovs_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// In-band control is the default for a controller or a manager. Its flows outrank all that OpenFlow can write, and no listing shows them.
// The bridge's own account of its flows says whether the agent is to refuse it.
func TestTheAgentTakesNoBridgeWhoseHiddenFlowsFlood(t *testing.T) {
	b := newBridge(t)
	must.Pass(t, b.Exec(t.Context(), "ip address add 192.0.2.1/32 dev lo"))
	must.Pass(t, b.Configure(t.Context(), "add-br other -- set Bridge other datapath_type=netdev -- set-controller other tcp:192.0.2.1:6653"))
	for _, c := range []struct {
		setting string
		floods  bool
	}{
		{"set Bridge br0 other_config:disable-in-band=false", false},
		{"set-controller br0 tcp:192.0.2.1:6653", true},
		{"set Controller br0 connection_mode=out-of-band", false},
		{"set-controller br0 tcp:127.0.0.1:6653", true},
		{"set-controller br0 unix:absent ptcp:6654:127.0.0.1 tcp:[::1]:6653", false},
		{"set-controller br0 tcp:[127.0.0.2]:6653", true},
		{"set-controller br0 unix:absent ssl:192.0.2.1", true},
		{"del-controller br0 -- set-manager tcp:[127.0.0.1]:6642 tcp:127.0.0.1:6640 ptcp:6641:127.0.0.1", false},
		{"set-manager tcp:192.0.2.1:6653", true},
		{"set Manager tcp:192.0.2.1:6653 connection_mode=out-of-band", false},
		{"set-manager tcp:192.0.2.1 -- set-controller br0 tcp:192.0.2.1", true},
		{"set Bridge br0 other_config:disable-in-band=true", false},
		{"set Bridge br0 other_config:disable-in-band=yes", true},
		{"set Bridge br0 other_config:disable-in-band=True", false},
	} {
		must.Pass(t, b.Configure(t.Context(), "%s", c.setting))
		must.Pass(t, testbed.Until(t.Context(), func() error {
			all, err := b.Ask(t.Context(), "bridge/dump-flows br0")
			if err == nil && strings.Contains(all, "NORMAL") != c.floods {
				err = fmt.Errorf("after %q the bridge has:\n%s", c.setting, all)
			}
			return err
		}))
		err := refusal(t, ovs.Config{Socket: b.Socket()})
		if refused := errors.Is(err, ovs.ErrUnfit) && strings.Contains(err.Error(), "disable-in-band=true"); refused != c.floods || !refused && err != nil {
			t.Errorf("after %q: got %v", c.setting, err)
		}
		must.Pass(t, refusal(t, ovs.Config{Socket: b.Socket(), ReportOnly: true}))
	}
}

// The agent would see the hidden flows only a second later, or never if it is stopped.
func TestAControllerThatIsSetLaterBringsNoHiddenFlows(t *testing.T) {
	for _, reportOnly := range []bool{false, true} {
		b := newBridge(t)
		l := b.watchDatabase(t, func(string) string { return "" })
		a := attach(t, ovs.Config{Socket: b.Socket(), Database: l.path, ReportOnly: reportOnly})
		l.await(t, 3)
		a.stop()
		must.Pass(t, b.Configure(t.Context(), "set-controller br0 tcp:127.0.0.1:6653"))
		must.Pass(t, testbed.Until(t.Context(), func() error {
			all, err := b.Ask(t.Context(), "bridge/dump-flows br0")
			if err == nil && strings.Contains(all, "NORMAL") != reportOnly {
				err = fmt.Errorf("with ReportOnly %v, the bridge has:\n%s", reportOnly, all)
			}
			return err
		}))
	}
}

func TestABridgeWhoseHiddenFlowsFloodSendsNothingToItsTenants(t *testing.T) {
	b, ctx := newBridge(t), t.Context()
	for i, port := range []string{"red", "blue", "management"} {
		b.addPort(t, port, 5+i)
	}
	must.Pass(t, b.Configure(ctx, "set Bridge br0 other_config:disable-in-band=false -- set-controller br0 unix:absent"))
	a, tenants := attach(t, ovs.Config{Socket: b.Socket()}), local("red", "blue")
	a.Install([]*pb.Flow{tenants}, nil)
	a.reports(t, tenants)
	a.stop()
	must.Pass(t, b.Configure(ctx, "set-controller br0 tcp:127.0.0.1:6653"))
	err := refusal(t, ovs.Config{Socket: b.Socket()})
	if stopped := strings.Count(must.Get(b.Output(ctx, "ovs-ofctl dump-ports-desc br0")), "NO_FWD"); stopped != 2 {
		t.Errorf("%d ports are stopped after %v", stopped, err)
	}
}

func TestABridgeWhoseHiddenFlowsFloodSendsNothingOnItsLinks(t *testing.T) {
	for _, thenReportOnly := range []bool{false, true} {
		b, ctx := newBridge(t), t.Context()
		b.addPort(t, "east", 5)
		b.addPort(t, "host", 7)
		must.Pass(t, b.Configure(ctx, "set Bridge br0 other_config:disable-in-band=false -- set-controller br0 unix:absent"))
		a := attach(t, ovs.Config{Socket: b.Socket()})
		a.Fence([]string{"east"})
		b.fenceHas(t, withOneGate)
		a.stop()
		must.Pass(t, b.Configure(ctx, "set-controller br0 tcp:127.0.0.1:6653"))
		stopped := func() int { return strings.Count(must.Get(b.Output(ctx, "ovs-ofctl dump-ports-desc br0")), "NO_FWD") }
		if err := refusal(t, ovs.Config{Socket: b.Socket()}); !errors.Is(err, ovs.ErrUnfit) || stopped() != 1 ||
			!strings.Contains(must.Get(b.Output(ctx, "ovs-ofctl -O OpenFlow15 dump-ports-desc br0 east")), "NO_FWD") {
			t.Fatalf("%d ports are stopped after %v", stopped(), err)
		}
		if !thenReportOnly {
			must.Pass(t, b.Configure(ctx, "del-controller br0")) // It empties the table.
		}
		if must.Pass(t, refusal(t, ovs.Config{Socket: b.Socket(), ReportOnly: thenReportOnly})); stopped() > 0 {
			t.Errorf("with ReportOnly %v the link stays stopped", thenReportOnly)
		}
	}
}
