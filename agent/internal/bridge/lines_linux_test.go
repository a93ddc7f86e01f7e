package bridge

import (
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/agent/internal/layout"
	"github.com/cairn-sdn/cairn/internal/state/foreign"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/internal/switches/pipeline"
	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// screenedLine is a switch with a line from the sender's port, which has an ingress filter, to red's.
type screenedLine struct {
	*lone
	to *socket
	// size is that of the last datagram. Each has its own.
	size int
}

func newScreenedLine(t *testing.T) *screenedLine {
	s := &screenedLine{lone: newLone(t)}
	s.adopt(sender, layout.Use{Role: layout.Tenant, Filtered: true})
	s.adopt("red", layout.Use{Role: layout.Tenant})
	s.to = s.listen("red", openPort)
	s.decide(segment.Rule{
		Service: 1, Ingress: &segment.Circuit{Port: sender, VLAN: segment.WholePort}, Screen: new(segment.Inspection),
		Deliver: &segment.Delivery{Circuit: segment.Circuit{Port: "red", VLAN: segment.WholePort}},
	})
	return s
}

func sourceOf(port string) string {
	address := pipeline.SourceAtFilter(port)
	return net.HardwareAddr(address[:]).String()
}

// send sends a datagram from a MAC address, under some tags, and returns its size.
func (s *screenedLine) send(source, tags string) int {
	s.size++
	s.inject(sender, strings.ReplaceAll(hostMAC+source, ":", "")+tags+"0800"+datagram(s.size))
	return s.size
}

// await returns once a datagram with no tag has come.
func (s *screenedLine) await() {
	first := s.size + 1
	s.until(func() bool {
		s.send("06:00:00:00:00:09", "")
		for size := first; size <= s.size; size++ {
			if s.to.has(size) {
				return true
			}
		}
		return false
	})
}

// bar has the filter drop the port's datagrams with a priority of 1, which no others have.
func bar() string {
	return fmt.Sprintf("priority=9,dl_src=%s,udp,vlan_tci=0x3000,actions=drop", sourceOf(sender))
}

const barredTag = "81002000"

func (s *screenedLine) reports(c segment.Condition) bool { return s.worker.report.has(c.Entry().Key) }

func TestALineGetsItsPortsVerdictWhateverItsSourceAndTags(t *testing.T) {
	s := newScreenedLine(t)
	for range 2 {
		must.Pass(t, s.bridge.Reload(t.Context(), "cairn-ingress", "priority=20,dl_src="+sourceOf("red")+",actions=in_port", bar(), "priority=1,dl_src="+sourceOf(sender)+",actions=in_port"))
		s.await()
		barred := []int{s.send("06:00:00:00:00:09", barredTag), s.send(sourceOf("red"), barredTag), s.send(sourceOf(sender), barredTag+"81000000")}
		s.await()
		for i, size := range barred {
			if s.to.has(size) {
				t.Errorf("the barred frame %d has passed", i)
			}
		}
	}
}

func TestARuleForUntaggedFramesIsCopiedAndCountsALinesDrops(t *testing.T) {
	s := newScreenedLine(t)
	must.Pass(t, s.bridge.Reload(t.Context(), "cairn-ingress", "cookie=7,"+bar(), "priority=1,dl_src="+sourceOf(sender)+",dl_vlan=0xffff,actions=in_port"))
	s.await()
	// Only a flow that counts packets puts off its idle timeout.
	s.until(func() bool {
		s.size = 0
		s.send("06:00:00:00:00:09", barredTag)
		return !strings.Contains(must.Get(s.bridge.Flows(t.Context(), "dump-flows cairn-ingress cookie=7/-1")), "n_packets=0,")
	})
}

func TestARuleThatCannotBeCopiedShutsOnlyItsOwnPortsLines(t *testing.T) {
	s := newScreenedLine(t)
	s.adopt("other", layout.Use{Role: layout.Tenant, Filtered: true})
	circuit := segment.Circuit{Port: "other", VLAN: 7}
	s.decide(segment.Rule{Service: 2, Ingress: &circuit, Screen: &segment.Inspection{Tenant: [16]byte{1}}, Deliver: &segment.Delivery{Circuit: circuit}})
	// Only OpenFlow 1.0 allows this action in a flow that asks for no IP.
	must.Pass(t, s.bridge.Exec(t.Context(), "ovs-ofctl -O OpenFlow10 add-flow cairn-ingress dl_src=%s,actions=dec_ttl,in_port", sourceOf("other")))
	must.Pass(t, s.bridge.Exec(t.Context(), "ovs-ofctl add-flow cairn-ingress dl_src=%s,actions=in_port", sourceOf(sender)))
	s.until(func() bool {
		return s.reports(segment.Condition{Kind: segment.FilterLost, Port: "other"}) && !s.reports(segment.Condition{Kind: segment.FilterLost, Port: sender})
	})
	s.await()
}

func TestALineWhoseFilterHasNoRoomForItsFlowsIsShutAndReported(t *testing.T) {
	s, lost := newScreenedLine(t), segment.Condition{Kind: segment.FilterLost, Port: sender}
	must.Pass(t, s.bridge.Change(t.Context(), "--id=@t create Flow_Table flow_limit=1 overflow_policy=refuse -- set Bridge cairn-ingress flow_tables:1=@t"))
	must.Pass(t, s.bridge.Reload(t.Context(), "cairn-ingress", "actions=resubmit(,1),in_port"))
	s.await()
	s.until(func() bool { return !s.reports(lost) })
	must.Pass(t, s.bridge.Exec(t.Context(), "ovs-ofctl add-flow cairn-ingress table=1,dl_src=%s,udp,actions=exit", sourceOf(sender)))
	s.until(func() bool { return s.reports(lost) })
	if flows := must.Get(s.bridge.Flows(t.Context(), "dump-flows cairn-ingress")); strings.Count(flows, "pkt_mark") != len(pipeline.FilterFlows) {
		t.Errorf("the line still has a gate among %s", flows)
	}
	must.Pass(t, s.bridge.Exec(t.Context(), "ovs-ofctl del-flows cairn-ingress table=1"))
	s.await()
	s.until(func() bool { return !s.reports(lost) })
}

func TestOnlyAPermitThatAFrameMeetsLetsItPassUnread(t *testing.T) {
	const hidden = "8100000081000000"
	s := newScreenedLine(t)
	own := []string{"priority=9,dl_src=" + sourceOf(sender) + ",actions=load:1->reg0,goto_table:1", "table=1,priority=9,udp,tp_dst=23,actions=drop", "table=1,priority=0,actions=in_port"}
	for _, others := range [][]string{
		{"priority=1,dl_type=0x8100,actions=in_port"}, {"priority=1,actions=goto_table:2", "table=2,dl_type=0x8100,actions=in_port"}, {"table=1,priority=5,reg0=2,dl_type=0x8100,actions=in_port"}, {"table=1,priority=5,dl_vlan=9,dl_type=0x8100,actions=in_port"},
	} {
		must.Pass(t, s.bridge.Reload(t.Context(), "cairn-ingress", append(others, own...)...))
		s.await()
		barred := s.send("06:00:00:00:00:09", hidden)
		if s.await(); s.to.has(barred) {
			t.Errorf("a frame has passed unread by %q", others)
		}
	}
	for _, filter := range [][]string{
		append(own, "table=1,priority=5,reg0=1,dl_type=0x8100,actions=in_port"), {own[0], own[2], "dl_src=" + sourceOf("red") + ",actions=goto_table:2", "table=2,udp,actions=drop"},
	} {
		must.Pass(t, s.bridge.Reload(t.Context(), "cairn-ingress", filter...))
		must.Get(s.bridge.Ask(t.Context(), "revalidator/purge"))
		first := s.size + 1
		s.until(func() bool {
			s.size = first - 1
			return s.to.has(s.send("06:00:00:00:00:09", hidden))
		})
	}
}

func TestNoCopyOfARuleLapsesBeforeItButToLoseFrames(t *testing.T) {
	s, port := newScreenedLine(t), "dl_src="+sourceOf(sender)
	permit := "priority=5,hard_timeout=1001,tcp," + port + ",actions=in_port"
	must.Pass(t, s.bridge.Reload(t.Context(), "cairn-ingress", "hard_timeout=1000,"+bar(), permit, "priority=5,hard_timeout=1002,arp,"+port+",actions=goto_table:1", "priority=0,actions=in_port"))
	s.await()
	derived := func(match string) string {
		return must.Get(s.bridge.Flows(t.Context(), "dump-flows cairn-ingress cookie=0xca12000000000000/-1,%s", match))
	}
	if strings.Contains(derived("udp")+derived("arp"), "hard_timeout") || !strings.Contains(derived("tcp"), "hard_timeout=1001") || !strings.Contains(derived(""), "hard_timeout=1002") {
		t.Errorf("the line has the flows\n%s", derived(""))
	}
	monitor := must.Get(s.config.Switch.Daemon.Monitor(t.Context(), layout.IngressBridge, func(c openflow.Change) {
		if c.HardTimeout == 1001 && pipeline.IsDerivedFlow(c.Flow) {
			s.rules <- struct{}{}
		}
	}))
	defer monitor.Close()
	<-s.rules
	must.Pass(t, s.bridge.Exec(t.Context(), "ovs-ofctl add-flow cairn-ingress %s", permit))
	s.until(func() bool { return len(s.rules) > 0 })
}

func TestOffloadedPacketsAreNotMeasured(t *testing.T) {
	s := site{sight: sight{Layout: &layout.Layout{Userspace: true, Offloads: true, Ports: map[string]layout.Port{
		"p": {Use: layout.Use{Role: layout.Tenant}, MTU: 1500}, "l": {Use: layout.Use{Role: layout.Link}, MTU: 2000},
	}}, present: map[string]bool{"p": true, "l": true}}}
	if sw := s.pipeline(); sw.Ports["p"].MTU != 0 || sw.Links["l"].TwinMTU != 0 || sw.Links["l"].MTU != 2000 {
		t.Errorf("the ports are %+v and %+v", sw.Ports, sw.Links)
	}
}

func TestFixedFlowsThatDoNotFitAreReportedAsAFullTable(t *testing.T) {
	s := newLone(t)
	must.Pass(t, s.bridge.Change(t.Context(), fmt.Sprintf("--id=@t create Flow_Table flow_limit=1 overflow_policy=refuse -- set Bridge cairn flow_tables:%d=@t", pipeline.Inspect)))
	must.Pass(t, s.bridge.Exec(t.Context(), "ovs-ofctl del-flows cairn"))
	s.until(func() bool { return s.worker.report.has(segment.Condition{Kind: segment.TableFull}.Entry().Key) })
}

func TestARuleForAPortBindsItsLinesWhileTheAgentIsDead(t *testing.T) {
	s := newScreenedLine(t)
	must.Pass(t, s.bridge.Reload(t.Context(), "cairn-ingress", "priority=0,actions=in_port"))
	s.await()
	s.stop()
	must.Pass(t, s.bridge.Exec(t.Context(), "ovs-ofctl add-flow cairn-ingress %s", bar()))
	must.Get(s.bridge.Ask(t.Context(), "revalidator/purge"))
	barred := s.send("06:00:00:00:00:09", barredTag)
	s.await()
	known.Wrong(t, "added-rule-waits-for-agent", s.to.has(barred), false, true)
}

func TestATagOf8021adEntersNoVLANOnABridgeThatReadsTwo(t *testing.T) {
	s := &screenedLine{lone: newLone(t)}
	must.Pass(t, s.bridge.Change(t.Context(), "set Open_vSwitch . other_config:vlan-limit=2"))
	for _, name := range []string{sender, "red", "blue"} {
		s.adopt(name, layout.Use{Role: layout.Tenant})
	}
	line := func(service uint32, vlan segment.VLAN, to string) segment.Rule {
		return segment.Rule{
			Service: service, Ingress: &segment.Circuit{Port: sender, VLAN: vlan}, Screen: new(segment.Inspection),
			Deliver: &segment.Delivery{Circuit: segment.Circuit{Port: to, VLAN: segment.WholePort}},
		}
	}
	s.decide(line(1, segment.Untagged, "blue"), line(2, 7, "red"))
	red := s.listen("red", openPort)
	const forged, sound = 1, 2
	// The second sound frame comes after a forged one that has met the rule.
	for _, last := range []int{sound + 1, sound} {
		s.until(func() bool {
			s.size = forged - 1
			s.send("06:00:00:00:00:09", "88a80007")
			s.size = last - 1
			s.send("06:00:00:00:00:09", "81000007")
			return red.has(last)
		})
	}
	known.Wrong(t, "802.1ad-tag-enters-vlan", red.has(forged), false, true)
}

func TestALostIngressFilterIsReportedWithItsPort(t *testing.T) {
	s := site{sight: sight{Layout: &layout.Layout{Ingress: true, Waypoint: true, Handover: true, HandoverFiltered: true, Ports: map[string]layout.Port{
		"p": {Use: layout.Use{Role: layout.Tenant, Filtered: true}, Number: pipeline.LastPort},
	}}, present: map[string]bool{"p": true}}, ingress: filterState{usable: true}, waypoint: filterState{usable: true, hasFlows: true}}
	sw := s.pipeline()
	for n, want := range map[need]segment.Condition{
		{needsScreen, "p"}: {Kind: segment.FilterLost, Port: "p"}, {needsScreen, ""}: {Kind: segment.FilterLost, Port: foreign.HandOver}, {kind: needsWaypoint}: {},
	} {
		if got := s.fault(n, &sw); got != want {
			t.Errorf("%v has the fault %v, not %v", n, got, want)
		}
	}
}
