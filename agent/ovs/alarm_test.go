package ovs_test

import (
	"errors"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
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

// The test stops the agent, and puts back the group that a kill would have left.
func TestAPortFailsOverThoughItsAgentWasKilledDuringAnAlarm(t *testing.T) {
	t.Parallel()
	b, a := alarmed(t)
	ctx, left := t.Context(), ""
	must.Pass(t, b.Exec(ctx, "ovs-ofctl add-flow br1 dl_type=0x88b5,dl_src=%s,actions=%s", ovs.TokenOut, echoes))
	must.Pass(t, testbed.Until(ctx, func() error {
		if left = regexp.MustCompile(`group_id=\d+,type=ff,bucket=watch_group\S+,bucket=watch_group\S+push_mpls\S+,bucket=\S+`).FindString(b.groups(t)); left == "" {
			return errors.New("the agent does not stand in for BFD")
		}
		return nil
	}))
	a.stop()
	must.Pass(t, errors.Join(b.Exec(ctx, "ovs-ofctl -O OpenFlow14 mod-group br0 %s", left), b.Exec(ctx, "ip link set dev far-east down")))
	must.Pass(t, b.Configure(ctx, "wait-until Interface east link_state=down"))
	known.Bug(t, "killed-during-alarm", "packets sent to a dead port", 1-min(1, strings.Count(b.sends(t, servicePacket, "group:"), "label=77,")), 1)
}
