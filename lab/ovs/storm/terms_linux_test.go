package storm

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/lab/ovs/outside"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

// end is a port outside and a VLAN, written SWITCH.PORT[:VLAN].
type end struct {
	port string
	vlan uint16
}

func at(text string) end {
	port, vlan, _ := strings.Cut(text, ":")
	number, _ := strconv.ParseUint(vlan, 10, 12) // None is 0.
	return end{port, uint16(number)}
}

func (e end) sw() string {
	sw, _, _ := strings.Cut(e.port, ".")
	return sw
}

func (e end) name() string { return e.port[len(e.sw())+1:] }

// handsOver says that the port is in the operator's bridge, so that the end has none in the plan.
func (e end) handsOver() bool { return e.name() == uplink }

// caller is the UDP port from which the tenant at this end, and no other, opens connections.
func (e end) caller() uint16 { return uint16(20000 + crc32.ChecksumIEEE(fmt.Append(nil, e))%10000) }

type service struct {
	name         string
	prefix       netip.Prefix
	from, to     end
	avoids, twin string
	mac          string
	// line, unless empty, names the Ethernet line that this is a direction of. Its prefix then only says what is sent.
	line, bandwidth string
}

// isPlanned is false for a line's way back, which comes with its way there.
func (s service) isPlanned() bool { return s.line == "" || s.line == s.name }

// delivers returns the frame that must leave for a datagram. Only a line keeps the sender's inner tags.
func (s service) delivers(d *datagram) outside.Frame {
	inner := datagram{Packet: d.Packet}
	if s.line != "" {
		inner.tags = d.tags[1:]
	}
	return inner.frame().Tagged(s.to.vlan)
}

func (s service) flag() string {
	text := fmt.Sprintf("--service=%s,%s,%s,%s", s.name, map[bool]any{false: s.prefix, true: client.EthernetLine}[s.line != ""], s.from.sw(), s.to.sw())
	column := func(has bool, name string, value any) {
		if has {
			text += fmt.Sprintf(",%s=%v", name, value)
		}
	}
	column(!s.from.handsOver(), "from_port", s.from.name())
	column(s.from.vlan != 0, "from_vlan", s.from.vlan)
	column(!s.to.handsOver(), "to_port", s.to.name())
	column(!s.to.handsOver() && s.line == "", "to_mac", cmp.Or(s.mac, testbed.HostMAC))
	column(s.to.vlan != 0, "to_vlan", s.to.vlan)
	column(s.avoids != "", "avoid_switches", s.avoids)
	column(s.bandwidth != "", "bandwidth", s.bandwidth)
	column(s.twin != "", "diverse_from", s.twin)
	return text
}

// terms are what the plan says at one time. They are never changed in place.
type terms struct {
	services []service
	// via has the roles that packets between west and east must pass, as a policy lists them.
	via string
	// lines says that two Ethernet lines were among the first services.
	lines bool
}

func newService(name, prefix, from, to string) service {
	return service{name: name, prefix: netip.MustParsePrefix(prefix), from: at(from), to: at(to)}
}

// narrow lies within the prefix of wide, which leaves it out while both are there.
var narrow = newService("narrow", "10.2.1.0/24", "w.red", "e.red:7")

func firstTerms(lines bool) terms {
	t := terms{via: "firewall", lines: lines}
	for _, tenant := range [][3]string{
		{"red", "w.red", "e.red"}, {"blue", "w.trunk:100", "e.trunk:200"}, {"green", "w.trunk:200", "e.trunk:100"},
		{"near", "f1.red", "e.trunk:400"}, {"gold", "w.trunk:300", "e.trunk:300"}, {"any", "w.uplink", "e.uplink"},
	} {
		name, west, east := tenant[0], tenant[1], tenant[2]
		t.services = append(t.services, newService(name, "10.2.0.0/24", west, east), newService(name+"-back", "10.1.0.0/24", east, west))
	}
	t.services = append(t.services, narrow,
		newService("red6", "fd02::/48", "w.red", "e.red"), newService("red6-back", "fd01::/48", "e.red", "w.red"),
		newService("blue6", "fd02::/48", "w.trunk:100", "e.trunk:200"), newService("blue6-back", "fd01::/48", "e.trunk:200", "w.trunk:100"),
		newService("wide", "10.2.0.0/16", "w.red", "w.side:100"), newService("short", "10.2.0.0/24", "w.trunk:500", "w.side"),
		newService("grey", "10.2.0.0/24", "w.trunk:400", "e.trunk:500"), newService("roaming", "10.2.0.0/24", "w.side:200", "e.side:300"),
		newService("main", "10.3.0.0/24", "w.trunk:600", "e.side:100"), newService("spare", "10.3.1.0/24", "w.trunk:600", "e.side:200"))
	t.named("gold").avoids, t.named("gold-back").avoids, t.named("grey").avoids = "f1", "f1", "a"
	t.named("main").twin, t.named("spare").twin = "spare", "main"
	if lines {
		t.addLine("bank", "w.trunk:700", "e.side:800", "1G")
		t.addLine("shop", "w.trunk:800", "e.side:700", "")
	}
	return t
}

func (t *terms) addLine(name, west, east, bandwidth string) {
	there, back := newService(name, "10.2.0.0/24", west, east), newService(name+"-back", "10.1.0.0/24", east, west)
	there.line, there.bandwidth, back.line = name, bandwidth, name
	t.services = append(t.services, there, back)
}

func (t terms) named(name string) *service {
	if i := slices.IndexFunc(t.services, func(s service) bool { return s.name == name }); i >= 0 {
		return &t.services[i]
	}
	return nil
}

func (t terms) clone() terms { return terms{slices.Clone(t.services), t.via, t.lines} }

// changed returns terms that differ in one way.
func (t terms) changed(dice *rand.Rand) terms {
	t = t.clone()
	switch kind := dice.IntN(6); {
	case kind < 2:
		t.via = pick(dice, slices.DeleteFunc([]string{"firewall", "ids;firewall", "firewall;ids", ""}, func(via string) bool { return via == t.via })...)
	case kind == 2 && t.named(narrow.name) == nil:
		t.services = append(t.services, narrow)
	case kind == 2:
		t.services = slices.DeleteFunc(t.services, func(s service) bool { return s.name == narrow.name })
	case kind == 3:
		grey, roaming := t.named("grey"), t.named("roaming")
		grey.to, roaming.to = roaming.to, grey.to
	case kind == 4 && t.via != "": // Only then is the former path sure to be unlawful. A lawful one keeps its backups for 3 s.
		other := map[string]string{"f1": "f2", "f2": "f1"}[t.named("gold").avoids]
		t.named("gold").avoids, t.named("gold-back").avoids = other, other
	default:
		t.named(pick(dice, "red", "blue", "gold", "main", "wide")).mac = fmt.Sprintf("06:00:00:01:%02x:%02x", dice.IntN(256), dice.IntN(256))
	}
	return t
}

// flagsFrom returns those of the change that leads from other terms to these.
func (t terms) flagsFrom(before terms) (flags []string) {
	for _, s := range t.services {
		if s.isPlanned() && !slices.Contains(before.services, s) {
			flags = append(flags, s.flag())
		}
	}
	for _, s := range before.services {
		if t.named(s.name) == nil {
			flags = append(flags, "--remove-service="+s.name)
		}
	}
	for _, regions := range []string{"west,east", "east,west"} {
		roles := strings.Split(t.via, ";")
		if t.lines && regions == "east,west" { // A line is down unless one policy is the other's reverse.
			slices.Reverse(roles)
		}
		if t.via == "" && before.via != "" {
			flags = append(flags, "--remove-policy="+regions)
		} else if t.via != before.via {
			flags = append(flags, "--policy="+regions+","+strings.Join(roles, ";"))
		}
	}
	return flags
}

// serviceFor returns the service that a datagram belongs to, or nil.
func (t terms) serviceFor(d *datagram) (best *service) {
	for i, s := range t.services {
		if s.from == d.circuit() && (s.line != "" || s.prefix.Contains(d.To)) && (best == nil || s.prefix.Bits() > best.prefix.Bits()) {
			best = &t.services[i]
		}
	}
	return best
}

// stopper returns the symptom of a datagram that a service delivers though a filter must drop it, or nothing.
func (t terms) stopper(s *service, d *datagram) symptom {
	passes := func(role string) bool {
		return (s.from.sw() == "e") != (s.to.sw() == "e") && strings.Contains(t.via, role)
	}
	port := map[bool]uint16{true: d.ToPort}[d.Offset == 0] // A rule on ports cannot judge a later fragment.
	switch {
	case d.host == spoofedHost && screened(d.sender):
		return pastIngress
	case passes("firewall") && (d.host == deniedHost || port == barred || port == barredByAppliance):
		return pastFirewall
	case passes("firewall") && d.host == trackedHost && d.FromPort == tracked && d.ToPort != s.to.caller():
		return uninvited
	case passes("ids") && port == barredByInspection:
		return pastInspection
	}
	return ""
}

func pick[T any](dice *rand.Rand, from ...T) T { return from[dice.IntN(len(from))] }
