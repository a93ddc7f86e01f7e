package describe_test

import (
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/process/opaque"
	"github.com/cairn-sdn/cairn/internal/state/foreign"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/fleet"
	"github.com/cairn-sdn/cairn/lab/ovs/outside"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
	"github.com/cairn-sdn/cairn/proto/pb"
)

var (
	firstSeed = flag.Uint64("seed", 1, "that of the first round of random flows")
	rounds    = flag.Uint64("rounds", 8, "how many rounds of random flows to try")
)

const sharedVLAN = 7

// ports has those of each operator's bridge. The links make the triangle w fw e, and the way w r e by a bridge that only reports.
// Each switch has a host on the port own, and w and e have a tenant on ten, who shares a VLAN with the operator.
var ports = map[string][]string{
	"w":  {"own", "ten-twin", "to-cairn", "fw-twin", "e-twin", "r-twin"},
	"e":  {"own", "ten-twin", "to-cairn", "fw-twin", "w-twin", "r-twin"},
	"fw": {"own", "to-cairn", "w-twin", "e-twin"},
	"r":  {"own", "w", "e"},
}

// exit is where a packet has left the network, and whether the firewall has had it.
type exit struct {
	port      string
	inspected bool
}

type bench struct {
	*fleet.Fleet
	t       *testing.T
	machine *outside.Machine

	mu sync.Mutex
	// seen is by the packet's number.
	seen []map[exit]bool
}

func newBench(t *testing.T) *bench {
	testbed.Require(t)
	ctx, network := t.Context(), &netfile.Network{
		Switches: []netfile.Switch{
			{Name: "w", Region: "west", Role: netfile.Edge}, {Name: "fw", Region: "west", Role: netfile.Firewall},
			{Name: "r", Region: "west", Role: netfile.Core}, {Name: "e", Region: "east", Role: netfile.Edge},
		},
		Policies: []netfile.Policy{{FromRegion: "west", ToRegion: "east", Via: netfile.Firewall}},
		Services: []netfile.Service{
			{Name: "back", Prefix: netip.MustParsePrefix("10.1.0.0/16"), From: "e", FromPort: "ten", To: "w", ToPort: "ten", ToVLAN: 5, ToMAC: testbed.HostMAC},
			{Name: "pay", Prefix: netip.MustParsePrefix("10.2.0.0/16"), From: "w", FromPort: "ten", To: "e", ToPort: "ten", ToMAC: testbed.HostMAC},
			{Name: "part", Prefix: netip.MustParsePrefix("10.2.1.0/24"), From: "w", FromPort: "ten", To: "e"},
			{Name: "tagged", Prefix: netip.MustParsePrefix("10.2.0.0/15"), From: "w", FromPort: "ten", FromVLAN: 5, To: "e"},
			{Name: "own", Prefix: netip.MustParsePrefix("10.3.0.0/16"), From: "w", To: "e"},
		},
	}
	for _, l := range [][2]string{{"w", "fw"}, {"fw", "e"}, {"w", "e"}, {"w", "r"}, {"r", "e"}} {
		network.Links = append(network.Links, netfile.Link{A: l[0], APort: l[1], B: l[1], BPort: l[0], Cost: 1})
	}
	options := fleet.Options{Options: testbed.Options{Network: network, Controllers: 4, Logs: t.TempDir(), KeepAlive: time.Second}, BFD: ovs.NoBFD, Reporting: []string{"r"}}
	b := &bench{Fleet: must.Get(fleet.New(ctx, options)), t: t, machine: must.Get(outside.New())}
	t.Cleanup(func() { must.Pass(t, errors.Join(b.Close(), b.machine.Close())) })
	for sw, bridge := range b.Bridges {
		uses := b.Planned(sw)
		for port := range uses {
			uses[port] = ovs.Use{Role: ovs.Link, Twin: true}
		}
		for _, port := range []string{"own", "ten"} {
			must.Pass(t, testbed.Wire(ctx, bridge.Space, port, b.machine.Space, sw+"-"+port))
			must.Get(b.machine.Run(exec.CommandContext(ctx, "ip", "link", "set", "dev", sw+"-"+port, "up")))
			must.Pass(t, bridge.Plug(ctx, port))
		}
		if slices.Contains(ports[sw], "ten-twin") {
			uses["ten"] = ovs.Use{Role: ovs.Tenant, Shared: []segment.VLAN{sharedVLAN}, Filtered: sw == "w"}
		}
		if sw != "r" {
			must.Pass(t, b.Adopt(ctx, sw, uses))
			must.Pass(t, bridge.Reload(ctx, "br0", "priority=2,in_port=to-cairn,actions=output:own", "priority=2,in_port=own,actions=output:to-cairn"))
		}
	}
	must.Pass(t, b.Bridges["w"].Reload(ctx, ovs.IngressBridge, fleet.PassAll))
	must.Pass(t, b.machine.Listen(b.see))
	must.Pass(t, testbed.Until(ctx, func() error {
		text, err := b.Cairnctl(ctx, "service", "status")
		if err == nil && strings.Contains(text, "down 0") {
			return b.AwaitLinks(ctx)
		}
		return cmp.Or(err, errors.New(text))
	}))
	return b
}

// mark is the action by which the firewall shows that it has had a packet.
const mark = "set_field:1->ip_dscp,"

func (b *bench) see(port string, f outside.Frame) {
	number, ours := f.Number()
	b.mu.Lock()
	defer b.mu.Unlock()
	if ours {
		b.seen[number][exit{port, f[14+4*len(f.Tags())+1] != 0}] = true
	}
}

// dice writes flows. Those of an exact round have priorities of their own, and no condition that a trace does not know.
type dice struct {
	*rand.Rand
	seed  uint64
	exact bool
}

func pick[T any](d dice, choices ...T) T { return choices[d.IntN(len(choices))] }

func (d dice) flows(n int, match, actions func(table int) string) (flows []string) {
	for i := range n {
		table, priority, prefix := pick(d, 0, 0, 0, 1), 4+i, pick(d, "0.0.0.0/0", "0.0.0.0/0", "10.0.0.0/8", "10.2.0.0/15", "10.2.0.0/16", "10.2.1.0/24", "10.3.0.0/16")
		conditions := pick(d, "", "", "", "vlan_tci=0,", "dl_vlan=7,")
		var pop string
		if conditions == "dl_vlan=7," {
			pop = pick(d, "", "pop_vlan,", "set_field:4101->vlan_vid,")
		}
		if !d.exact {
			conditions, priority = conditions+pick(d, "", "", "udp,tp_dst=53,", "ct_state=+trk+new,", "nw_src=10.1.0.0/16,"), priority/2
		}
		flows = append(flows, fmt.Sprintf("cookie=%d,table=%d,priority=%d,ip,nw_dst=%s,%s%sactions=%s%s", d.seed, table, priority, prefix, conditions, match(table), pop, actions(table)))
	}
	return flows
}

// operator's flows lower the TTL of the one packet that they may send on, so every loop ends.
func (d dice) operator(sw string) []string {
	match := func(int) string { return pick(d, "", "", "in_port="+pick(d, ports[sw]...)+",") }
	return d.flows(10, match, func(table int) string {
		actions := pick(d, "", "", "", "", "output:own,", "set_field:07:00:00:00:00:01->eth_dst,", "set_field:06:00:00:00:00:07->eth_dst,", "push_vlan:0x8100,set_field:4103->vlan_vid,")
		if sw == "fw" {
			actions = mark + actions
		}
		last := []string{"in_port", "clear_actions"}
		for _, port := range ports[sw] {
			last = append(last, "output:"+port, "output:"+port)
		}
		if table == 0 {
			if last = append(last, "goto_table:1", "goto_table:1"); !d.exact {
				last = append(last, "ct(table=1)", "resubmit(,1)")
			}
		}
		return "dec_ttl," + actions + pick(d, last...)
	})
}

func (d dice) filter(first string) []string {
	const zone = "zone=NXM_NX_PKT_MARK[0..15]"
	flows := d.flows(3, func(int) string { return pick(d, "", "", "in_port=1,") }, func(table int) string {
		last := []string{"in_port", "in_port", "clear_actions", "output:1", "ct(commit," + zone + "),in_port", "set_field:06:00:00:00:00:09->eth_dst,in_port", "dec_ttl,in_port"}
		if table == 0 {
			last = append(last, "goto_table:1", "ct("+zone+",table=1)")
		}
		return first + pick(d, last...)
	})
	return append(flows, fmt.Sprintf("cookie=%d,priority=1,ip,actions=%sin_port", d.seed, first))
}

// reload writes a round's flows, and returns the view that has them all.
func (b *bench) reload(d dice) (s *trace.Snapshot, written string) {
	ctx, count := b.t.Context(), 0
	write := func(sw, bridge string, flows []string) {
		must.Pass(b.t, b.Bridges[sw].Exec(ctx, "ovs-ofctl del-flows %s ip", bridge))
		for _, flow := range flows {
			must.Pass(b.t, b.Bridges[sw].Exec(ctx, "ovs-ofctl -O OpenFlow14 add-flow %s %s", bridge, flow))
		}
		listed := must.Get(b.Bridges[sw].Output(ctx, "ovs-ofctl -O OpenFlow14 --no-stats --names dump-flows %s", bridge))
		count, written = count+strings.Count(listed, fmt.Sprintf("cookie=%#x,", d.seed)), written+sw+" "+bridge+":\n"+listed
	}
	for _, sw := range slices.Sorted(maps.Keys(ports)) {
		write(sw, "br0", d.operator(sw))
	}
	write("w", ovs.IngressBridge, d.filter(""))
	write("fw", ovs.WaypointBridge, d.filter(mark))
	continues, misses := d.IntN(4) == 0, "drop"
	if continues {
		misses = "continue"
	}
	must.Pass(b.t, b.Bridges["w"].Exec(ctx, "ovs-ofctl -O OpenFlow12 mod-table br0 0 %s", misses))
	must.Pass(b.t, testbed.Until(ctx, func() error {
		state, asOf, err := b.Client.State(ctx, client.State{}, nil)
		if err != nil {
			return err
		}
		s = trace.NewSnapshot()
		s.View = func() *view.View { return opaque.Open(state) }
		fresh, stale, goesOn := 0, 0, false
		_, err = b.Client.FlowEntries(ctx, "", func(sw string, f *pb.Flow) error {
			s.AddFlow(sw, f)
			e, _ := segment.EntryOf(f)
			if fact, _ := foreign.FactOf(e); fact.Trait == foreign.Continues {
				goesOn = true
			} else if f.Cookie == d.seed {
				fresh++
			} else if len(f.GetMatch().GetPrefix()) > 0 {
				stale++
			}
			return nil
		}, client.At(asOf.Version))
		network, _, unread := b.Client.Network(ctx, client.At(asOf.Version))
		for _, l := range network.Links {
			s.AddLink(l)
		}
		if err = cmp.Or(err, unread); err == nil && (fresh != count || stale > 0 || goesOn != continues) {
			err = fmt.Errorf("the view has %d of %d flows, and %d older ones", fresh, count, stale)
		}
		return err
	}))
	for _, bridge := range b.Bridges {
		must.Get(bridge.Ask(ctx, "revalidator/wait"))
		must.Get(bridge.Ask(ctx, "revalidator/purge"))
	}
	return s, written + "w's misses: " + misses
}

// probe is a packet that has been sent, and what a trace says of it.
type probe struct {
	trace.Packet
	number  int
	written *string
	// may has the exits of its ways. With sure it takes them all, and with unknown it may take others.
	may           map[exit]bool
	sure, unknown bool
	ways          []string
}

func (b *bench) send(d dice, s *trace.Snapshot, p trace.Packet) *probe {
	b.mu.Lock()
	sent := &probe{Packet: p, number: len(b.seen), may: map[exit]bool{}}
	b.seen = append(b.seen, map[exit]bool{})
	b.mu.Unlock()
	for _, w := range trace.Follow(s, p) {
		inspected := slices.ContainsFunc(w.Steps, func(at trace.Step) bool { return at.Switch == "fw" && at.Bridge != foreign.Cairns && at.Flow() != nil })
		if w.Fate == trace.Delivered {
			sent.may[exit{w.Last() + "-" + w.Port, inspected}] = true
		}
		// A trace ends where a packet first loops.
		sent.unknown, sent.ways = sent.unknown || w.Fate == trace.Unknown || w.Fate == trace.Looped, append(sent.ways, fmt.Sprint(w.Switches(), w.Fate, " ", w.Port))
	}
	sent.sure = d.exact && !sent.unknown
	packet := outside.To(p.Dst.String(), pick[uint16](d, 53, 80))
	packet.FromPort = uint16(1 + sent.number%60000)
	must.Pass(b.t, b.machine.Put(p.Switch+"-"+p.Port, packet.Frame().Tagged(p.Tag.VLAN).Numbered(sent.number)))
	return sent
}

func (b *bench) exits(p *probe) map[exit]bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return maps.Clone(b.seen[p.number])
}

func (p *probe) blame(exits map[exit]bool) error {
	return fmt.Errorf("%+v left at %v, and a trace says %v: %q\n%s", p.Packet, exits, p.may, p.ways, *p.written)
}

// In each round every bridge that the operator writes gets random flows, and real packets are sent into every port. None may
// leave where a trace says that it cannot. If the flows leave nothing open, each must leave wherever a trace says.
func TestATraceAgreesWithRealPackets(t *testing.T) {
	b := newBench(t)
	var probes []*probe
	for seed := *firstSeed; seed < *firstSeed+*rounds; seed++ {
		d := dice{rand.New(rand.NewPCG(seed, 0)), seed, seed%2 == 0}
		s, written := b.reload(d)
		written, first := fmt.Sprintf("seed %d\n%s", seed, written), len(probes)
		for _, in := range []string{"w-own", "w-ten", "e-own", "e-ten", "fw-own", "r-own"} {
			sw, port, _ := strings.Cut(in, "-")
			for _, dst := range []string{"10.1.0.9", "10.2.0.9", "10.2.1.9", "10.3.0.9", "10.9.0.9"} {
				for _, vlan := range []uint16{0, 5, sharedVLAN} {
					p := b.send(d, s, trace.Packet{End: trace.End{Switch: sw, Port: port}, Dst: netip.MustParseAddr(dst), Tag: trace.Tag{VLAN: vlan, Known: true}})
					p.written, probes = &written, append(probes, p)
				}
			}
		}
		b.settle(probes[first:])
	}
	tally := map[string]int{}
	for _, p := range probes {
		exits := b.exits(p)
		for at := range exits {
			if !p.may[at] && !p.unknown {
				t.Fatal(p.blame(exits))
			}
		}
		tally[fmt.Sprintf("sure %t, unknown %t, delivered %t", p.sure, p.unknown, len(exits) > 0)]++
	}
	if t.Log(len(probes), "packets:", tally); tally["sure true, unknown false, delivered true"] == 0 {
		t.Error("no packet was both foretold and delivered")
	}
}

// settle waits for a round's packets, and holds audit against those that have gone round the firewall.
func (b *bench) settle(probes []*probe) {
	ctx := b.t.Context()
	must.Pass(b.t, testbed.Until(ctx, func() error {
		for _, p := range probes {
			for at := range p.may {
				if exits := b.exits(p); p.sure && !exits[at] {
					return p.blame(exits)
				}
			}
		}
		return nil
	}))
	// No packet may meet the next round's flows, and nothing tells when the last has been dropped.
	time.Sleep(300 * time.Millisecond)
	var audit struct{ Bypasses, Unfollowed int }
	text, _ := b.Cairnctl(ctx, "audit", "--json") // Random flows have faults.
	must.Pass(b.t, json.Unmarshal([]byte(text), &audit))
	for _, p := range probes {
		for at := range b.exits(p) {
			if p.Switch != "e" && strings.HasPrefix(at.port, "e-") && !at.inspected && audit.Bypasses == 0 && (p.sure || audit.Unfollowed == 0) {
				b.t.Fatalf("audit finds no bypass, but %v", p.blame(b.exits(p)))
			}
		}
	}
}
