package trial

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/internal/switches/pipeline"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/netns"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

// The network is a = b - fw - d - e, with two links between a and b, and x linked to all of those.
var cables = strings.Fields("a-b a-b b-fw fw-d d-e a-x b-x fw-x d-x e-x")

// firstAdjacency makes a's and e's hops one nibble long, b's and fw's two, and x's four. Those of d are of one and of two.
var firstAdjacency = map[string]segment.Adjacency{"a": 1, "e": 1, "b": 11, "fw": 56, "d": 10, "x": segment.MaxAdjacency - 4}

// The ports that lead outside, where the test has their other ends under the name switch.port.
// An uplink belongs to the operator's bridge. Red at a and e, and the hand-over at a, have an ingress filter.
var (
	tenantPorts = map[string][]string{"a": {"red", "blue", "line", "shared", "host"}, "fw": {"red"}, "e": {"red", "blue", "line", "host"}}
	uplinks     = []string{"a", "e", "x"}
)

// The numbers of patch ports in the operator's bridge, and in the filters'.
const (
	uplinkPort, handoverPort, sharedTwin, linkTwin = 1, 2, 3, 4
	screenPort, waypointPort                       = 1, 2
	sharedVLAN                                     = 300
)

type network struct {
	*testing.T
	switches map[string]*node
	outside  *judge
}

// node is a switch with three bridges: cairn, the operator's br0, and filter.
type node struct {
	*testbed.Bridge
	name string
	pipeline.Switch
	conn, filters *openflow.Conn
	// frames has the link frames that the agent would get.
	frames chan openflow.Frame
	// live says of each port's name whether the bridge would choose it.
	live sync.Map
	// towards has the adjacency for each neighbour.
	towards map[string]segment.Adjacency
	// appliance has the ports that a test may put in the waypoint.
	appliance [2]openflow.PortNumber

	// These are what is still to be done while the network is built.
	lastPort  openflow.PortNumber
	ip, vsctl []string
}

func (n *network) check(err error) {
	n.Helper()
	if err != nil {
		n.Fatal(err)
	}
}

func (n *network) each(do func(*node) error) {
	n.Helper()
	var group errgroup.Group
	for _, s := range n.switches {
		group.Go(func() error { return do(s) })
	}
	n.check(group.Wait())
}

// in returns the network for a subtest.
func (n *network) in(t *testing.T) *network { return &network{t, n.switches, n.outside} }

func newNetwork(t *testing.T) *network {
	testbed.Require(t)
	n := &network{T: t, switches: map[string]*node{}}
	for name := range firstAdjacency {
		n.switches[name] = &node{name: name, lastPort: pipeline.FirstPort - 1, towards: map[string]segment.Adjacency{}, frames: make(chan openflow.Frame, 1<<16),
			Switch: pipeline.Switch{Adjacencies: map[segment.Adjacency][]string{}, Links: map[string]pipeline.Link{}, Ports: map[string]pipeline.Port{}}}
	}
	logs := t.TempDir()
	n.each(func(s *node) error { return s.start(t, filepath.Join(logs, s.name)) })
	n.outside = newJudge(n)
	n.wire()
	n.each(func(s *node) error { return s.plug(t) })
	n.outside.listen(n)
	return n
}

func (s *node) start(t *testing.T, logName string) error {
	log, err := os.Create(logName)
	if err != nil {
		return err
	}
	defer log.Close()
	if s.Bridge, err = testbed.NewBridge(t.Context(), log); err != nil {
		return err
	}
	t.Cleanup(func() {
		if err := s.Close(); err != nil {
			t.Error(err)
		}
		text, _ := os.ReadFile(logName)
		shown := 0
		for line := range strings.Lines(string(text)) {
			if t.Failed() && shown < 20 && !strings.Contains(line, "|INFO|") && !strings.Contains(line, "netdev_linux") && !strings.Contains(line, "Network is down") {
				t.Logf("%s: %.1500s", s.name, line)
				shown++
			}
		}
	})
	for _, bridge := range []string{"cairn", "filter"} {
		s.vsctl = append(s.vsctl, fmt.Sprintf("add-br %s -- set Bridge %[1]s datapath_type=%s fail_mode=secure other_config:disable-in-band=true -- set Port %[1]s protected=true", bridge, testbed.Datapath()))
	}
	return nil
}

func (s *node) adopt(name, settings string) openflow.PortNumber {
	s.lastPort++
	s.vsctl = append(s.vsctl, fmt.Sprintf("add-port cairn %s protected=true -- set Interface %[1]s ofport_request=%d %s", name, s.lastPort, settings))
	return s.lastPort
}

func (s *node) patch(name, bridge string, farNumber int) openflow.PortNumber {
	s.vsctl = append(s.vsctl, fmt.Sprintf("add-port %s %s-far -- set Interface %[2]s-far type=patch options:peer=%[2]s ofport_request=%d", bridge, name, farNumber))
	return s.adopt(name, fmt.Sprintf("type=patch options:peer=%s-far", name))
}

// filter joins Cairn's bridge to the filters'. See [pipeline.Filter] for why the kernel's datapath needs a cable.
func (s *node) filter(name string, farNumber int, veth func(*netns.Space, string, *netns.Space, string)) pipeline.Filter {
	if testbed.InUserSpace() {
		return pipeline.Filter{Port: s.patch(name, "filter", farNumber), Fragments: true}
	}
	veth(s.Space, name, s.Space, name+"-far")
	s.ip = append(s.ip, name, name+"-far")
	s.vsctl = append(s.vsctl, fmt.Sprintf("add-port filter %s-far -- set Interface %[1]s-far ofport_request=%d", name, farNumber))
	return pipeline.Filter{Port: s.adopt(name, ""), Fragments: true}
}

func (n *network) wire() {
	var lines []string
	// With the same index at both ends, Linux may tell of a lost carrier a second late.
	veth := func(a *netns.Space, aName string, b *netns.Space, bName string) {
		index := 100 + 2*len(lines)
		lines = append(lines, fmt.Sprintf("link add name %s index %d mtu %d netns %s type veth peer name %s index %d mtu %[3]d netns %[7]s",
			aName, index, pipeline.LinkMTU, a.Path(), bName, index+1, b.Path()))
	}
	toOutside := func(s *node, port string) {
		veth(s.Space, port, n.outside.Space, s.name+"."+port)
		s.ip, n.outside.names = append(s.ip, port), append(n.outside.names, s.name+"."+port)
	}
	for i, cable := range cables {
		aName, bName, _ := strings.Cut(cable, "-")
		a, b, port := n.switches[aName], n.switches[bName], fmt.Sprint("link", i)
		veth(a.Space, port, b.Space, port)
		there, back := newToken(), newToken()
		a.link(port, bName, back, there)
		b.link(port, aName, there, back)
	}
	for name, ports := range tenantPorts {
		s := n.switches[name]
		for _, port := range ports {
			toOutside(s, port)
			s.Ports[port] = pipeline.Port{Number: s.adopt(port, ""), MTU: guardedMTU()}
		}
		screen := s.filter("screen", screenPort, veth)
		s.Ports["red"] = pipeline.Port{Number: s.Ports["red"].Number, Screen: screen, MTU: guardedMTU()}
		s.Handover = pipeline.Port{Number: s.patch("handover", "br0", handoverPort), Screen: screen}
	}
	for _, name := range uplinks {
		s := n.switches[name]
		toOutside(s, "uplink")
		s.vsctl = append(s.vsctl, fmt.Sprint("add-port br0 uplink -- set Interface uplink ofport_request=", uplinkPort))
	}
	a, x, fw := n.switches["a"], n.switches["x"], n.switches["fw"]
	a.Ports["shared"] = pipeline.Port{Number: a.Ports["shared"].Number, Shared: []segment.VLAN{sharedVLAN}, Twin: a.patch("twin", "br0", sharedTwin)}
	for s, far := range map[*node]string{a: "x", x: "a"} {
		s.alter(far, func(l *pipeline.Link) { l.Twin = s.patch("link-twin", "br0", linkTwin) })
	}
	fw.Waypoint.Filter = fw.filter("waypoint", waypointPort, veth)
	fw.Waypoint.MTU = guardedMTU()
	for i, port := range []string{"to", "from"} {
		toOutside(fw, port)
		fw.appliance[i] = fw.adopt(port, "")
	}
	// The test plays a neighbour of e's.
	toOutside(n.switches["e"], "stranger")
	n.switches["e"].link("stranger", "stranger", newToken(), newToken())
	n.check(ip(n.outside.Space, lines))
}

// guardedMTU returns what the pipeline is to know of a port's MTU.
func guardedMTU() pipeline.MTU {
	if testbed.InUserSpace() {
		return pipeline.LinkMTU
	}
	return 0
}

func newToken() (t pipeline.Token) {
	_, _ = rand.Read(t[:]) // It never fails.
	t[0] = 2
	return t
}

func (s *node) link(port, neighbour string, in, out pipeline.Token) {
	if s.towards[neighbour] == 0 {
		s.towards[neighbour] = firstAdjacency[s.name] + segment.Adjacency(len(s.towards))
	}
	a := s.towards[neighbour]
	s.Adjacencies[a] = append(s.Adjacencies[a], port)
	s.Links[port] = pipeline.Link{Number: s.adopt(port, ""), Admit: []pipeline.Token{in}, Stamp: out, Note: []byte(neighbour), MTU: guardedMTU(), TwinMTU: guardedMTU()}
	if neighbour != "stranger" {
		s.ip = append(s.ip, port)
	}
}

// linksTo returns the names of the links to a neighbour or, if it is empty, to all.
func (s *node) linksTo(neighbour string) []string {
	if neighbour == "" {
		return slices.Sorted(maps.Keys(s.Links))
	}
	return s.Adjacencies[s.towards[neighbour]]
}

func (s *node) alter(neighbour string, change func(*pipeline.Link)) {
	for _, port := range s.linksTo(neighbour) {
		l := s.Links[port]
		change(&l)
		s.Links[port] = l
	}
}

func ip(space *netns.Space, lines []string) error {
	cmd := exec.Command("ip", "-batch", "-")
	cmd.Stdin = strings.NewReader(strings.Join(lines, "\n") + "\n")
	_, err := space.Run(cmd)
	return err
}

// set gives interfaces a setting of ip link.
func set(space *netns.Space, setting string, names ...string) error {
	var lines []string
	for _, name := range names {
		lines = append(lines, fmt.Sprintf("link set dev %s addrgenmode none", name), fmt.Sprintf("link set dev %s %s", name, setting))
	}
	return ip(space, lines)
}

func (s *node) socket(bridge string) string {
	return filepath.Join(filepath.Dir(s.Socket()), bridge+".mgmt")
}

func (s *node) dial(t *testing.T, bridge string) (*openflow.Conn, error) {
	socket, err := net.Dial("unix", s.socket(bridge))
	if err != nil {
		return nil, err
	}
	conn, err := openflow.Open(socket, func(e openflow.Event) {
		switch e := e.(type) {
		case openflow.Frame:
			s.frames <- e
		case openflow.PortChange:
			s.live.Store(e.Name, e.Chosen)
		}
	})
	if err != nil {
		return nil, err
	}
	t.Cleanup(func() { _ = conn.Close() })
	return conn, conn.ShowFragmentsPorts()
}

func (s *node) plug(t *testing.T) (err error) {
	if err := set(s.Space, "up", s.ip...); err != nil {
		return err
	}
	if err := s.Change(t.Context(), strings.Join(s.vsctl, " -- ")); err != nil {
		return err
	}
	if testbed.InUserSpace() {
		for _, version := range []string{"v4", "v6"} {
			if _, err := s.Ask(t.Context(), "dpctl/ipf-set-disabled "+version); err != nil {
				return err
			}
		}
	}
	if s.filters, err = s.dial(t, "filter"); err != nil {
		return err
	}
	if s.conn, err = s.dial(t, "cairn"); err != nil {
		return err
	}
	if err := s.conn.Watch(pipeline.Listener); err != nil {
		return err
	}
	if shows, err := s.conn.ShowsFragmentsPorts(); !shows {
		return fmt.Errorf("%s hides the ports of fragments: %w", s.name, err)
	}
	return nil
}

// compile returns the switch's program. It gives out tickets as an agent would.
func (s *node) compile() (p pipeline.Program, err error) {
	var fresh []uint16
	s.Tickets, fresh = s.Tickets.For(s.Table.Rules)
	for _, zone := range fresh {
		if err := s.conn.FlushZone(zone); err != nil {
			return p, err
		}
	}
	s.Tickets.Secret = 0x5ec2e75ec2e7
	s.Mixed, s.Kernel = pipeline.MixedPorts(s.Table.Rules, s.Ports), !testbed.InUserSpace()
	return pipeline.Compile(s.Switch)
}

// differences returns what would make the bridge hold just those flows.
func (s *node) differences(flows []openflow.Flow) (changes []openflow.Change, _ error) {
	const allTables = 0xff
	held, err := s.conn.List(allTables, nil)
	wanted := map[string]openflow.Flow{}
	for _, f := range flows {
		wanted[f.Key()] = f
	}
	for _, f := range held {
		if want, is := wanted[f.Key()]; !is {
			changes = append(changes, openflow.Change{Flow: f, Remove: true})
		} else if want.Equal(f) {
			delete(wanted, f.Key())
		}
	}
	for _, f := range wanted {
		changes = append(changes, openflow.Change{Flow: f})
	}
	return changes, err
}

// install makes the bridge hold a program, and nothing in its cache from before.
func (s *node) install(ctx context.Context, p pipeline.Program) error {
	held, err := s.conn.Meters()
	var missing []openflow.MeterChange
	for _, m := range p.Meters {
		if !slices.Contains(held, m) {
			missing = append(missing, openflow.MeterChange{Meter: m, Command: openflow.DeleteMeter}, openflow.MeterChange{Meter: m, Command: openflow.AddMeter})
		}
	}
	if err = cmp.Or(err, s.conn.ChangeMeters(missing...)); err != nil {
		return err
	}
	changes, err := s.differences(p.Flows)
	if err != nil || len(changes) == 0 {
		return err
	}
	if err := s.conn.Apply(changes, p.Groups...); err != nil {
		return fmt.Errorf("%s: %w", s.name, err)
	}
	if changes, err = s.differences(p.Flows); err != nil || len(changes) > 0 {
		return fmt.Errorf("%s lists %d flows in another form than it was given: %v: %w", s.name, len(changes), changes[:min(len(changes), 4)], err)
	}
	return s.sweep(ctx)
}

// sweep empties the cache. The wait lets a pass over it end that began before the last change.
func (s *node) sweep(ctx context.Context) error {
	for _, command := range []string{"revalidator/wait", "revalidator/purge", "dpctl/del-flows", "revalidator/purge"} {
		if _, err := s.Ask(ctx, command); err != nil {
			return err
		}
	}
	return nil
}

// apply has every bridge follow its state.
func (n *network) apply() {
	n.Helper()
	n.each(func(s *node) error {
		p, err := s.compile()
		if err != nil {
			return err
		}
		return cmp.Or(s.serveFilters(n.Context()), s.install(n.Context(), p))
	})
}

// serveFilters gives the filters' bridge the flows that follow from the operator's, as an agent would.
func (s *node) serveFilters(ctx context.Context) error {
	const allTables = 0xff
	c, err := pipeline.NewCompiler(s.Switch)
	if err != nil {
		return err
	}
	flows, err := s.filters.List(allTables, nil)
	var changes []openflow.Change
	for _, f := range flows {
		if pipeline.IsDerivedFlow(f) {
			changes = append(changes, openflow.Change{Flow: f, Remove: true})
		}
	}
	flows = slices.DeleteFunc(flows, pipeline.IsFilterFlow)
	ingress, waypoint := c.Needs()
	for _, f := range slices.Concat(ingress.Flows(flows), waypoint.Flows(flows)) {
		changes = append(changes, openflow.Change{Flow: f})
	}
	if err != nil || len(changes) == 0 {
		return err
	}
	if err := s.filters.Apply(changes); err != nil {
		return err
	}
	listed, err := s.filters.List(allTables, nil)
	for _, c := range changes {
		if !c.Remove && (!slices.ContainsFunc(listed, c.Equal) || !pipeline.IsDerivedFlow(c.Flow)) {
			return fmt.Errorf("%s's filter lists %v in another form: %w", s.name, c.Flow, err)
		}
	}
	return s.sweep(ctx)
}

// operate replaces the flows of one of the operator's bridges.
func (n *network) operate(name, bridge string, flows ...string) {
	n.Helper()
	s := n.switches[name]
	cmd := exec.Command("ovs-ofctl", "-O", "OpenFlow14", "--bundle", "replace-flows", "unix:"+s.socket(bridge), "-")
	cmd.Stdin = strings.NewReader(strings.Join(flows, "\n"))
	_, err := s.Run(cmd)
	n.check(err)
	if bridge == "filter" {
		var own []openflow.Change
		for _, f := range pipeline.FilterFlows {
			own = append(own, openflow.Change{Flow: f})
		}
		n.check(cmp.Or(s.filters.Apply(own), s.serveFilters(n.Context())))
	}
	n.check(s.sweep(n.Context()))
}

// cut takes the carrier from the links between two switches, as in "a-b", or from all of one switch's. It returns the repair,
// which is made when the test ends if not before.
func (n *network) cut(what string) (repair func()) {
	n.Helper()
	name, neighbour, _ := strings.Cut(what, "-")
	return n.cutPorts(name, n.switches[name].linksTo(neighbour)...)
}

func (n *network) cutPorts(name string, ports ...string) (repair func()) {
	n.Helper()
	n.check(set(n.switches[name].Space, "down", ports...))
	repair = sync.OnceFunc(func() { n.check(set(n.switches[name].Space, "up", ports...)) })
	n.Cleanup(repair)
	return repair
}

func (n *network) awaitLinks() {
	n.Helper()
	for _, s := range n.switches {
		for port := range s.Links {
			must.Await(n, s.name+"'s "+port, func() bool {
				live, _ := s.live.Load(port)
				return live == true
			})
		}
	}
}

// cache returns the entries of a switch's datapath.
func (n *network) cache(name string) (entries []string) {
	n.Helper()
	text, err := n.switches[name].Ask(n.Context(), "dpctl/dump-flows")
	n.check(err)
	for line := range strings.Lines(text) {
		if strings.Contains(line, "actions:") {
			entries = append(entries, line)
		}
	}
	return entries
}
