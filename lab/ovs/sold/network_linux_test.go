package sold

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/fleet"
	"github.com/cairn-sdn/cairn/lab/ovs/netns"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

// network has the edges a and z, each joined to the firewalls f1 and f2. The way by f1 is the cheaper.
// What goes from a to z must pass a firewall. No policy binds the way back.
type network struct {
	*testing.T
	*fleet.Fleet
}

func newNetwork(t *testing.T, options ...func(*fleet.Options)) *network {
	testbed.Require(t)
	plan := &netfile.Network{
		Switches: []netfile.Switch{
			{Name: "a", Region: "west", Role: netfile.Edge}, {Name: "z", Region: "east", Role: netfile.Edge},
			{Name: "f1", Region: "middle", Role: netfile.Firewall}, {Name: "f2", Region: "middle", Role: netfile.Firewall},
		},
		Policies: []netfile.Policy{{FromRegion: "west", ToRegion: "east", Via: netfile.Firewall}},
	}
	for i, l := range [][2]string{{"a", "f1"}, {"f1", "z"}, {"a", "f2"}, {"f2", "z"}} {
		plan.Links = append(plan.Links, netfile.Link{A: l[0], APort: l[1], B: l[1], BPort: l[0], Cost: uint32(10 + i)})
	}
	o := fleet.Options{Options: testbed.Options{Network: plan, Controllers: 4, Logs: t.TempDir(), KeepAlive: agent.MaxKeepAlive}, BFD: ovs.NoBFD}
	for _, option := range options {
		option(&o)
	}
	troubles := make(chan string, 1)
	context.AfterFunc(t.Context(), func() { troubles <- testbed.Troubles(o.Logs) })
	f, err := fleet.New(t.Context(), o)
	must.Pass(t, err)
	t.Cleanup(func() {
		if text := <-troubles; t.Failed() {
			t.Logf("from the logs:\n%s", text)
		}
		must.Pass(t, f.Close())
	})
	return &network{t, f}
}

func (n *network) run(space *netns.Space, format string, args ...any) string {
	n.Helper()
	words := strings.Fields(fmt.Sprintf(format, args...))
	text, err := space.Run(exec.CommandContext(n.Context(), words[0], words[1:]...))
	must.Pass(n, err)
	return text
}

// plug cables an interface of a machine to a new tenant's port.
func (n *network) plug(machine *netns.Space, name, sw, port string) {
	n.Helper()
	must.Pass(n, testbed.Wire(n.Context(), machine, name, n.Bridges[sw].Space, port))
	n.run(machine, "ethtool -K %s tx off", name) // A bridge in user space does not do the work that a host leaves to its card.
	must.Pass(n, n.Bridges[sw].Plug(n.Context(), port))
	must.Pass(n, n.Adopt(n.Context(), sw, map[string]ovs.Use{port: {Role: ovs.Tenant}}))
	n.run(machine, "ip link set dev %s up", name)
}

// host returns a Linux host at a new port. All those with one number have the same addresses.
func (n *network) host(sw, port string, number int) *netns.Space {
	space := must.Get(netns.New())
	n.Cleanup(func() { must.Pass(n, space.Close()) })
	n.plug(space, "eth0", sw, port)
	n.run(space, "ip link set dev eth0 address 06:00:00:00:00:0%d", number)
	n.run(space, "ip address add 10.0.0.%d/24 dev eth0", number)
	n.run(space, "ip address add fd00::%d/64 dev eth0 nodad", number)
	return space
}

func (n *network) ctl(args ...string) string {
	n.Helper()
	text, err := n.Cairnctl(n.Context(), args...)
	must.Pass(n, err)
	return text
}

// decode reads what a command prints with --json.
func decode[T any](n *network, args ...string) (answer T) {
	n.Helper()
	must.Pass(n, json.Unmarshal([]byte(n.ctl(append(args, "--json")...)), &answer))
	return answer
}

// plan has the operators make a change.
func (n *network) plan(flags ...string) {
	n.Helper()
	file := filepath.Join(n.TempDir(), "change")
	_, err := n.Draft(n.Context(), file, flags...)
	must.Pass(n, err)
	n.ctl("plan", "apply", file)
}

// write has the new application shop put the rows of a services.csv.
func (n *network) write(rows string) {
	n.Helper()
	dir := filepath.Join(n.TempDir(), "shop")
	n.ctl("keygen", "application", "shop", dir)
	n.plan("--add", filepath.Join(dir, "shop.pub"), "--grant", "shop,anywhere")
	must.Pass(n, os.WriteFile(filepath.Join(dir, "services.csv"), []byte(rows), 0o600))
	n.ctl("service", "put", filepath.Join(dir, "services.csv"), "--key", filepath.Join(dir, "application.key"))
}

// await waits until a service's status passes a test.
func (n *network) await(name string, wanted func(*client.ServiceStatus) bool) {
	n.Helper()
	must.Pass(n, testbed.Until(n.Context(), func() error {
		s, _, err := n.Client.ServiceStatus(n.Context(), name)
		if err == nil && !wanted(s) {
			err = fmt.Errorf("the status is %v", s)
		}
		return err
	}))
}

// awaitPath waits until some services are in force on a path.
func (n *network) awaitPath(path string, names ...string) {
	n.Helper()
	for _, name := range names {
		n.await(name, func(s *client.ServiceStatus) bool {
			return s.InForce && s.State != "down" && strings.Join(s.Path, " ") == path
		})
	}
}
