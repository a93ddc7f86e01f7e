package ovs_test

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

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
		{"del-fail-mode br0", false, "flood the services' packets past their firewall; run 'ovs-vsctl set-fail-mode br0 secure', which empties"},
		{"set-fail-mode br0 standalone", false, "flood"},
		{"del-fail-mode br0", true, ""},
		{"set-controller br0 unix:absent", true, "working links would be reported down"},
		{"set-fail-mode br0 secure", true, ""},
		{"set-fail-mode br0 secure", false, ""},
		{"set Bridge br0 protocols=OpenFlow13", true, "add OpenFlow14 to the bridge's protocols"},
	} {
		must.Pass(t, b.Configure(t.Context(), "%s", c.setting))
		err := refusal(t, ovs.Config{Socket: b.Socket(), ReportOnly: c.reportOnly})
		if c.cause == "" && err != nil || c.cause != "" && (!errors.Is(err, ovs.ErrUnfit) || !strings.Contains(err.Error(), c.cause)) {
			t.Errorf("after %q, with ReportOnly %v: got %v, want %q", c.setting, c.reportOnly, err, c.cause)
		}
	}
}

// What the bridge then does says whether the warning was owed.
func TestTheAgentWarnsIfItsCureEmptiesTheTable(t *testing.T) {
	b, ctx := newBridge(t), t.Context()
	for controllers, unsure := range map[string]bool{
		"ptcp:6654:127.0.0.1": false, "punix:br0.extra": false, "nonsense:1": false, "tcp:127.0.0.1:6653": false, "ptcp:6654:127.0.0.1 tcp:127.0.0.1:6653": false,
		"tcp:127.0.0.1:6653 -- set Controller br0 type=service": false, "ptcp:6654:127.0.0.1 -- set Controller br0 type=primary": false,
		"unix:absent": true, "unix:/refused/socket": true,
	} {
		must.Pass(t, b.Configure(ctx, "del-controller br0 -- del-fail-mode br0"))
		must.Pass(t, b.Configure(ctx, "set-controller br0 %s", controllers))
		must.Pass(t, b.AddFlow(ctx, "cookie=9,priority=5,ip,actions=drop"))
		err := refusal(t, ovs.Config{Socket: b.Socket()})
		must.Pass(t, b.Configure(ctx, "set-fail-mode br0 secure"))
		if emptied := !b.cookies(t)[9]; !errors.Is(err, ovs.ErrUnfit) || strings.Contains(err.Error(), "empties") != (emptied || unsure) {
			t.Errorf("with %s, the table was emptied: %v, after %v", controllers, emptied, err)
		}
	}
}

// header is the size of an OpenFlow message's.
const header = 8

// relay joins a client to a real bridge. It calls asked with each of the client's messages, which that may
// change, and answered before each of the bridge's is passed on.
func relay(client net.Conn, socket string, asked func(message []byte), answered func()) {
	defer client.Close()
	bridge, err := net.Dial("unix", socket)
	if err != nil {
		return
	}
	defer bridge.Close()
	go pass(client, bridge, func([]byte) { answered() })
	pass(bridge, client, asked)
}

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

func asksForMonitor(message []byte) bool {
	const multipart, monitor = 18, 16
	return message[1] == multipart && message[header+1] == monitor
}

// withoutFlowMonitor stands for an early bridge. It gives each request for the flow monitor a kind that a
// real one does not know either.
func withoutFlowMonitor(client net.Conn, socket string) {
	relay(client, socket, func(message []byte) {
		if asksForMonitor(message) {
			message[header+1] = 99
		}
	}, func() {})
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
