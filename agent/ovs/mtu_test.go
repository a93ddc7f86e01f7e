package ovs_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

// proxy stands before a bridge's database, and counts the agent's looks at the settings.
type proxy struct {
	path  string
	looks atomic.Int64
}

// watchDatabase passes on each request to which answer gives nothing.
func (b *bridge) watchDatabase(t *testing.T, answer func(request string) string) *proxy {
	p := &proxy{path: filepath.Join(t.TempDir(), "db")}
	l := must.Get(net.Listen("unix", p.path))
	t.Cleanup(func() { _ = l.Close() })
	serve := func(client net.Conn) {
		defer client.Close()
		var request, reply json.RawMessage
		if json.NewDecoder(client).Decode(&request) != nil {
			return
		}
		if strings.Contains(string(request), "fail_mode") {
			p.looks.Add(1)
		}
		if reply = []byte(answer(string(request))); len(reply) == 0 {
			database, err := net.Dial("unix", filepath.Join(filepath.Dir(b.Socket()), "db.sock"))
			if err != nil {
				return
			}
			defer database.Close()
			_, _ = database.Write(request)
			_ = json.NewDecoder(database).Decode(&reply)
		}
		_, _ = client.Write(reply)
	}
	go func() {
		for client, err := l.Accept(); err == nil; client, err = l.Accept() {
			serve(client)
		}
	}()
	return p
}

func (p *proxy) await(t *testing.T, looks int64) {
	must.Pass(t, testbed.Until(t.Context(), func() error {
		if p.looks.Load() < looks {
			return errors.New("the agent has not looked at the settings")
		}
		return nil
	}))
}

func TestAnMTUThatIsAboutToRiseIsNoError(t *testing.T) {
	b := newBridge(t)
	b.addPort(t, "east", 5)
	// The port is narrow with no request, then narrow though it has one, and then wide.
	const east = `{"result":[{"rows":[{"name":"east","ofport":5,"mtu":1500,"mtu_request":%s}]},{"rows":[]}]}`
	answers := []string{fmt.Sprintf(east, `["set",[]]`), fmt.Sprintf(east, "1508")}
	var gated atomic.Bool
	p := b.watchDatabase(t, func(request string) (answer string) {
		if gated.Load() && strings.Contains(request, `"mtu"`) && len(answers) > 0 {
			answer, answers = answers[0], answers[1:]
		}
		return answer
	})
	log := must.Get(os.Create(filepath.Join(t.TempDir(), "log")))
	defer log.Close()
	attach(t, ovs.Config{Socket: b.Socket(), Database: p.path, Log: slog.New(slog.NewTextHandler(log, nil))}).Fence([]string{"east"})
	gated.Store(true)
	p.await(t, p.looks.Load()+5)
	if text := string(must.Get(os.ReadFile(log.Name()))); !strings.Contains(text, "raised links' MTU") || strings.Contains(text, "level=ERROR") {
		t.Errorf("the log is:\n%s", text)
	}
}

func TestRaisingTheLinksMTULeavesTheBridgesOwn(t *testing.T) {
	b, ctx := newBridge(t), t.Context()
	must.Pass(t, errors.Join(testbed.Wire(ctx, b.Space, "east", b.Space, "far"), b.Plug(ctx, "east")))
	attach(t, ovs.Config{Socket: b.Socket()}).Fence([]string{"east"})
	must.Pass(t, b.Configure(ctx, "wait-until Interface east mtu=1508"))
	must.Pass(t, b.Configure(ctx, "set Bridge br0 external_ids:settled=true"))
	if own := must.Get(b.Output(ctx, "ip link show dev br0")); !strings.Contains(own, "mtu 1500") {
		t.Errorf("the bridge's own port is %s", own)
	}
}

// At first the database takes no change, so the port's MTU stays at 1,500.
func TestNoGateOpensBeforeItsPortHasRoomForTwoLabels(t *testing.T) {
	b := newBridge(t)
	b.cable(t, "east")
	var willing atomic.Bool
	p := b.watchDatabase(t, func(request string) (answer string) {
		if strings.Contains(request, `"update"`) && !willing.Load() {
			answer = `{"result":[{"error":"timed out"}]}`
		}
		return answer
	})
	attach(t, ovs.Config{Socket: b.Socket(), Database: p.path}).Fence([]string{"east"})
	if p.await(t, p.looks.Load()+3); b.admits(t, "east", ovs.TokenIn) {
		t.Error("a port that loses every full-size packet has a gate")
	}
	willing.Store(true)
	b.fenceHas(t, withOneGate)
	if port := must.Get(b.Output(t.Context(), "ip link show dev east")); !strings.Contains(port, "mtu 1508") {
		t.Errorf("the port is %s", port)
	}
}

func TestTheMTUOfAnEarlierReleaseIsRaisedAndTheOperatorsIsNot(t *testing.T) {
	b, ctx := newBridge(t), t.Context()
	b.cable(t, "east", "north", "south")
	must.Pass(t, b.Configure(ctx, "set Interface south mtu_request=1504 external_ids:cairn-keep-mtu=true"))
	must.Pass(t, b.Configure(ctx, "set Interface east mtu_request=1504 -- set Interface north mtu_request=1400"))
	attach(t, ovs.Config{Socket: b.Socket()}).Fence([]string{"east", "north", "south"})
	b.fenceHas(t, withOneGate+2*perGate)
	must.Pass(t, b.Configure(ctx, "wait-until Interface east mtu=1508 -- wait-until Interface north mtu=1400 -- wait-until Interface south mtu=1504"))
}
