package ovs_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func (b *bridge) admits(t *testing.T, port, source string) bool {
	way := must.Get(b.Trace(t.Context(), "in_port="+port+",dl_src="+source+",dl_dst=07:00:00:02:00:00,mpls,mpls_label=1024,mpls_bos=1"))
	return strings.Contains(way, fmt.Sprint("priority ", rule.LabelPriority-1))
}

func TestAGateWithNoAgentAdmitsOnlyItsTokenAtItsPort(t *testing.T) {
	b := gatedBridge(t)
	b.addPort(t, "host", 7)
	if !b.admits(t, "east", ovs.TokenIn) || b.admits(t, "east", ovs.TokenOut) || b.admits(t, "east", "02:ca:12:00:00:00") || b.admits(t, "host", ovs.TokenIn) {
		t.Errorf("the flows are:\n%s", must.Get(b.Output(t.Context(), "ovs-ofctl dump-flows br0")))
	}
}

func TestTheNextRunFindsAGateAsItWasSetUnlessTheCarrierHasChanged(t *testing.T) {
	b, ctx := newBridge(t), t.Context()
	must.Pass(t, errors.Join(testbed.Wire(ctx, b.Space, "east", b.Space, "far"), b.Exec(ctx, "ip link set dev far up"), b.Plug(ctx, "east")))
	must.Pass(t, b.Configure(ctx, "wait-until Interface east link_state=up"))
	run := func(work func(*ovs.Driver)) {
		d, stop, err := ovs.Attach(ovs.Config{Socket: b.Socket()}, &attached{flows: map[string]*pb.Flow{}})
		must.Pass(t, err)
		defer stop()
		work(d)
	}
	run(func(d *ovs.Driver) {
		d.Gates()
		d.Fence([]string{"east"})
		b.fenceHas(t, withOneGate)
	})
	want := func(format string) {
		t.Helper()
		run(func(d *ovs.Driver) {
			if got, want := fmt.Sprintf("%x", d.Gates()), fmt.Sprintf(format, "east", "of east\x00"); got != want {
				t.Errorf("the gates are %s, not %s", got, want)
			}
		})
	}
	want("[{%x 061111111111 062222222222 %x}]")
	for _, state := range []string{"down", "up"} {
		must.Pass(t, errors.Join(b.Exec(ctx, "ip link set dev far %s", state), b.Configure(ctx, "wait-until Interface east link_state=%s", state)))
	}
	want("[{%x 000000000000 000000000000 %x}]")
	must.Pass(t, b.Exec(ctx, "ovs-ofctl del-flows br0 table=%d", rule.StampTable))
	want("[%.0s%.0s]")
}

func TestNoTokenIsReportedEvenOfAFlowThatWasTamperedWith(t *testing.T) {
	b := gatedBridge(t)
	for _, tampering := range []string{"cookie=0/-1,actions=drop", "in_port=5,actions=normal", "table=253,in_port=5,actions=set_field:" + ovs.TokenOut + "->eth_src,normal"} {
		must.Pass(t, b.Exec(t.Context(), "ovs-ofctl -O OpenFlow14 mod-flows br0 %s", tampering))
		d, stop, err := ovs.Attach(ovs.Config{Socket: b.Socket()}, &attached{flows: map[string]*pb.Flow{}})
		must.Pass(t, err)
		flows := slices.Collect(d.Flows())
		stop()
		text := strings.ReplaceAll(fmt.Sprint(flows), ":", "")
		if flows = slices.DeleteFunc(flows, func(f *pb.Flow) bool { return besideFence(f.Cookie) }); len(flows) != withOneGate || strings.Contains(text, "111111") || strings.Contains(text, "222222") {
			t.Errorf("after %s the flows are %v", tampering, flows)
		}
	}
}

func TestTheFenceOfTheReleaseWithLeasesIsReplacedWithNoGap(t *testing.T) {
	const itsDoor = "priority=60001,in_port=5 "
	const unadmitted = "reg15=0/0x80000000,mpls,dl_dst=07:00:00:00:00:00/0f:00:00:00:00:00"
	b, ctx := newBridge(t), t.Context()
	b.addPort(t, "east", 5)
	for _, flow := range []string{
		"cookie=0xca12000200000000,priority=65533,%s,actions=drop",
		"cookie=0xca12000200000000,priority=65534,in_port=5,%s,actions=resubmit(,253)",
		"cookie=0xca12000300000000,table=253,priority=65535,hard_timeout=600,in_port=5,%s,actions=load:1->reg15[31],resubmit(,0)",
		"cookie=0xca12000300000000,table=253,priority=65534,dl_src=01:00:00:00:00:00/01:00:00:00:00:00,%s,actions=drop",
		"cookie=0xca12000300000000,table=253,priority=65533,%s,actions=drop",
	} {
		must.Pass(t, b.AddFlow(ctx, flow, unadmitted))
	}
	must.Pass(t, b.AddFlow(ctx, "cookie=%#x,priority=60016,ip,nw_dst=10.1.0.0/16,actions=push_mpls:0x8847,set_field:9->mpls_label,load:0->in_port,output:5", rule.Cookie|1))
	a := attach(t, ovs.Config{Socket: b.Socket()})
	b.fenceHas(t, withOneGate-perGate+1)
	must.Pass(t, testbed.Until(ctx, func() error {
		if listing := must.Get(b.Output(ctx, "ovs-ofctl dump-flows br0")); strings.Count(listing, "in_port=5") > strings.Count(listing, itsDoor) ||
			strings.Count(listing, "dl_src") > strings.Count(listing, "dl_src="+rule.Departed.String()) {
			return fmt.Errorf("the flows are:\n%s", listing)
		}
		return nil
	}))
	if way := must.Get(b.Trace(ctx, "in_port=east,dl_dst=07:00:00:02:00:00,mpls,mpls_label=1024,mpls_bos=1")); !strings.Contains(way, fmt.Sprint("priority ", rule.FencePriority)) {
		t.Errorf("a label with no token goes this way:\n%s", way)
	}
	// A rule that sends no token must not pass for one that works, or the controllers would never replace it.
	for f := range a.Flows() {
		if f.Cookie == rule.Cookie|1 && slices.ContainsFunc(f.Actions, func(a *pb.Action) bool { return a.GetOutput() != "" }) {
			t.Errorf("the old rule is reported as %v", f)
		}
	}
}
