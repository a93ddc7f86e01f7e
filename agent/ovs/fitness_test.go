package ovs_test

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/agent/internal/ovsdb"
	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

func newBridge(t *testing.T) *testbed.Bridge {
	testbed.Require(t)
	log := must.Get(os.Create(filepath.Join(t.TempDir(), "log")))
	b := must.Get(testbed.NewBridge(t.Context(), log))
	t.Cleanup(func() { must.Pass(t, errors.Join(b.Close(), log.Close())) })
	return b
}

func flowsOf(t *testing.T, b *testbed.Bridge) string {
	return must.Get(b.Output(t.Context(), "ovs-ofctl --no-stats --names dump-flows br0"))
}

func wantUnfit(t *testing.T, err error, cause string) {
	t.Helper()
	if cause == "" && err != nil || cause != "" && (!errors.Is(err, ovs.ErrUnfit) || !strings.Contains(err.Error(), cause)) {
		t.Errorf("got %v, want %q", err, cause)
	}
}

// refusal runs an agent that has no controllers in reach, and returns why it gave up.
func refusal(t *testing.T, c ovs.Config) error {
	cluster := must.Get(bootstrap.New(&netfile.Network{Switches: []netfile.Switch{{Name: "s", Region: "r", Role: netfile.Edge}}}, bootstrap.Options{Seed: 1}))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	c.Agent = agent.Config{Key: cluster.Switches[0], Trust: cluster.Lineage(), Dial: func(context.Context, string) (net.Conn, error) {
		cancel() // It has taken the bridge.
		return nil, net.ErrClosed
	}}
	return ovs.Run(ctx, c)
}

func TestAgentRefusesAnUnfitBridgeWithTheCause(t *testing.T) {
	b := newBridge(t)
	for _, c := range []struct {
		setting    string
		reportOnly bool
		cause      string
	}{
		{"del-fail-mode br0", true, ""},
		{"set-controller br0 unix:absent", true, "working links would be reported down"},
		{"set-fail-mode br0 secure", true, ""},
		{"del-fail-mode br0", false, ""},
		{"set Bridge cairn protocols=OpenFlow13", false, ""},
		{"set Bridge br0 protocols=OpenFlow13", true, "add OpenFlow14 to the bridge's protocols"},
		{"set Bridge br0 protocols=OpenFlow10,OpenFlow13", false, "add OpenFlow14 to the bridge's protocols"},
	} {
		must.Pass(t, b.Configure(t.Context(), "%s", c.setting))
		t.Log(c.setting)
		wantUnfit(t, refusal(t, ovs.Config{Socket: b.Socket(), ReportOnly: c.reportOnly}), c.cause)
	}
}

// What the bridge then does says whether the warning was owed.
func TestTheAgentWarnsIfItsCureEmptiesTheTable(t *testing.T) {
	b, ctx := newBridge(t), t.Context()
	for controllers, want := range map[string]struct{ refused, unsure bool }{
		"ptcp:6654:127.0.0.1": {}, "punix:br0.extra": {}, "nonsense:1": {}, "tcp:127.0.0.1:6653 -- set Controller br0 type=service": {},
		"tcp:127.0.0.1:6653": {refused: true}, "ptcp:6654:127.0.0.1 tcp:127.0.0.1:6653": {refused: true},
		"ptcp:6654:127.0.0.1 -- set Controller br0 type=primary": {refused: true}, "unix:absent": {true, true}, "unix:/refused/socket": {true, true},
	} {
		must.Pass(t, b.Configure(ctx, "del-controller br0 -- del-fail-mode br0"))
		must.Pass(t, b.Configure(ctx, "set-controller br0 %s", controllers))
		must.Pass(t, b.AddFlow(ctx, "cookie=9,priority=5,ip,actions=drop"))
		err := refusal(t, ovs.Config{Socket: b.Socket(), ReportOnly: true})
		must.Pass(t, b.Configure(ctx, "set-fail-mode br0 secure"))
		emptied := !strings.Contains(flowsOf(t, b), "cookie=0x9")
		if errors.Is(err, ovs.ErrUnfit) != want.refused || want.refused && strings.Contains(err.Error(), "empties") != (emptied || want.unsure) {
			t.Errorf("with %s, the table was emptied: %v, after %v", controllers, emptied, err)
		}
	}
}

func TestNoServiceIsCarriedWithoutTheControlSocket(t *testing.T) {
	b, dir := newBridge(t), t.TempDir()
	for _, bridge := range []string{"br0", ovs.Bridge, ovs.IngressBridge, ovs.WaypointBridge} {
		must.Pass(t, os.Symlink(filepath.Join(b.Folder(), bridge+".mgmt"), filepath.Join(dir, bridge+".mgmt")))
	}
	c := ovs.Config{Socket: filepath.Join(dir, "br0.mgmt"), Database: filepath.Join(b.Folder(), "db.sock")}
	wantUnfit(t, refusal(t, c), "control socket of ovs-vswitchd")
	wantUnfit(t, refusal(t, ovs.Config{Socket: c.Socket, Database: c.Database, ReportOnly: true}), "")
	must.Pass(t, os.Symlink(must.Get(filepath.Glob(filepath.Join(b.Folder(), "ovs-vswitchd.*.ctl")))[0], filepath.Join(dir, "ovs-vswitchd.ctl")))
	wantUnfit(t, refusal(t, c), "")
	if status := must.Get(b.Ask(t.Context(), "dpctl/ipf-get-status")); !strings.Contains(status, "v4 enabled: 0") || !strings.Contains(status, "v6 enabled: 0") {
		t.Errorf("the datapath holds fragments back:\n%s", status)
	}
}

func TestOneOpenVSwitchCarriesTheServicesOfOneSwitch(t *testing.T) {
	b := newBridge(t)
	must.Pass(t, b.Configure(t.Context(), "add-br br1 -- set Bridge br1 datapath_type=%s", testbed.Datapath()))
	other := filepath.Join(b.Folder(), "br1.mgmt")
	wantUnfit(t, refusal(t, ovs.Config{Socket: b.Socket()}), "")
	wantUnfit(t, refusal(t, ovs.Config{Socket: other}), "is joined to br0, not br1")
	wantUnfit(t, refusal(t, ovs.Config{Socket: other, ReportOnly: true}), "")
	wantUnfit(t, refusal(t, ovs.Config{Socket: filepath.Join(b.Folder(), "cairn.mgmt")}), "name a bridge of your own")
}

func TestNoAgentSkipsTheApplianceOfItsOldSettings(t *testing.T) {
	b, ctx := newBridge(t), t.Context()
	must.Pass(t, errors.Join(testbed.Wire(ctx, b.Space, "out", b.Space, "back"), b.Plug(ctx, "out", "back")))
	c := ovs.Config{Socket: b.Socket(), Filter: ovs.Filter{ToAppliance: "out", FromAppliance: "back"}}
	wantUnfit(t, refusal(t, c), "cairn-agent port adopt")
	must.Pass(t, c.Switch().AdoptAll(ctx, c.Filter.Uses()))
	wantUnfit(t, refusal(t, c), "")
}

func TestASwitchThatHasNotBeenMovedIsRefusedAndLeaksNothing(t *testing.T) {
	const old, operators = "cookie=0xca12000000000001,priority=60400,ip,actions=drop", "priority=5,ip,actions=output:br0"
	b, ctx := newBridge(t), t.Context()
	c := ovs.Config{Socket: b.Socket()}
	must.Pass(t, errors.Join(testbed.Wire(ctx, b.Space, "red", b.Space, "own"), b.Plug(ctx, "red", "own"), b.AddFlow(ctx, old), b.AddFlow(ctx, operators)))
	_, err := c.Switch().Database.Transact(ctx, ovsdb.Mutate("Open_vSwitch", "external_ids", "insert",
		ovsdb.TextMap{`cairn-shuts-br0/10.1.0.0/16 1 "red" 0 0`: "", `cairn-shuts-br0/10.2.0.0/16 2 "" 0 0`: "", "cairn-shuts-br0/damaged": ""}))
	must.Pass(t, err)
	before := flowsOf(t, b)
	wantUnfit(t, refusal(t, c), "cairn-agent move")
	if now := flowsOf(t, b); now != before || b.Exec(ctx, "ovs-vsctl br-exists cairn") == nil {
		t.Errorf("it has made a bridge, or left the flows\n%s", now)
	}

	must.Pass(t, b.Reload(ctx, "br0", operators)) // As after a reboot.
	wantUnfit(t, refusal(t, c), "cairn-agent move")
	for packet, drops := range map[string]bool{"red,ip,nw_dst=10.1.0.1": true, "own,ip,nw_dst=10.1.0.1": false, "own,ip,nw_dst=10.2.0.1": true} {
		if way := must.Get(b.Ask(ctx, "ofproto/trace br0 in_port="+packet)); strings.Contains(way, "Datapath actions: drop") != drops {
			t.Errorf("a packet from %s goes this way:\n%s", packet, way)
		}
	}

	c.ReportOnly = true
	wantUnfit(t, refusal(t, c), "")
	if now := flowsOf(t, b); strings.Count(now, "\n") != 2 || !strings.Contains(now, "0x88b5") || !strings.Contains(now, "priority=5") {
		t.Errorf("an agent that only reports leaves\n%s", now)
	}
	c.ReportOnly = false
	wantUnfit(t, refusal(t, c), "")
}

// header is the size of an OpenFlow message's.
const header = 8

func pass(to io.Writer, from io.Reader, each func(message []byte)) {
	for message := make([]byte, 1<<16); ; {
		if _, err := io.ReadFull(from, message[:header]); err != nil {
			return
		}
		size := binary.BigEndian.Uint16(message[2:])
		if _, err := io.ReadFull(from, message[header:size]); err != nil {
			return
		}
		each(message[:size])
		if _, err := to.Write(message[:size]); err != nil {
			return
		}
	}
}

// withoutFlowMonitor joins a client to a real bridge, and stands for an early one. It gives each request for the flow monitor a kind
// that a real one does not know either.
func withoutFlowMonitor(client net.Conn, socket string) {
	defer client.Close()
	bridge, err := net.Dial("unix", socket)
	if err != nil {
		return
	}
	defer bridge.Close()
	go func() { _, _ = io.Copy(client, bridge) }()
	pass(bridge, client, func(message []byte) {
		const multipart, monitor = 18, 16
		if message[1] == multipart && message[header+1] == monitor {
			message[header+1] = 99
		}
	})
}

func TestAgentRefusesABridgeThatHasNoFlowMonitor(t *testing.T) {
	b, socket := newBridge(t), filepath.Join(t.TempDir(), "br0.mgmt")
	l := must.Get(net.Listen("unix", socket))
	defer l.Close()
	go func() {
		for client, err := l.Accept(); err == nil; client, err = l.Accept() {
			go withoutFlowMonitor(client, b.Socket())
		}
	}()
	err := refusal(t, ovs.Config{Socket: socket, Database: filepath.Join(filepath.Dir(b.Socket()), "db.sock")})
	if !errors.Is(err, ovs.ErrUnfit) || !strings.Contains(err.Error(), "Open vSwitch 3.0 or later") {
		t.Errorf("got %v", err)
	}
}
