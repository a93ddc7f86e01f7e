package bridge

import (
	"fmt"
	"net"
	"regexp"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/agent/internal/layout"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// reroute changes the sender's host.
func (s *lone) reroute(lines ...string) {
	for _, line := range lines {
		s.onHost(sender, line)
	}
}

// barrier returns once a datagram that was sent after all before it has come.
func barrier(s *lone, from, to *socket, size int) {
	s.until(func() bool {
		from.send(openPort, size)
		return to.has(size)
	})
}

func TestAFrameThatAServiceDeliveredEntersNoOther(t *testing.T) {
	const floodedBack = 20
	s := newLone(t)
	s.adopt(sender, layout.Use{Role: layout.Tenant})
	s.adopt("red", layout.Use{Role: layout.Tenant})
	from, to := s.listen(sender, 0), s.listen("red", openPort)
	s.carry("red")
	barrier(s, from, to, 10)
	route := "ip neighbour replace 10.1.0.1 lladdr 06:00:00:00:00:01 dev eth0"
	s.reroute("ip link set dev eth0 address 02:ca:12:00:00:00", route)
	from.send(openPort, floodedBack)
	s.reroute("ip link set dev eth0 address "+hostMAC, route)
	if barrier(s, from, to, 30); to.has(floodedBack) {
		t.Error("it was delivered again")
	}
}

func TestTheIngressFilterKnowsAPortByItsSourceAddress(t *testing.T) {
	const asAnother = 20
	s := newLone(t)
	s.adopt(sender, layout.Use{Role: layout.Tenant, Filtered: true})
	s.adopt("red", layout.Use{Role: layout.Tenant})
	from, to := s.listen(sender, 0), s.listen("red", openPort)
	s.carry("red")
	must.Get(s.bridge.Flows(t.Context(), "add-flow cairn-ingress dl_src=%s,actions=in_port", sourceOf("red")))
	s.reroute("ip link set dev eth0 address "+sourceOf("red"), "ip neighbour replace 10.1.0.1 lladdr 06:00:00:00:00:01 dev eth0")
	s.until(func() bool {
		from.send(openPort, asAnother)
		return regexp.MustCompile("lookup=[1-9]").MatchString(must.Get(s.bridge.Output(t.Context(), "ovs-ofctl dump-tables cairn-ingress")))
	})
	must.Get(s.bridge.Flows(t.Context(), "add-flow cairn-ingress dl_src=%s,actions=in_port", sourceOf(sender)))
	if barrier(s, from, to, 30); to.has(asAnother) {
		t.Error("a host has passed by another port's address")
	}
}

func TestANewFilterIsNotSkippedWhileTheAgentIsDead(t *testing.T) {
	const afterwards = 20
	s, ctx := newLone(t), t.Context()
	s.adopt(sender, layout.Use{Role: layout.Tenant})
	s.adopt("red", layout.Use{Role: layout.Tenant})
	s.plug("wall")
	from, to := s.listen(sender, 0), s.listen("red", openPort)
	s.carry("red")
	barrier(s, from, to, 10)
	s.stop()
	must.Pass(t, s.config.Switch.Adopt(ctx, sender, layout.Use{Role: layout.Tenant, Filtered: true}))
	from.send(openPort, afterwards)
	for port, change := range map[openflow.PortNumber]func() error{
		layout.HandoverNumber: func() error { return s.config.Switch.FilterHandover(ctx, true) },
		layout.WaypointNumber: func() error { return s.config.Switch.Adopt(ctx, "wall", layout.Use{Role: layout.Appliance}) },
	} {
		admitted := func() bool {
			return must.Get(s.bridge.Flows(ctx, "--no-stats dump-flows cairn table=0,in_port=%d", port)) != ""
		}
		before := admitted()
		if must.Pass(t, change()); !before || admitted() {
			t.Errorf("the port %d was admitted: %v, and is: %v", port, before, admitted())
		}
	}
	s.start()
	must.Get(s.bridge.Flows(ctx, "add-flow cairn-ingress actions=in_port"))
	if barrier(s, from, to, 30); to.has(afterwards) {
		t.Error("a datagram has passed an empty filter")
	}
}

// The frame with one tag comes first, so that the bridge has cached its way.
func TestASecondTagDoesNotOutlastAServiceWithinOneSwitch(t *testing.T) {
	s := newLone(t)
	must.Pass(t, s.bridge.Configure(t.Context(), "set Open_vSwitch . other_config:vlan-limit=2"))
	s.adopt(sender, layout.Use{Role: layout.Tenant})
	s.adopt("red", layout.Use{Role: layout.Tenant})
	to := s.listen("red", openPort)
	r := ingress(1, sender, prefixOf(0), 1)
	r.Ingress.VLAN = 500
	r.Send, r.Deliver = nil, &segment.Delivery{Circuit: segment.Circuit{Port: "red"}, MAC: [6]byte(must.Get(net.ParseMAC(hostMAC)))}
	s.decide(r)
	send := func(tags string, size int) { s.inject(sender, "060000000001060000000002"+tags+"0800"+datagram(size)) }
	for size := 0; size < 20; size += 2 {
		const one, two = "810001f4", "810001f4" + "81000007"
		arrives := func(size int) { s.until(func() bool { send(one, size); return to.has(size) }) }
		arrives(size)
		send(two, size+1)
		if arrives(100 + size); !to.has(size + 1) { // The host drops one that has a tag.
			t.Fatal("a frame has kept its second tag")
		}
	}
}

// datagram returns, in hex, one from the sender to the open port, with that many bytes.
func datagram(size int) string {
	sum := 0x4500 + 28 + size + 0x4011 + 0x0a01 + 2 + 0x0a00 + 2
	return fmt.Sprintf("4500%04x000000004011%04x0a0100020a000002"+"03e7%04x%04x0000", 28+size, ^sum&0xffff, openPort, 8+size) + strings.Repeat("00", size)
}
