package linux

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
)

func TestThePortsFollowTheInterfaces(t *testing.T) {
	r, cluster := newRouter(t), viewtest.New(t, viewtest.Ring(3, 1))
	ps := newPorts(r.kernel, []string{"e*"})
	ps.agent = must.Get(agent.New(agent.Config{Key: cluster.S[0].Key, Trust: cluster.Lineage(), Driver: driver{ports: ps}}))
	ended := make(chan error)
	go func() {
		ended <- r.watch(t.Context(), unix.NETLINK_ROUTE, portGroups, func() error { return r.Do(ps.list) }, func(m netlink.Message) error {
			return r.Do(func() error { return ps.hear(m) })
		})
	}()
	t.Cleanup(func() {
		must.Pass(t, <-ended)
		ps.closeAll()
	})
	for _, step := range [][2]string{
		{"", "[e1 true e2 true]"},
		{"link add link e1 name em up type macvlan\nlink add link f2 name en up type macvlan\nlink add link f2 name eo up type macvlan", "[e1 true e2 true en true]"},
		{"link del em\nlink del en\nlink del eo", "[e1 true e2 true]"},
		{"link set f1 down", "[e1 false e2 true]"},
		{"link set e1 down\nlink set e1 name e3", "[e2 true e3 false]"},
		{"link set e3 name other", "[e2 true]"},
		{"link add hub type bridge\nlink set e2 master hub", "[]"},
		{"link set e2 nomaster", "[e2 true]"},
		{"link del e2\nlink add evx up type vxlan id 1 dstport 4789\nlink add e2 type veth", "[e2 false]"},
	} {
		must.Pass(t, r.ip(step[0]))
		must.Await(t, fmt.Sprintf("%q gives %s", step[0], step[1]), func() bool {
			var got []string
			for _, p := range ps.Ports() {
				got = append(got, fmt.Sprint(p.Name, " ", p.Light))
			}
			slices.Sort(got)
			return fmt.Sprint(got) == step[1]
		})
	}
}

func TestAnInterruptedDumpOfInterfacesIsRepeated(t *testing.T) {
	r, seen := newRouter(t), map[string]bool{}
	var many strings.Builder
	for i := range 100 {
		fmt.Fprintf(&many, "link add a%d index %d type veth peer name b%[1]d index %[3]d\n", i, 100+2*i, 101+2*i)
	}
	must.Pass(t, r.ip(many.String()))
	must.Pass(t, r.eachDevice(func(d device) {
		if d.name == "a0" && !seen[d.name] {
			must.Pass(t, r.ip("link add passed index 90 type veth peer name by index 91"))
		}
		seen[d.name] = true
	}))
	if !seen["passed"] {
		t.Error("an interface is left out")
	}
}
