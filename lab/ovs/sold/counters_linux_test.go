package sold

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/fleet"
	"github.com/cairn-sdn/cairn/lab/ovs/outside"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

// awaitMetrics waits until a scrape has a line that ends in each of some patterns, and none for those that start with "!".
func (n *network) awaitMetrics(address string, patterns ...string) {
	n.Helper()
	must.Pass(n, testbed.Until(n.Context(), func() error {
		response, err := http.DefaultClient.Do(must.Get(http.NewRequestWithContext(n.Context(), http.MethodGet, "http://"+address+"/metrics", nil)))
		if err != nil {
			return err
		}
		defer response.Body.Close()
		page, err := io.ReadAll(response.Body)
		for _, pattern := range patterns {
			if pattern, absent := strings.CutPrefix(pattern, "!"); regexp.MustCompile("(?m)"+pattern+"$").Match(page) == absent {
				return fmt.Errorf("%s is wrong in:\n%s", pattern, strings.Join(regexp.MustCompile(`(?m)^cairn_(agent|services|link|down).*`).FindAllString(string(page), -1), "\n"))
			}
		}
		return err
	}))
}

// awaitRest waits until no agent has changed a flow for longer than its last sweep of the cache may follow.
// Packets that meet a sweep can go uncounted, which the case sweep-loses-counts shows.
func (n *network) awaitRest() {
	n.Helper()
	const rest = 3 * time.Second
	last, since := map[string]string{}, time.Now()
	must.Await(n, "the bridges rest", func() bool {
		for name, b := range n.Bridges {
			const dump = "ovs-ofctl -O OpenFlow14 --no-stats --sort dump-flows "
			flows := must.Get(b.Output(n.Context(), dump+"cairn"))
			if name == "f1" {
				flows += must.Get(b.Output(n.Context(), dump+ovs.WaypointBridge))
			}
			if flows != last[name] {
				last[name], since = flows, time.Now()
			}
		}
		return time.Since(since) > rest
	})
}

func TestAgentsCountEachServicesPacketsAcrossARepair(t *testing.T) {
	agents := map[string]net.Listener{}
	for _, sw := range []string{"a", "f1", "z"} {
		agents[sw] = must.Get(net.Listen("tcp", "127.0.0.1:0"))
		defer agents[sw].Close()
	}
	n, machine := newNetwork(t, func(o *fleet.Options) { o.Metrics = agents }), must.Get(outside.New())
	t.Cleanup(func() { must.Pass(t, machine.Close()) })
	n.plug(machine.Space, "a", "a", "trunk")
	n.plug(machine.Space, "z", "z", "trunk")
	must.Pass(t, machine.Listen(func(string, outside.Frame) {}))
	must.Pass(t, n.Bridges["f1"].Reload(t.Context(), ovs.WaypointBridge, fleet.PassAll, "priority=9,udp,tp_dst=23,actions=drop"))
	n.write("name,prefix,from,from_port,from_vlan,to,to_port,to_vlan,to_mac\nline,e-line,a,trunk,7,z,trunk,70,\nip,10.0.0.0/8,a,trunk,8,z,trunk,80," + testbed.HostMAC + "\n")
	n.awaitPath("a f1 z", "shop/line", "shop/ip")
	// send puts frames of 114 bytes, and a tag, into both services.
	send := func(count int, port uint16) {
		for i := range 2 * count {
			must.Pass(t, machine.Put("a", outside.To("10.0.0.2", port).Frame().Tagged(uint16(7+i%2))))
		}
	}
	expect := func(sw, at string, packets, size, drops int) {
		t.Helper()
		for _, prefix := range []string{"e-line", "10.0.0.0/8"} {
			series := func(what string, value int) string {
				return fmt.Sprintf(`^cairn_agent_service_%s_total\{at="%s",port="[a-z]*",prefix="%s",service="\d+",vlan="\d*"\} %d`, what, at, prefix, value)
			}
			n.awaitMetrics(agents[sw].Addr().String(), series("packets", packets), series("bytes", packets*size), series("drops", drops))
		}
	}
	n.awaitRest()
	send(10, 80)
	send(3, 23)
	expect("a", "ingress", 13, 118, 0)
	expect("f1", "waypoint", 13, 114, 3)
	expect("z", "egress", 10, 114, 0)
	n.awaitMetrics(agents["z"].Addr().String(), `^cairn_agent_port_up\{port="f1",role="link"\} 1`, `^cairn_agent_port_packets_total\{direction="out",port="trunk",role="tenant"\} 20`,
		`^cairn_agent_port_bytes_total\{direction="out",port="trunk",role="tenant"\} (2360|2280)`, // The kernel leaves out a veth's tags.
		`^cairn_agent_port_drops_total\{direction="out",port="trunk",role="tenant"\} 0`)

	must.Get(n.Darken(t.Context(), "f1"))
	n.awaitPath("a f2 z", "shop/line", "shop/ip")
	n.awaitRest()
	send(5, 80)
	expect("a", "ingress", 18, 118, 0)
	expect("z", "egress", 15, 114, 0)
	n.awaitMetrics(agents["z"].Addr().String(), `^cairn_agent_port_up\{port="f1",role="link"\} 0`)
}
