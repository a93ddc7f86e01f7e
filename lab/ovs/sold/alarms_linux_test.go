package sold

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/switches/pipeline"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

func TestACustomersDarkPortIsToldApartFromAFaultOfTheNetwork(t *testing.T) {
	n := newNetwork(t)
	customer := n.host("a", "red", 1)
	n.host("z", "red", 2)
	n.host("z", "blue", 2)
	n.plan("--service", "far,e-line,a,z,from_port=red,to_port=red", "--service", "near,e-line,z,z,from_port=blue,from_vlan=1,to_port=blue,to_vlan=2")
	n.awaitPath("a f1 z", "far")
	expect := func(down, dark int, more ...string) {
		t.Helper()
		n.awaitMetrics(n.Metrics, append(more, fmt.Sprint(`^cairn_services\{state="down"\} `, down), fmt.Sprint(`^cairn_services\{state="port_down"\} `, dark))...)
	}
	expect(0, 0, "^cairn_down_links 0", "!^cairn_link_down.*")

	n.run(customer, "ip link set dev eth0 down")
	expect(0, 1, "^cairn_down_links 0")

	// The dark port hides no fault behind it.
	var repairs []func() error
	for _, port := range []string{"f1", "f2"} {
		repairs = append(repairs, must.Get(n.Cut(t.Context(), netfile.Port{Switch: "z", Name: port}, testbed.Dark)))
	}
	expect(1, 0, "^cairn_down_links 2", `^cairn_link_down\{link="(f1:z - z:f1|z:f1 - f1:z)"\} 1`)
	for _, repair := range repairs {
		must.Pass(t, repair())
	}
	expect(0, 1, "^cairn_down_links 0")

	// Nor does a dead bridge pass for one, though near crosses no link.
	n.Bridges["z"].Crash()
	expect(2, 0)
}

func TestAPortWhoseFlowsTheBridgeRefusesIsAFaultOfTheNetwork(t *testing.T) {
	n := newNetwork(t)
	n.host("z", "red", 2)
	flows := must.Get(n.Bridges["a"].Output(t.Context(), "ovs-ofctl -O OpenFlow14 --no-stats dump-flows cairn table=%d", pipeline.Admit))
	must.Pass(t, n.Bridges["a"].Exec(t.Context(), "ovs-vsctl -- --id=@t create Flow_Table flow_limit=%d overflow_policy=refuse -- set Bridge cairn flow_tables:%d=@t",
		strings.Count(flows, "\n"), pipeline.Admit))
	n.host("a", "red", 1)
	n.plan("--service", "red,e-line,a,z,from_port=red,to_port=red")
	n.await("red", func(s *client.ServiceStatus) bool {
		return s.Reason == "table_full" && s.Switch == "a" && s.Port == "red"
	})
	n.awaitMetrics(n.Metrics, `^cairn_services\{state="down"\} 1`, `^cairn_services\{state="port_down"\} 0`)

	must.Pass(t, n.Bridges["a"].Exec(t.Context(), "ovs-vsctl clear Bridge cairn flow_tables"))
	n.awaitPath("a f1 z", "red")
}
