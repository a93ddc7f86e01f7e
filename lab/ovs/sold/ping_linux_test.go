package sold

import (
	"crypto/tls"
	"encoding/json"
	"net/http"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/netns"
	"github.com/cairn-sdn/cairn/lab/ovs/outside"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
	"github.com/cairn-sdn/cairn/proto/pb"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

type pinged struct {
	Sent, Received, Unknown int
	RTT                     *struct{ Min, Avg, Max float64 } `json:"rtt_ms"`
}

// ping sends two probes. The command must fail just if none arrives.
func (n *network) ping(name string) (p pinged) {
	n.Helper()
	text, err := n.Cairnctl(n.Context(), "service", "ping", name, "--count", "2", "--json")
	if json.Unmarshal([]byte(text), &p) != nil || p.Sent != 2 || (err != nil) != (p.Received == 0) || p.RTT != nil && p.Received == 0 {
		n.Fatalf("the ping of %s printed %s, with %v", name, text, err)
	}
	return p
}

func (n *network) awaitAnswers(names ...string) {
	n.Helper()
	for _, name := range names {
		must.Await(n, "answers from "+name, func() bool {
			p := n.ping(name)
			return p.Received == 2 && p.RTT != nil && 0 <= p.RTT.Min && p.RTT.Min <= p.RTT.Avg && p.RTT.Avg <= p.RTT.Max && p.RTT.Max < 2000
		})
	}
}

// pingPlainly asks one controller after another, as a program with no client would, and reports whether a probe was answered.
func (n *network) pingPlainly(req *pb.PingRequest) bool {
	file := filepath.Join(n.TempDir(), "reader.pem")
	urls := regexp.MustCompile(`https://[0-9.:]+`).FindAllString(n.ctl("credentials", file), -1)
	calls := &http.Transport{TLSClientConfig: &tls.Config{Certificates: []tls.Certificate{must.Get(tls.LoadX509KeyPair(file, file))}, InsecureSkipVerify: true}} //nolint:gosec // They are the test's own.
	defer calls.CloseIdleConnections()
	return slices.ContainsFunc(urls, func(url string) bool {
		r, _ := pbconnect.NewViewServiceClient(&http.Client{Transport: calls}, url, connect.WithProtoJSON()).Ping(n.Context(), req)
		return len(r.GetFarSignature()) > 0
	})
}

func TestAPingFindsABlackHoleThatTheRulesDoNotShow(t *testing.T) {
	n := newNetwork(t)
	machine := must.Get(outside.New())
	t.Cleanup(func() { must.Pass(t, machine.Close()) })
	for _, port := range []string{"line", "ip"} {
		n.plug(machine.Space, "a."+port, "a", port)
		n.plug(machine.Space, "z."+port, "z", port)
	}
	var strays atomic.Int32
	stop := must.Get(machine.Tap(false, func(s netns.Sighting) {
		if !strings.HasPrefix(string(s.Head), "\x33\x33") { // The machine's own IPv6 crosses the line.
			strays.Add(1)
		}
	}))
	n.plan("--service", "line,e-line,a,z,from_port=line,to_port=line", "--service", "local,10.9.0.0/16,a,a,from_port=ip,from_vlan=8,to_port=ip,to_vlan=9,to_mac="+testbed.HostMAC)
	n.write("name,prefix,from,from_port,to,to_port,to_mac\nip,fd02::/64,a,ip,z,ip," + testbed.HostMAC + "\n")
	n.awaitPath("a f1 z", "line", "shop/ip")
	n.awaitPath("a", "local")
	n.awaitAnswers("line", "shop/ip", "local")
	must.Await(t, "an answer to a plain call", func() bool { return n.pingPlainly(&pb.PingRequest{Application: "shop", Name: "ip"}) })

	// The circuit from f1 to z loses what has a header, and passes the keep-alives.
	const drop = "1,6 0 0 2"
	n.run(n.Bridges["f1"].Space, "tc qdisc add dev z clsact")
	must.Get(n.Bridges["f1"].Run(exec.Command("tc", "filter", "add", "dev", "z", "egress", "protocol", "0x894f", "bpf", "da", "bytecode", drop)))
	for _, name := range []string{"line", "shop/ip"} {
		if p := n.ping(name); p.Received != 0 || p.Unknown != 0 {
			t.Errorf("%s answers through the black hole: %+v", name, p)
		}
		n.await(name, func(s *client.ServiceStatus) bool { return s.InForce && s.State != "down" })
	}

	// A dark link has its backup, and probes take that too.
	must.Get(n.Cut(t.Context(), netfile.Port{Switch: "f1", Name: "z"}, testbed.Dark))
	n.awaitAnswers("line", "shop/ip")
	if missed := must.Get(stop()); missed > 0 || strays.Load() > 0 {
		t.Errorf("%d frames reached a customer, and %d more may have", strays.Load(), missed)
	}
}
