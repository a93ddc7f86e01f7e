package carrier

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/setup/install"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/netns"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

// office is the controllers' address, which each switch reaches by a management link.
const office = "192.0.2.1"

// network has three routers and a bridge. The way from w to e must pass fw, and does while OSPF finds that cheaper.
var network = &netfile.Network{
	Switches: []netfile.Switch{
		{Name: "w", Region: "west", Role: netfile.Edge}, {Name: "fw", Region: "west", Role: netfile.Firewall},
		{Name: "e", Region: "east", Role: netfile.Edge}, {Name: "bridge", Region: "east", Role: netfile.Edge},
	},
	Links: []netfile.Link{
		{A: "w", APort: "to-fw", B: "fw", BPort: "to-w", Cost: 10, Ducts: "101;north"},
		{A: "fw", APort: "to-e", B: "e", BPort: "to-fw", Cost: 20, Ducts: "101"},
		{A: "w", APort: "to-e", B: "e", BPort: "to-w", Cost: 100},
		{A: "e", APort: "to-bridge", B: "bridge", BPort: "to-e", Cost: 5},
	},
	Policies: []netfile.Policy{{FromRegion: "west", ToRegion: "east", Via: netfile.Firewall}},
}

// site is the network, with its agents and four controllers, all real processes.
type site struct {
	machine
	client      *client.Client
	controllers []daemon
	metrics     []string
	switches    map[string]machine
	agents      map[string]daemon
}

func newSite(tb testing.TB) *site {
	s := &site{machine: machine{nil, tb, tb.TempDir()}, switches: map[string]machine{}, agents: map[string]daemon{}}
	members := bootstrap.Local(4)
	for i, c := range members {
		members[i] = bootstrap.At(c.Name, c.Site, office, 7400+3*i)
	}
	must.Pass(tb, install.Trial(s.dir, must.Get(bootstrap.New(network, bootstrap.Options{Controllers: members}))))
	for i, c := range members {
		s.metrics = append(s.metrics, fmt.Sprint("127.0.0.1:", 7500+i))
		path := s.write(filepath.Join(c.Name, config.ControllerFile), "%s\nmetrics = %q", config.ControllerText(c.Name), s.metrics[i])
		s.controllers = append(s.controllers, s.start("cairn controller --config %s", path))
	}
	s.client = must.Get(client.Open(filepath.Join(s.dir, config.ClientFile)))
	tb.Cleanup(s.client.Close)

	bridge := must.Get(testbed.NewBridge(tb.Context(), must.Get(os.CreateTemp(s.dir, "bridge"))))
	tb.Cleanup(func() { must.Pass(tb, bridge.Close()) })
	for i, sw := range network.Switches {
		m, driver := machine{bridge.Space, tb, tb.TempDir()}, fmt.Sprintf("socket = %q", bridge.Socket())
		if slices.Contains(routers, sw.Name) {
			m.Space, driver = must.Get(netns.New()), "driver = 'linux'\ninterfaces = ['to-*']"
			tb.Cleanup(func() { must.Pass(tb, m.Close()) })
			must.Pass(tb, m.Do(func() error { return os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0) }))
			for _, of := range []string{"all", "default"} { // A namespace starts with the machine's.
				must.Pass(tb, m.Do(func() error { return os.WriteFile("/proc/sys/net/ipv4/conf/"+of+"/rp_filter", []byte("0"), 0) }))
			}
		}
		s.switches[sw.Name] = m
		s.ip("link add m%d up type veth peer name office netns %s\nroute add 192.0.2.1%[1]d dev m%[1]d", i, m.Path())
		tb.Cleanup(func() { s.ip("link del m%d", i) })
		m.ip("link set lo up\nlink set office up\naddress add 192.0.2.1%d peer %s dev office", i, office)
		m.write(config.AgentFile, "name = %q\nkey = %q\ntrust = '%s/trust'\n%s", sw.Name, install.SwitchKeyPath(s.dir, sw.Name), s.dir, driver)
	}
	for i := range network.Links {
		s.cable(i)
	}
	must.Pass(tb, bridge.Plug(tb.Context(), "to-e"))
	s.switches["bridge"].run("cairn-agent port adopt to-e --role link")
	for name := range s.switches {
		s.startAgent(name)
	}
	s.awaitLinks()
	return s
}

// cable gives a link's ends different indexes, without which the kernel may tell of a lost carrier a second late.
func (s *site) cable(i int) {
	l := network.Links[i]
	s.switches[l.A].ip("link add %s index %d up type veth peer name %s index %d netns %s", l.APort, 100+i, l.BPort, 200+i, s.switches[l.B].Path())
	s.switches[l.B].ip("link set %s up", l.BPort)
}

// startAgent allows no more than the package's unit for routers does.
func (s *site) startAgent(name string) {
	s.agents[name] = s.switches[name].start("setpriv --bounding-set=-all,+net_raw,+net_admin --inh-caps=-all cairn-agent")
}

// awaitLinks waits until all links are usable but those that are listed.
func (s *site) awaitLinks(down ...int) {
	s.tb.Helper()
	for i := range network.Links {
		s.awaitLink(i, !slices.Contains(down, i))
	}
}

func (s *site) awaitLink(i int, usable bool) {
	s.tb.Helper()
	must.Eventually(s.tb, func() error {
		l, _, err := s.client.Link(s.tb.Context(), network.Links[i].A, network.Links[i].APort)
		if err == nil && l.Usable != usable {
			err = fmt.Errorf("the link is %v", l)
		}
		return err
	})
}

// startMirror starts one with two BGP peers: 127.0.0.2 in its own AS, and 127.0.0.3 in another and with a password.
func (s *site) startMirror() {
	s.start("cairn mirror --config %s", s.write(config.MirrorFile, `%s
		[[bgp_ls]]
		peer = "127.0.0.2"
		router_id = "192.0.2.1"
		local_as = 65000

		[[bgp_ls]]
		peer = "127.0.0.3"
		router_id = "192.0.2.1"
		local_as = 4200000000
		peer_as = 65000
		password_file = %q`, config.MirrorText(), s.write("password", "sesame\n")))
}
