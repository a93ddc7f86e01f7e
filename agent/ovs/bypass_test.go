package ovs_test

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
	"github.com/cairn-sdn/cairn/proto/pb"
)

var eastByNorth = rule.Protection{Port: "east", Via: "north", Ring: 77, Hops: 3}

const (
	servicePacket = "in_port=LOCAL,ip,nw_dst=10.1.0.1"
	// These are what a trace ends with.
	leavesEast    = `(?s)set_field:` + ovs.TokenOut + `->eth_src\s+(load:\S+\s+)?output:1\s.*Datapath actions: [^\n]*bos=1,eth_type=0x8847\),\d+\n`
	leavesByNorth = `(?s)set_field:` + ovs.TokenOut + `->eth_src\s+output:2\s.*push_mpls\(label=77,tc=0,ttl=3,bos=0,eth_type=0x8847\),\d+\n`
)

func (b *bridge) cable(t *testing.T, ports ...string) {
	ctx := t.Context()
	for _, p := range ports {
		must.Pass(t, errors.Join(testbed.Wire(ctx, b.Space, p, b.Space, "far-"+p), b.Exec(ctx, "ip link set dev far-%s up", p), b.Plug(ctx, p)))
		must.Pass(t, b.Configure(ctx, "wait-until Interface %s link_state=up", p))
	}
}

// protected returns a bridge on which service 1 leaves by east, which is port 1, or else by north. It has no BFD.
func protected(t *testing.T) (*bridge, *attached) {
	b := newBridge(t)
	b.cable(t, "east", "north")
	a := attach(t, ovs.Config{Socket: b.Socket(), BFD: ovs.NoBFD})
	a.Fence([]string{"east", "north"})
	a.Install([]*pb.Flow{entrance(1, "east"), eastByNorth.Flow()}, nil)
	a.reports(t, eastByNorth.Flow(), entrance(1, "east"))
	b.sends(t, servicePacket, leavesEast)
	return b, a
}

func (a *attached) reports(t *testing.T, flows ...*pb.Flow) {
	t.Helper()
	must.Pass(t, testbed.Until(t.Context(), func() error {
		a.mu.Lock()
		defer a.mu.Unlock()
		for _, f := range flows {
			if got := a.flows[keyOf(f)]; !proto.Equal(got, f) {
				return fmt.Errorf("%v is reported as %v", f, got)
			}
		}
		return nil
	}))
}

// sends waits until the bridge's own account of a packet's way has a pattern, and returns it.
func (b *bridge) sends(t *testing.T, packet, pattern string) (way string) {
	t.Helper()
	must.Pass(t, testbed.Until(t.Context(), func() (err error) {
		if way, err = b.Trace(t.Context(), packet); err == nil && !regexp.MustCompile(pattern).MatchString(way) {
			err = fmt.Errorf("the way has no %s:\n%s", pattern, way)
		}
		return err
	}))
	return way
}

func (b *bridge) groups(t *testing.T) string {
	return must.Get(b.Output(t.Context(), "ovs-ofctl -O OpenFlow14 dump-groups br0"))
}

func TestABridgeWithNoAgentTakesTheBypassWhenTheCarrierGoes(t *testing.T) {
	t.Parallel()
	b, a := protected(t)
	a.stop()
	must.Pass(t, b.Exec(t.Context(), "ip link set dev far-east down"))
	b.sends(t, servicePacket, leavesByNorth)
}

func TestTheNextRunKeepsAProtectionAndUsesItWhileTheGateIsShut(t *testing.T) {
	t.Parallel()
	b, a := protected(t)
	a.stop()
	a = attach(t, ovs.Config{Socket: b.Socket(), BFD: ovs.NoBFD})
	a.reports(t, eastByNorth.Flow(), rule.BypassEnd(), rule.BypassStray())
	a.Fence([]string{"north"})
	b.sends(t, servicePacket, leavesByNorth)
	a.Fence([]string{"east", "north"})
	b.sends(t, servicePacket, leavesEast)
}

// Nothing answers BFD at either port.
func TestABridgeThatLosesAllItsBFDSessionsDropsNothing(t *testing.T) {
	t.Parallel()
	b, a := protected(t)
	a.stop()
	a = attach(t, ovs.Config{Socket: b.Socket(), BFD: time.Second})
	a.Fence([]string{"east", "north"})
	must.Pass(t, b.Configure(t.Context(), "wait-until Interface east bfd_status:state=down -- wait-until Interface north bfd_status:state=down"))
	b.sends(t, servicePacket, leavesEast)
	a.Fence([]string{"north"})
	b.sends(t, servicePacket, leavesByNorth)
}

func TestABypassMayLeaveByThePortThatThePacketCameInByAndChangesNoCachedMatch(t *testing.T) {
	t.Parallel()
	b, a := protected(t)
	label := rule.NewLabel(1, false, rule.Cleared, 1, 0)
	a.Install([]*pb.Flow{rule.Rule{Service: 1, Match: rule.Match{Label: label}, Action: rule.Action{Port: "east", Next: label - 1}}.Flow()}, nil)
	packet := fmt.Sprintf("in_port=north,dl_src=%s,dl_dst=07:00:00:02:00:00,mpls,mpls_label=%d,mpls_bos=1", ovs.TokenIn, label%(1<<20))
	cached := regexp.MustCompile(`Megaflow: .*`).FindString
	before := cached(b.sends(t, packet, `(?s)group:.*output:1\s`))
	must.Pass(t, b.Exec(t.Context(), "ip link set dev far-east down"))
	if after := cached(b.sends(t, packet, leavesByNorth)); after != before || strings.Contains(before, "mpls_lse1") {
		t.Errorf("the failover changes\n%s to\n%s", before, after)
	}
}

func TestAPacketInABypassTakesNoOtherAndNeedsAGate(t *testing.T) {
	t.Parallel()
	b, a := protected(t)
	onward := rule.Transit{Ring: 99, Head: 4, Port: "east"}.Flow()
	a.Install([]*pb.Flow{onward}, nil)
	a.reports(t, onward)
	frame := func(port string, ring, ttl int) string {
		return fmt.Sprintf("in_port=%s 070000020000%s8847%05x0%02x00a00140%040d", port, strings.ReplaceAll(ovs.TokenIn, ":", ""), ring, ttl, 0)
	}
	b.sends(t, frame("north", 99, 2), `(?s)dec_mpls_ttl.*output:1\s.*label=99,tc=0,ttl=1,bos=0`)
	a.Fence([]string{"north"})
	b.sends(t, servicePacket, leavesByNorth)
	b.sends(t, frame("north", 99, 2), `(?s)dec_mpls_ttl.*`+dropped)
	b.sends(t, frame("north", 98, 2), `252\. .*priority 60299.*\s+drop`)
	b.sends(t, frame("north", 98, 1), `(?s)pop_mpls.*priority 60199`)
	b.sends(t, frame("east", 99, 2), `priority 65533.*\s+drop`)
}

func TestAGroupThatAnotherChangesIsPutRightAndTheOperatorsAreLeft(t *testing.T) {
	t.Parallel()
	b, a := protected(t)
	ctx := t.Context()
	must.Pass(t, b.Exec(ctx, "ovs-ofctl -O OpenFlow14 add-group br0 group_id=1,type=all,bucket=output:1"))
	for _, tampering := range []string{
		"OpenFlow14 mod-group br0 group_id=%d,type=all,bucket=output:2",
		"OpenFlow10 mod-group br0 group_id=%d,type=all,bucket=output:2",
		"OpenFlow15 insert-buckets br0 group_id=%d,command_bucket_id=first,bucket=bucket_id:9,actions=output:2",
		"OpenFlow15 remove-buckets br0 group_id=%d,command_bucket_id=all",
	} {
		must.Pass(t, b.Exec(ctx, "ovs-ofctl -O "+tampering, 0xca120001))
		b.sends(t, servicePacket, leavesEast)
	}
	a.Install(nil, []*pb.Flow{eastByNorth.Flow()})
	a.await(t, rule.BypassCookie)
	if groups := b.groups(t); strings.Contains(groups, "type=ff") || !strings.Contains(groups, "group_id=1,") {
		t.Errorf("the groups are:\n%s", groups)
	}
}

func TestDeletingAllGroupsCostsTheProtectionAndNoRule(t *testing.T) {
	t.Parallel()
	b, a := protected(t)
	must.Pass(t, b.Exec(t.Context(), "ovs-ofctl -O OpenFlow14 del-groups br0"))
	a.await(t, rule.BypassCookie)
	b.sends(t, servicePacket, leavesEast)
	a.Install([]*pb.Flow{eastByNorth.Flow()}, nil)
	a.Fence([]string{"north"})
	b.sends(t, servicePacket, leavesByNorth)
}

func TestAProtectionThatIsAlteredIsReportedAsBroken(t *testing.T) {
	t.Parallel()
	b, a := protected(t)
	must.Pass(t, b.Exec(t.Context(), "ovs-ofctl -O OpenFlow14 mod-flows br0 table=253,cookie=%#x/-1,actions=output:2", rule.BypassCookie))
	a.await(t, rule.BypassCookie, ":2")
	if !slices.ContainsFunc(slices.Collect(a.Flows()), func(f *pb.Flow) bool {
		p, whole := rule.ParseProtection(f)
		return p.Port == "east" && !whole
	}) {
		t.Error("the controllers would not replace it")
	}
}

func TestAProtectionAndItsGroupGoWithEitherPort(t *testing.T) {
	t.Parallel()
	for _, port := range []string{"east", "north"} {
		b, a := protected(t)
		must.Pass(t, b.Configure(t.Context(), "del-port %s", port))
		must.Pass(t, testbed.Until(t.Context(), func() error {
			flows, groups := slices.Collect(a.Flows()), b.groups(t)
			if strings.Contains(groups, "type=ff") || slices.ContainsFunc(flows, func(f *pb.Flow) bool { return f.Cookie == rule.BypassCookie }) {
				return fmt.Errorf("without %s the bridge has %v and:\n%s", port, flows, groups)
			}
			return nil
		}))
	}
}

func TestAnExemptServiceTakesNoBypassAndAnotherDoes(t *testing.T) {
	t.Parallel()
	b, a := protected(t)
	must.Pass(t, b.Configure(t.Context(), "set Port east protected=true"))
	exemption := rule.Exemption(1).Flow()
	a.Install([]*pb.Flow{entrance(2, "east"), exemption}, nil)
	a.reports(t, entrance(2, "east"), exemption, rule.UnknownRing())
	a.stop()
	must.Pass(t, b.Exec(t.Context(), "ip link set dev far-east down"))
	b.sends(t, "in_port=LOCAL,ip,nw_dst=10.2.0.1", leavesByNorth)
	b.sends(t, servicePacket, `(?s)output port is 1\s.*Datapath actions: [^\n]*`+ovs.TokenOut+`[^\n]*bos=1,eth_type=0x8847\),\d+\n`)

	a = attach(t, ovs.Config{Socket: b.Socket(), BFD: ovs.NoBFD})
	a.Fence([]string{"east", "north"})
	a.reports(t, exemption)
	a.Install(nil, []*pb.Flow{exemption})
	b.sends(t, servicePacket, leavesByNorth)
}

func TestAFullTableTakesATurnOnlyWithItsExemption(t *testing.T) {
	t.Parallel()
	b, a := protected(t)
	a.Install([]*pb.Flow{entrance(2, "north")}, nil)
	a.reports(t, entrance(2, "north"))
	b.fill(t)
	must.Pass(t, b.Exec(t.Context(), "ip link set dev far-east down"))
	a.Install([]*pb.Flow{entrance(3, ""), entrance(2, "east"), rule.Exemption(2).Issued(7)}, nil)
	a.reports(t, entrance(2, "east"))
	const packet = "in_port=LOCAL,ip,nw_dst=10.2.0.1"
	if way := b.sends(t, packet, "Datapath actions"); regexp.MustCompile(leavesByNorth).MatchString(way) {
		t.Fatal("it takes the bypass:", way)
	}
	a.Install([]*pb.Flow{rule.Exemption(2).Issued(8)}, nil)
	a.reports(t, rule.Exemption(2).Issued(8))
	a.Install([]*pb.Flow{rule.Exemption(2).Lapsed()}, nil)
	b.sends(t, packet, leavesByNorth)
}

// Open vSwitch aborts if it has to undo the deletion of a group that a flow named.
func TestABridgeOutlivesARefusedChangeThatRemovesAProtection(t *testing.T) {
	t.Parallel()
	b, a := protected(t)
	b.fill(t)
	must.Pass(t, b.Exec(t.Context(), "ip link set dev far-east down"))
	b.sends(t, servicePacket, leavesByNorth)
	a.Install([]*pb.Flow{entrance(3, "")}, []*pb.Flow{eastByNorth.Flow()})
	b.sends(t, servicePacket, "Datapath actions: drop")
}

func TestAProtectionThatAnEarlierAgentLeftHeedsExemptions(t *testing.T) {
	t.Parallel()
	b, a := protected(t)
	a.stop()
	flow := must.Get(b.Output(t.Context(), "ovs-ofctl -O OpenFlow14 --no-stats dump-flows br0 table=%d,cookie=%#x/-1", rule.StampTable, rule.BypassCookie))
	earlier := regexp.MustCompile(`[^,]+,resubmit\(,252\),`).ReplaceAllString(strings.Join(strings.Fields(flow), ","), "")
	must.Pass(t, b.Exec(t.Context(), "ovs-ofctl -O OpenFlow14 add-flow br0 %s", earlier))
	a = attach(t, ovs.Config{Socket: b.Socket(), BFD: ovs.NoBFD})
	a.Fence([]string{"east", "north"})
	a.Install([]*pb.Flow{rule.Exemption(1).Flow()}, nil)
	a.reports(t, eastByNorth.Flow())
	b.sends(t, servicePacket, `output port is 1\s`)
}
