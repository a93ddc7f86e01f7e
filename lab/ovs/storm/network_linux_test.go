package storm

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/fleet"
	"github.com/cairn-sdn/cairn/lab/ovs/netns"
	"github.com/cairn-sdn/cairn/lab/ovs/outside"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

// The link a-e leads round both firewalls. f2 has an appliance before its filter, and f1 a tenant of its own. a and b inspect.
// Each link's port has the name of the switch that it leads to.
//
//	    a -- f1
//	  / | \__|_ \
//	w   |    | \_ e
//	  \ |    |  /
//	    b -- f2
func plan() *netfile.Network {
	n := new(netfile.Network)
	for i, role := range []netfile.Role{netfile.Edge, netfile.Inspection, netfile.Inspection, netfile.Firewall, netfile.Firewall, netfile.Edge} {
		n.Switches = append(n.Switches, netfile.Switch{Name: switches[i], Region: map[bool]string{false: "west", true: "east"}[switches[i] == "e"], Role: role})
	}
	for i, cable := range strings.Fields("w-a w-b a-b a-f1 b-f2 f1-f2 f1-e f2-e a-e") {
		a, b, _ := strings.Cut(cable, "-")
		n.Links = append(n.Links, netfile.Link{A: a, APort: b, B: b, BPort: a, Cost: []uint32{1, 2, 1, 1, 1, 3, 1, 1, 1}[i]})
	}
	return n
}

var switches = strings.Fields("w a b f1 f2 e")

// An uplink is in the operator's bridge, and a guest in Cairn's, which has not adopted it.
const uplink, guest = "uplink", "guest"

var (
	plain, filtered = ovs.Use{Role: ovs.Tenant}, ovs.Use{Role: ovs.Tenant, Filtered: true}

	// adopted has the ports that lead outside, where the trial has their other ends under the name SWITCH.PORT.
	adopted = map[string]map[string]ovs.Use{
		"w":  {"red": filtered, "trunk": filtered, "side": plain},
		"e":  {"red": filtered, "trunk": plain, "side": plain},
		"f1": {"red": filtered},
		"f2": {"to": {Role: ovs.ToAppliance}, "from": {Role: ovs.FromAppliance, Filtered: true}},
	}
)

func hasUplink(sw string) bool { return sw == "w" || sw == "e" }

// senders returns the ports of a switch that lead outside.
func senders(sw string) []string {
	ports := slices.Sorted(maps.Keys(adopted[sw]))
	if hasUplink(sw) {
		ports = append(ports, uplink, guest)
	}
	return ports
}

func screened(port string) bool {
	e := end{port: port}
	return adopted[e.sw()][e.name()].Filtered || e.handsOver()
}

// operatorsFlows returns those of one of a switch's bridges. A filter's only permit, so that losing one only loses packets.
func operatorsFlows(sw, bridge string) (flows []string) {
	const zone = "zone=NXM_NX_PKT_MARK[0..15]"
	from := func(side int, host byte) []string {
		return []string{fmt.Sprintf("udp,nw_src=10.%d.0.%d", side, host), fmt.Sprintf("udp6,ipv6_src=fd0%d::%x", side, host)}
	}
	permit := func(rest string, sources ...[]string) {
		for _, source := range slices.Concat(sources...) {
			// A later fragment of IPv6 shows no protocol.
			if !strings.Contains(rest, "tp_dst") {
				source = strings.NewReplacer("udp6", "ipv6", "udp", "ip").Replace(source)
			}
			flows = append(flows, source+","+rest)
		}
	}
	switch {
	case bridge == "br0" && hasUplink(sw): // Whatever falls to this bridge shows.
		flows = []string{"priority=1,in_port=uplink,actions=output:" + ovs.HandoverPort, "priority=0,actions=output:uplink"}
	case bridge == ovs.IngressBridge:
		for _, host := range []byte{plainHost, trackedHost, deniedHost} {
			permit("actions=in_port", from(1, host), from(2, host))
		}
	case bridge == ovs.WaypointBridge:
		ports := map[string][]int{"f1": {open, barredByInspection}, "f2": {open, barredByInspection, barredByAppliance}}[sw]
		if ports != nil {
			permit("actions=ct(commit,"+zone+"),in_port", from(1, trackedHost))
			permit("actions=ct("+zone+",table=1)", from(2, trackedHost))
			flows = append(flows, "table=1,ct_state=+trk+est,actions=in_port")
		} else {
			ports = []int{open, barred, barredByAppliance}
			permit("actions=in_port", from(1, trackedHost), from(2, trackedHost))
		}
		// An inspection passes the denied host, so that it shows if that gets past a firewall.
		for _, host := range map[bool][]byte{true: {plainHost}, false: {plainHost, deniedHost}}[strings.HasPrefix(sw, "f")] {
			permit("ip_frag=later,actions=in_port", from(1, host), from(2, host))
			for _, port := range ports {
				permit(fmt.Sprintf("tp_dst=%d,actions=in_port", port), from(1, host), from(2, host))
			}
		}
	}
	return flows
}

var operatorsBridges = []string{"br0", ovs.IngressBridge, ovs.WaypointBridge}

// network is a fleet with tenants on it, under a judge.
type network struct {
	*testing.T
	*fleet.Fleet
	*judge
	plant   plant
	machine *outside.Machine
	// end stops the packets and the taps.
	end func()
}

func newNetwork(t *testing.T, seed uint64, controllers int, p plant) *network {
	logs := t.TempDir()
	if *keep != "" {
		logs = filepath.Join(*keep, fmt.Sprint(seed))
	}
	f, err := fleet.New(t.Context(), fleet.Options{
		Options: testbed.Options{Network: plan(), Controllers: controllers, Logs: logs, KeepAlive: *keepAlive},
		BFD:     *bfd, NoFilter: true, Program: program(t),
	})
	must.Pass(t, err)
	first := firstTerms(p.lines)
	n := &network{T: t, Fleet: f, judge: newJudge(first.clone()), plant: p, machine: must.Get(outside.New())}
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("from the logs:\n%s", testbed.Troubles(logs))
		}
		must.Pass(t, f.Close())
	})
	for _, sw := range switches {
		n.connect(sw, seed)
		n.restore(sw)
	}
	n.watch(seed)
	if p.plan != nil {
		p.plan(first)
	}
	n.replan(first.flagsFrom(terms{}))
	return n
}

func (n *network) check(err error) {
	n.Helper()
	must.Pass(n, err)
}

func (n *network) connect(sw string, seed uint64) {
	b, ctx := n.Bridges[sw], n.Context()
	n.check(b.Configure(ctx, "set Open_vSwitch . other_config:vlan-limit=%d", 1+seed/2%2))
	if adopted[sw] == nil {
		return
	}
	for _, port := range senders(sw) {
		n.check(testbed.Wire(ctx, n.machine.Space, sw+"."+port, b.Space, port))
		must.Get(n.machine.Run(exec.CommandContext(ctx, "ip", "link", "set", "dev", sw+"."+port, "up")))
	}
	n.check(cmp.Or(b.Plug(ctx, senders(sw)...), n.Adopt(ctx, sw, adopted[sw])))
	if hasUplink(sw) {
		n.check(cmp.Or(n.Switch(sw).FilterHandover(ctx, true), b.Change(ctx, "del-port guest -- add-port "+ovs.Bridge+" guest")))
	}
}

// restore does what the operator's script does after a restart.
func (n *network) restore(sw string) {
	for _, bridge := range operatorsBridges {
		flows := operatorsFlows(sw, bridge)
		if n.plant.flows != nil {
			flows = n.plant.flows(sw, bridge, flows)
		}
		n.check(n.Bridges[sw].Reload(n.Context(), bridge, flows...))
	}
}

// watch starts the taps, and the packets.
func (n *network) watch(seed uint64) {
	var stops []func() (int, error)
	for sw, b := range n.Bridges {
		stops = append(stops, must.Get(b.Tap(false, func(s netns.Sighting) {
			if slices.Contains(switches, s.Interface) {
				n.onLink(sw, s.Head, s.At)
			}
		})))
	}
	n.check(n.machine.Listen(func(port string, f outside.Frame) {
		// Like a Linux bridge, the appliance passes frames both ways.
		if other, is := map[string]string{"f2.to": "f2.from", "f2.from": "f2.to"}[port]; !is {
			n.atPort(port, f)
		} else if n.atAppliance(f) || n.plant.openAppliance {
			_ = n.machine.Put(other, f) // A cable may lose a frame.
		}
	}))
	stop := testbed.Background(func(ctx context.Context) error {
		const tick = 5 * time.Millisecond
		ticks := time.NewTicker(tick)
		defer ticks.Stop()
		for dice, due := rand.New(rand.NewPCG(seed, 1)), 0; ctx.Err() == nil; <-ticks.C {
			for due += *rate * int(tick) / int(time.Second); due > 0; {
				var pieces []*datagram
				n.locked(func() { pieces = n.newest().draw(dice).split(dice) })
				for _, d := range pieces {
					var f outside.Frame
					n.locked(func() { f = n.send(d) })
					_ = n.machine.Put(d.sender, f)
					due--
				}
			}
		}
		return nil
	})
	n.end = sync.OnceFunc(func() {
		n.check(stop())
		time.Sleep(100 * time.Millisecond) // The last packets get the time to go astray.
		for _, stop := range stops {
			if missed := must.Get(stop()); missed > 0 {
				n.Errorf("a tap missed %d frames", missed)
			}
		}
		n.check(n.machine.Close())
	})
	n.Cleanup(n.end)
}

func (n *network) replan(flags []string) {
	file := filepath.Join(n.TempDir(), "change")
	_, err := n.Draft(n.Context(), file, append(flags, "--force")...)
	n.check(err)
	_, err = n.Cairnctl(n.Context(), "plan", "apply", file, "--force")
	n.check(err)
}
