package ovs_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// farGate is the other end's part of a gate that Fence opens.
var farGate = agent.Gate{Port: "far-east", In: agent.Token{6, 0x22, 0x22, 0x22, 0x22, 0x22}, Out: agent.Token{6, 0x11, 0x11, 0x11, 0x11, 0x11}}

// neighbour returns the driver of a second bridge, at the far end of the port east.
func (b *bridge) neighbour(t *testing.T, bfd time.Duration) *attached {
	must.Pass(t, b.Configure(t.Context(), "add-br br1 -- set Bridge br1 datapath_type=netdev fail_mode=secure -- add-port br1 far-east"))
	return attach(t, ovs.Config{Socket: strings.Replace(b.Socket(), "br0.mgmt", "br1.mgmt", 1), BFD: bfd})
}

// chatter has a driver send frames by a port until the test ends.
func (a *attached) chatter(t *testing.T, port string) {
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			a.Send(port, []byte("alive"))
		}
	}()
}

func TestTrafficReturnsOnlyOnceTheFarGateIsOpen(t *testing.T) {
	t.Parallel()
	b, a := protected(t)
	far := b.neighbour(t, ovs.NoBFD)
	a.chatter(t, "east")
	far.chatter(t, "far-east")
	b.sends(t, servicePacket, leavesByNorth)
	far.SetGates([]agent.Gate{farGate})
	b.sends(t, servicePacket, leavesEast)
	if flows := must.Get(b.Output(t.Context(), "ovs-ofctl dump-flows br1")); !strings.Contains(flows, "priority=65534") {
		t.Errorf("the far bridge has:\n%s", flows)
	}
}

func TestABridgeWithNoAgentEchoesOnlyForItsToken(t *testing.T) {
	t.Parallel()
	b, a := protected(t)
	ctx, far := t.Context(), b.neighbour(t, ovs.NoBFD)
	a.chatter(t, "east")
	far.chatter(t, "far-east")
	far.SetGates([]agent.Gate{farGate})
	must.Pass(t, testbed.Until(ctx, func() error {
		if !strings.Contains(must.Get(b.Output(ctx, "ovs-ofctl dump-flows br1")), "priority=65534") {
			return errors.New("the far bridge has no gate")
		}
		return nil
	}))
	far.stop()
	before := a.echoes.Load()
	must.Pass(t, testbed.Until(ctx, func() error {
		if a.echoes.Load() < before+10 {
			return errors.New("no echo has come")
		}
		return nil
	}))
	b.sends(t, "in_port=east,dl_type=0x88b5,dl_dst=07:ca:12:00:00:00,dl_src="+ovs.TokenOut, "Datapath actions: drop")
}

// A stranger on the cable has heard the request, and so knows the token that was sent.
func TestAnEchoWithoutTheGatesTokenCountsForNothing(t *testing.T) {
	t.Parallel()
	b, a := protected(t)
	// Each frame has a source and flags. The last is no echo, and shows that the others have been seen.
	for _, frame := range [][2]string{{ovs.TokenOut, "04"}, {ovs.TokenIn, "04"}, {ovs.TokenOut, "00"}} {
		must.Pass(t, b.Exec(t.Context(), "ovs-ofctl packet-out br0 in_port=east,packet=0180c200000e%s88b502%s00000001%080d,actions=table", strings.ReplaceAll(frame[0], ":", ""), frame[1], 0))
	}
	must.Pass(t, testbed.Until(t.Context(), func() error {
		if a.frames.Load() == 0 {
			return errors.New("no frame has come")
		}
		return nil
	}))
	if n := a.echoes.Load(); n != 1 {
		t.Errorf("%d echoes were taken", n)
	}
}

func TestBFDRunsWhileTheGateIsOpenAndBothEndsWantIt(t *testing.T) {
	t.Parallel()
	b, ctx := newBridge(t), t.Context()
	b.cable(t, "east", "north")
	must.Pass(t, b.Configure(ctx, "set Interface north bfd:enable=false"))
	a, far := attach(t, ovs.Config{Socket: b.Socket()}), b.neighbour(t, time.Second)
	a.chatter(t, "east")
	far.chatter(t, "far-east")
	a.Fence([]string{"east", "north"})
	far.SetGates([]agent.Gate{farGate})
	must.Pass(t, b.Configure(ctx, "wait-until Interface east bfd_status:forwarding=true"))
	far.SetGates([]agent.Gate{})
	must.Pass(t, b.Configure(ctx, "wait-until Interface far-east bfd={}"))
	far.stop()
	attach(t, ovs.Config{Socket: strings.Replace(b.Socket(), "br0.mgmt", "br1.mgmt", 1), BFD: ovs.NoBFD}).chatter(t, "far-east")
	must.Pass(t, b.Configure(ctx, "wait-until Interface east bfd={} -- wait-until Interface north bfd={enable=false}"))
}

// The agent takes each of the operator's flows slowly, until it has heard of the rule.
func TestARuleOvertakesTheOperatorsFlowsWhichLengthenTheHold(t *testing.T) {
	const bulk = 20_000
	b, a := carrying(t)
	a.sluggish.Store(true)
	var flows strings.Builder
	for i := range bulk {
		fmt.Fprintf(&flows, "priority=7,ip,nw_dst=11.0.%d.%d,actions=drop\n", i/256, i%256)
	}
	b.load(t, "-O OpenFlow14 --bundle", flows.String())
	for _, port := range []string{"", "east"} {
		a.Install([]*pb.Flow{entrance(1, port)}, nil)
		a.reports(t, entrance(1, port))
	}
	a.mu.Lock()
	told := len(a.flows)
	a.mu.Unlock()
	if a.sluggish.Store(false); told >= bulk {
		t.Errorf("the rules waited for %d flows", told)
	}
	must.Pass(t, testbed.Until(t.Context(), func() error {
		if stall := time.Duration(a.stall.Load()); stall < 100*time.Millisecond {
			return fmt.Errorf("the bridge may stall for %v", stall)
		}
		return nil
	}))
	a.await(t, rule.Cookie|1, ":2")
}
