package ovs_test

import (
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

const echoes = "mod_dl_src:" + ovs.TokenIn + ",mod_dl_dst:01:80:c2:00:00:0e,in_port"

// alarmed returns a protected bridge whose ports lead to br1. That answers no BFD, so both sessions stay down, as they do for a while after a stall.
func alarmed(t *testing.T) (*bridge, *attached) {
	b, a := protected(t)
	ctx := t.Context()
	a.stop()
	must.Pass(t, b.Configure(ctx, "add-br br1 -- set Bridge br1 datapath_type=netdev fail_mode=secure -- add-port br1 far-east -- add-port br1 far-north"))
	a = attach(t, ovs.Config{Socket: b.Socket(), BFD: 100 * time.Millisecond})
	a.Fence([]string{"east", "north"})
	must.Pass(t, b.Configure(ctx, "wait-until Interface east bfd_status:state=down -- wait-until Interface north bfd_status:state=down"))
	return b, a
}

func TestWhileBFDIsDownTrafficTakesTheWayThatEchoes(t *testing.T) {
	t.Parallel()
	b, a := alarmed(t)
	ctx := t.Context()
	for _, step := range []struct{ port, does, way string }{
		{"north", echoes, leavesByNorth},
		{"east", echoes, leavesEast},
		{"east", "mod_dl_dst:01:80:c2:00:00:0e,in_port", leavesByNorth}, // A stranger lacks the token.
	} {
		must.Pass(t, b.Exec(ctx, "ovs-ofctl add-flow br1 in_port=far-%s,dl_type=0x88b5,dl_src=%s,actions=%s", step.port, ovs.TokenOut, step.does))
		b.sends(t, servicePacket, step.way)
	}
	a.stop()
	b.sends(t, servicePacket, leavesEast)
}

// The test stops the agent, and puts back the group and the flow that a kill would have left.
func TestAPortFailsOverThoughItsAgentWasKilledDuringAnAlarm(t *testing.T) {
	t.Parallel()
	b, a := alarmed(t)
	ctx := t.Context()
	for _, step := range []struct{ port, way string }{{"north", leavesByNorth}, {"east", leavesEast}} {
		must.Pass(t, b.Exec(ctx, "ovs-ofctl add-flow br1 in_port=far-%s,dl_type=0x88b5,dl_src=%s,actions=%s", step.port, ovs.TokenOut, echoes))
		b.sends(t, servicePacket, step.way)
	}
	group := regexp.MustCompile(`group_id=\d+,type=ff\S+`).FindString(b.groups(t))
	flows := must.Get(b.Output(ctx, "ovs-ofctl -O OpenFlow14 --no-stats dump-flows br0 table=252,in_port=1"))
	shown := slices.Collect(a.Flows())
	a.stop()
	for _, f := range slices.AppendSeq(shown, maps.Values(a.flows)) {
		if f.GetCookie() == rule.FailoverCookie && f.Match.InPort != "" {
			t.Errorf("the view is given %v", f)
		}
	}
	must.Pass(t, b.Exec(ctx, "ovs-ofctl -O OpenFlow14 mod-group br0 %s", group))
	for flow := range strings.Lines(flows) {
		must.Pass(t, b.Exec(ctx, "ovs-ofctl -O OpenFlow14 add-flow br0 %s", strings.Join(strings.Fields(flow), ",")))
	}
	must.Pass(t, b.Exec(ctx, "ip link set dev far-east down"))
	must.Pass(t, b.Configure(ctx, "wait-until Interface east link_state=down"))
	b.sends(t, servicePacket, leavesByNorth)
}
