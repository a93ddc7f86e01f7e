package ovs_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

// The database takes no change, so the port's MTU stays at 1,500.
func TestNoGateOpensBeforeItsPortHasRoomForALabel(t *testing.T) {
	b, ctx := newBridge(t), t.Context()
	must.Pass(t, errors.Join(testbed.Wire(ctx, b.Space, "east", b.Space, "far"), b.Plug(ctx, "east")))
	p := b.watchDatabase(t, func(request string) (answer string) {
		if strings.Contains(request, `"update"`) {
			answer = `{"result":[{"error":"timed out"}]}`
		}
		return answer
	})
	attach(t, ovs.Config{Socket: b.Socket(), Database: p.path}).Fence([]string{"east"})
	p.await(t, p.looks.Load()+3)
	if port := must.Get(b.Output(ctx, "ip link show dev east")); !strings.Contains(port, "mtu 1500") {
		t.Fatalf("the port is %s", port)
	}
	open := 0
	if b.admits(t, "east", ovs.TokenIn) {
		open++
	}
	known.Bug(t, "gate-opens-before-mtu", "gates on ports that lose every full-size packet", open, 1)
}
