package sold

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/tools"
	"github.com/cairn-sdn/cairn/lab/ovs/fleet"
	"github.com/cairn-sdn/cairn/lab/ovs/netns"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

// expectRate has iperf3 send to the host 10.0.0.2, or from it, and checks that what arrives is within a tenth of so many megabits a second.
func (n *network) expectRate(from, to *netns.Space, megabits float64, flags string) {
	n.Helper()
	tools.Need(n, "iperf3", "ss")
	served := make(chan error, 1)
	go func() {
		_, err := to.Run(exec.CommandContext(n.Context(), "iperf3", "--server", "--one-off"))
		served <- err
	}()
	must.Pass(n, testbed.Until(n.Context(), func() error {
		if n.run(to, "ss -Hltn sport = :5201") == "" {
			return errors.New("iperf3 does not listen")
		}
		return nil
	}))
	var report struct {
		End struct {
			Received struct {
				Rate float64 `json:"bits_per_second"`
			} `json:"sum_received"`
		}
	}
	must.Pass(n, json.Unmarshal([]byte(n.run(from, "iperf3 --client 10.0.0.2 --json --time 5 %s", flags)), &report))
	must.Pass(n, <-served)
	got := report.End.Received.Rate / 1e6
	if n.Logf("iperf3 %s gets %.2f Mbit/s of %v", flags, got, megabits); got < 0.9*megabits || got > 1.1*megabits {
		n.Error("that is not within a tenth")
	}
}

func TestIperfIsHeldToALinesBandwidthBothWaysAndASecondLineWaitsForRoom(t *testing.T) {
	metrics := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer metrics.Close()
	n := newNetwork(t, func(o *fleet.Options) { o.Metrics = map[string]net.Listener{"a": metrics} })
	for _, sw := range []string{"f1", "f2"} {
		must.Pass(t, n.Bridges[sw].Reload(t.Context(), ovs.WaypointBridge, fleet.PassAll))
	}
	left, right := n.host("a", "bank", 1), n.host("z", "bank", 2)
	line := func(name, bandwidth string) []string {
		return []string{"--service", fmt.Sprintf("%s,e-line,a,z,from_port=%[1]s,to_port=%[1]s,bandwidth=%s", name, bandwidth)}
	}
	n.plan(append(line("bank", "20M"), "--capacity", "a,f1,25M", "--capacity", "f2,z,5 Mbit/s")...)
	n.awaitPath("a f1 z", "bank")
	n.expectRate(left, right, 20, "")
	n.expectRate(left, right, 20, "--reverse")
	n.awaitMetrics(metrics.Addr().String(), `^cairn_agent_service_policed_total\{at="ingress".*\} [1-9]\d*`)

	n.host("a", "shop", 1)
	n.host("z", "shop", 2)
	n.plan(line("shop", "10M")...)
	n.await("shop", func(s *client.ServiceStatus) bool {
		return s.State == "down" && s.Reason == "no_capacity" && s.Switch == "a" && s.Port == "f1"
	})
	if links := strings.Join(strings.Fields(n.ctl("links")), " "); !strings.Contains(links, "a f1 f1 a 25M 20M 80%") {
		t.Errorf("the links are shown as %s", links)
	}
	if preview := n.ctl("plan", "draft", filepath.Join(t.TempDir(), "change"), "--capacity", "a,f1,1M"); !strings.Contains(preview, "STOPPED, for want of room: bank\n") {
		t.Errorf("the preview is %s", preview)
	}
	n.plan(line("bank", "8M")...)
	n.awaitPath("a f1 z", "bank", "shop")

	// The flows go with their meters, and come back only with them.
	must.Get(n.Bridges["a"].Flows(t.Context(), "del-meters cairn"))
	n.expectRate(left, right, 8, "--udp --bitrate 30M")
}

func TestIperfIsHeldToTheBandwidthOfAnApplicationsIPService(t *testing.T) {
	n := newNetwork(t)
	must.Pass(t, n.Bridges["f1"].Reload(t.Context(), ovs.WaypointBridge, fleet.PassAll))
	left, right := n.host("a", "lan", 1), n.host("z", "lan", 2)
	n.run(left, "ip neigh add 10.0.0.2 lladdr 06:00:00:00:00:fe dev eth0")
	n.run(right, "ip neigh add 10.0.0.1 lladdr 06:00:00:00:00:fe dev eth0")
	n.write("name,prefix,from,from_port,to,to_port,to_mac,bandwidth\nthere,10.0.0.2,a,lan,z,lan,06:00:00:00:00:02,10 Mbit/s\nback,10.0.0.1,z,lan,a,lan,06:00:00:00:00:01,\n")
	n.awaitPath("a f1 z", "shop/there")
	n.awaitPath("z f1 a", "shop/back")
	n.expectRate(left, right, 10, "")
}
