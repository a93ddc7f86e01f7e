package ovs_test

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// restarted returns a driver that has yet to be told of its gates.
func (b *bridge) restarted(t *testing.T) *attached {
	var err error
	a := &attached{flows: map[string]*pb.Flow{}}
	a.Driver, a.stop, err = ovs.Attach(ovs.Config{Socket: b.Socket(), BFD: ovs.NoBFD}, a)
	must.Pass(t, err)
	t.Cleanup(a.stop)
	return a
}

func TestATokenFromBeforeARestartLastsOnlyUntilTheNeighbourHasTheNewOne(t *testing.T) {
	t.Parallel()
	b, a := protected(t)
	a.Fence([]string{"east"})
	far, told := b.neighbour(t, ovs.NoBFD), farGate
	far.SetGates([]agent.Gate{told})
	for range 2 {
		a.awaitGate(t)
		a.stop()
		a = b.restarted(t)
		gates := a.RenewedGates()
		a.SetGates(gates)
		told.Out = gates[0].In
	}
	a.chatter(t, "east")
	far.chatter(t, "far-east")
	b.sends(t, servicePacket, leavesEast)
	if !b.admits(t, "east", ovs.TokenIn) {
		t.Fatal("the token that the neighbour still sends is refused")
	}
	b.sends(t, "in_port=east,dl_type=0x88b5,dl_dst=07:ca:12:00:00:00,dl_src="+ovs.TokenIn, "IN_PORT")
	far.SetGates([]agent.Gate{told})
	must.Pass(t, testbed.Until(t.Context(), func() error {
		if b.admits(t, "east", ovs.TokenIn) {
			return errors.New("the old token is still good")
		}
		return nil
	}))
}

func TestTheNextRunKnowsTheNeighbourOfAShutGate(t *testing.T) {
	t.Parallel()
	b, a := protected(t)
	shut := []agent.Gate{{Port: "east", Neighbour: "of east\x00"}}
	a.Remember(shut)
	a.Fence(nil)
	must.Pass(t, testbed.Until(t.Context(), func() error {
		if !strings.Contains(must.Get(b.Output(t.Context(), "ovs-ofctl dump-flows br0 table=253")), "priority=65531") {
			return errors.New("the bridge has no memo")
		}
		return nil
	}))
	a.stop()
	if gates := b.restarted(t).Gates(); !slices.Equal(gates, shut) {
		t.Errorf("the gates are %v", gates)
	}
}

func TestAFullTableKeepsNoTokenFromBeforeARestart(t *testing.T) {
	t.Parallel()
	b, a := protected(t)
	a.Fence([]string{"east"})
	a.awaitGate(t)
	a.stop()
	flows := strings.Count(must.Get(b.Output(t.Context(), "ovs-ofctl dump-flows br0 table=0")), "actions=")
	must.Pass(t, b.Configure(t.Context(), "-- --id=@t create Flow_Table flow_limit=%d overflow_policy=refuse -- set Bridge br0 flow_tables=0=@t", flows))
	a = b.restarted(t)
	gates := a.RenewedGates()
	if b.admits(t, "east", ovs.TokenIn) || !b.admits(t, "east", net.HardwareAddr(gates[0].In[:]).String()) {
		t.Error("the gate has not changed its token")
	}
	a.reports(t, rule.TokenGate("east"))
}

func (a *attached) awaitGate(t *testing.T) {
	must.Pass(t, testbed.Until(t.Context(), func() error {
		if gates := a.Gates(); len(gates) != 1 || gates[0].In == (agent.Token{}) {
			return fmt.Errorf("the gates are %v", gates)
		}
		return nil
	}))
}
