package ovs_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/agent/ovs"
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
		must.Pass(t, testbed.Until(t.Context(), func() error {
			if gates := a.Gates(); len(gates) != 1 || gates[0].In == (agent.Token{}) {
				return fmt.Errorf("the gates are %v", gates)
			}
			return nil
		}))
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
