package trial

import (
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/lab/ovs/outside"
)

var (
	red     = service{number: 1, from: end{"a.red", 100}, to: end{"e.red", 310}, prefix: "10.2.0.0/24", way: usualWay}
	red6    = service{number: 2, from: red.from, to: red.to, prefix: "fd02::/64", way: usualWay}
	blue    = service{number: 1<<segment.ServiceBits - 1, from: end{"a.blue", 0}, to: end{"e.blue", 0}, prefix: "10.2.0.0/24", way: usualWay}
	line    = service{number: 4, from: end{"a.line", segment.WholePort}, to: end{"e.line", segment.WholePort}, way: usualWay}
	subLine = service{number: 5, from: end{"a.red", 200}, to: end{"e.red", 220}, way: usualWay}

	web, web6, telnet, telnet6 = outside.To("10.2.0.2", 443), outside.To("fd02::2", 443), outside.To("10.2.0.2", 23), outside.To("fd02::2", 23)

	arp = outside.Ethernet(0x0806, append(outside.Words(1, 0x0800, 0x0604, 1), outside.Payload(60)...))
)

func (s service) by(way string) service {
	s.way = way
	return s
}

func (s service) reversed(prefix string) service {
	return service{number: s.number ^ 1<<20, from: s.to, to: s.from, prefix: prefix, way: wayBack}
}

// tracking is a filter that tracks connections, drops the port 23, and passes frames with further tags unread.
var tracking = []string{
	pass, passWrapped, "priority=9,udp,tp_dst=23,actions=drop", "priority=9,udp6,tp_dst=23,actions=drop",
	"priority=5,ip,actions=ct(commit," + inZone + ",table=1)", "priority=5,ipv6,actions=ct(commit," + inZone + ",table=1)",
	"table=1,ct_state=+trk,actions=in_port",
}

// everyKind has probes for red, red6, blue, line and subLine under the filter tracking.
func everyKind() []probe {
	return []probe{
		red.carries(web.Frame()), red6.carries(web6.Frame()), blue.carries(web.Frame()), blue.carries(web.Sized(1500).Frame()),
		line.carries(web.Frame()), line.carries(arp), line.carries(web.Frame().Tagged(7)), line.carries(web.Sized(1500).Frame().Tagged(7, 8)),
		subLine.carries(web.Frame()), subLine.carries(web6.Frame().Tagged(9)),
		red.drops(telnet.Frame()), red6.drops(telnet6.Frame()), blue.drops(telnet.Frame()), line.drops(telnet.Frame()), line.drops(telnet.Frame().Tagged(7)),
	}
}

type trial struct {
	name string
	run  func(*network)
}

func TestFeatures(t *testing.T) {
	newNetwork(t).try(t, []trial{
		{"every kind of packet", carriesEveryKind},
		{"dead links and switches", goesRoundFailures},
		{"classes", takesOnlyItsClassesBackups},
		{"cost", takesOneBackupALegUnderACost},
		{"a failure between two headers", findsTheNextHopInTheNextHeader},
		{"the longest leg on the longest backup", fitsTheMTU},
		{"parallel links", sharesLoadByFlow},
		{"legs' tags", takesOnlyTheLegsTag},
		{"link frames and tokens", tellsLinksFromTenants},
		{"narrower claims", leavesOutNarrowerClaims},
		{"tags of a customer's own", keepsTagsInTheirCircuit},
		{"zones", keepsTenantsConnectionsApart},
		{"fragments", letsNoFragmentSlipPast},
		{"filters that err", dropsWhatAFilterSpoils},
		{"an appliance", crossesAnAppliance},
		{"oversize frames", dropsOnlyWhatIsTooLarge},
		{"the hand-over", handsOverOnce},
		{"twins", carriesTheOperatorsTraffic},
		{"the cache in transit", sharesTheTransitCache},
		{"two hosts on a line", joinsTwoHosts},
		{"backups, nested headers, frames and ct together", joinsEverything},
	})
}

func (n *network) try(t *testing.T, trials []trial) {
	for _, trial := range trials {
		t.Run(trial.name, func(t *testing.T) {
			n := n.in(t)
			n.reset()
			trial.run(n)
		})
	}
}

func carriesEveryKind(n *network) {
	n.add(red, red6, blue, line, subLine)
	n.operate("fw", "filter", tracking...)
	n.apply()
	n.expect(everyKind()...)
}

// joinsEverything also has the deepest case: at fw a long backup ends, the leg ends, the filter uses ct, and the next hop is dead.
func joinsEverything(n *network) {
	long := "a" + strings.Repeat(" x a", 14) + " b fw* d e" + strings.Repeat(" x e", 5)
	for _, s := range []service{red, red6, blue, line, subLine} {
		n.add(s.by(long))
	}
	n.protect(0, "a b fw", "a"+strings.Repeat(" x a", 7)+" x fw")
	n.protect(0, "fw d e", "fw x a x e")
	n.operate("fw", "filter", tracking...)
	n.apply()
	n.expect(everyKind()...)
	n.cut("b")
	n.expect(everyKind()...)
	n.cut("d")
	n.expect(everyKind()...)
}
