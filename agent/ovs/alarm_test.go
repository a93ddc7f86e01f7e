package ovs_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// The far bridge answers no BFD, so both sessions stay down, as they do for a while after a stall.
func TestWhileBFDIsDownTrafficTakesTheWayThatEchoes(t *testing.T) {
	t.Parallel()
	b, a := protected(t)
	ctx := t.Context()
	a.stop()
	must.Pass(t, b.Configure(ctx, "add-br br1 -- set Bridge br1 datapath_type=netdev fail_mode=secure -- add-port br1 far-east -- add-port br1 far-north"))
	a = attach(t, ovs.Config{Socket: b.Socket(), BFD: 100 * time.Millisecond})
	a.Fence([]string{"east", "north"})
	must.Pass(t, b.Configure(ctx, "wait-until Interface east bfd_status:state=down -- wait-until Interface north bfd_status:state=down"))
	const echoes = "mod_dl_src:" + ovs.TokenIn + ",mod_dl_dst:01:80:c2:00:00:0e,in_port"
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
