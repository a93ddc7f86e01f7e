package bridge

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/agent/internal/describe"
	"github.com/cairn-sdn/cairn/agent/internal/layout"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/internal/switches/pipeline"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func policed(service uint32, prefix netip.Prefix) segment.Rule {
	r := ingress(service, "", prefix, 1)
	r.Chain.Stops = []segment.Stop{{Switch: 0}, {Switch: 1, Filter: true}, {Switch: 2}}
	return r
}

func TestAHoldIsOnlyForPacketsThatWouldGoRoundAWaypoint(t *testing.T) {
	const host, uplink, handOver = 1, 2, 3
	names := describe.Names{host: "host", uplink: "uplink", handOver: layout.FarHandover}
	to := func(prefix string, actions ...openflow.Action) openflow.Flow {
		return openflow.Flow{Match: openflow.BoundFor(netip.MustParsePrefix(prefix)), Actions: actions}
	}
	prefix, route := netip.MustParsePrefix("10.2.0.0/24"), to("0.0.0.0/0", openflow.Output(uplink))
	const normal, controller, arp, ipv4, ipv6 = 0xfffffffa, 0xfffffffd, uint16(0x806), uint16(0x800), uint16(0x86dd)
	ofType := func(ethType uint16, action openflow.Action, more ...openflow.Field) []openflow.Flow {
		return []openflow.Flow{route, {Match: append(more, openflow.Exactly(openflow.EthType, ethType)), Actions: []openflow.Action{action}}}
	}
	udp, broadcast := openflow.Exactly(openflow.IPProto, uint8(17)), openflow.Exactly(openflow.EthDst, [6]byte{255, 255, 255, 255, 255, 255})
	firewalled := []segment.Rule{policed(1, prefix)}
	for name, c := range map[string]struct {
		rules []segment.Rule
		flows []openflow.Flow
		holds int
	}{
		"a default route":                      {firewalled, []openflow.Flow{route}, 1},
		"another prefix is handed":             {firewalled, []openflow.Flow{route, to("10.3.0.0/16", openflow.Output(handOver))}, 1},
		"another service ends here":            {append(firewalled[:1:1], segment.Rule{Payload: segment.Payload{Prefix: prefix}, Deliver: new(segment.Delivery)}), []openflow.Flow{route}, 2},
		"a part of it is handed":               {firewalled, []openflow.Flow{route, to("10.2.0.7/32", openflow.Output(handOver))}, 0},
		"a group may hand it over":             {firewalled, []openflow.Flow{route, to("10.0.0.0/8", openflow.ToGroup(1))}, 0},
		"ARP is switched":                      {firewalled, ofType(arp, openflow.Output(normal)), 1},
		"IPv6 is handed":                       {firewalled, ofType(ipv6, openflow.Output(handOver)), 1},
		"UDP is switched":                      {firewalled, ofType(ipv4, openflow.Output(normal), udp), 1},
		"broadcasts are switched":              {firewalled, ofType(ipv4, openflow.Output(normal), broadcast), 1},
		"IPv4 is switched":                     {firewalled, ofType(ipv4, openflow.Output(normal)), 0},
		"UDP is handed":                        {firewalled, ofType(ipv4, openflow.Output(handOver), udp), 0},
		"UDP goes to a group":                  {firewalled, ofType(ipv4, openflow.ToGroup(1), udp), 0},
		"UDP goes to a controller":             {firewalled, ofType(ipv4, openflow.Output(controller), udp), 1},
		"UDP goes where it cannot be followed": {firewalled, ofType(ipv4, openflow.Resubmit(3), udp), 0},
		"only ARP is routed":                   {firewalled, ofType(arp, openflow.Output(uplink))[1:], 0},
		"nothing routes it":                    {firewalled, []openflow.Flow{to("10.3.0.0/16", openflow.Output(uplink))}, 0},
		"no waypoint can be skipped":           {[]segment.Rule{ingress(1, "", prefix, 1)}, []openflow.Flow{route}, 0},
	} {
		var h handed
		for _, r := range c.rules {
			h.count(&r, +1)
		}
		if got, held := h.holds(c.flows, names); len(got) != c.holds || held[prefix] != (c.holds > 0) {
			t.Errorf("%s: the changes are %v", name, got)
		}
	}
}

func TestAServiceWhoseHandOverIsLostIsHeldUntilThatIsBack(t *testing.T) {
	s := newLone(t)
	s.until(func() bool { return s.worker.ports.look().Handover })
	var rules []segment.Item
	for i, prefix := range []string{"0.0.0.0/0", "10.2.0.7/32", "fd02::/64"} {
		rules = append(rules, policed(uint32(i+1), netip.MustParsePrefix(prefix)))
	}
	s.decide(rules...)
	holds := func(want int) {
		t.Helper()
		s.until(func() bool {
			flows, names, _ := s.worker.operator.watches[0].Listed()
			changes, _ := s.worker.holder.handed.Load().holds(flows, names)
			reported := s.worker.report.has(segment.Condition{Kind: segment.Held, Port: "fd02::/64"}.Entry().Key)
			return strings.Count(must.Get(s.bridge.Flows(t.Context(), "dump-flows br0")), "0xca13") == want && changes == nil && reported == (want > 0)
		})
	}
	must.Pass(t, s.bridge.AddFlow(t.Context(), "priority=1,actions=local"))
	holds(3)
	must.Pass(t, s.bridge.AddFlow(t.Context(), "priority=2,ip,actions=output:to-cairn"))
	holds(1)
	must.Pass(t, s.bridge.Reload(t.Context(), "br0", "priority=1,actions=local"))
	holds(3)
	for _, r := range rules {
		s.worker.book.Install(nil, []*pb.Flow{r.Entry().Flow()})
	}
	holds(0)
}

func TestTheZonesFromBeforeAnApplianceAreCounted(t *testing.T) {
	w := &worker{program: newProgram(pipeline.Tickets{LastWaypoint: 3}), ports: newPorts(0, nil, nil)}
	if w.reserveZones(3); w.zones.Load() != nil {
		t.Error("a boot with no tenant moves the count")
	}
	if w.reserveZones(0); w.zones.Load().Last <= 3 {
		t.Errorf("the database is to keep %d", w.zones.Load().Last)
	}
}
