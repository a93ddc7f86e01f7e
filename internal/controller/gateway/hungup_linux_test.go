package gateway

import (
	"net"
	"testing"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestACallerThatHasHungUpGetsNoHandshake(t *testing.T) {
	l := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	a, dismissed := crowdOf(10, callers{})
	call := func() (out, in net.Conn) {
		out = must.Get(net.Dial("tcp", l.Addr().String()))
		in = must.Get(l.Accept())
		t.Cleanup(func() { _, _ = out.Close(), in.Close() })
		must.Get(out.Write([]byte("the rest of its hello")))
		a.add(caller{in, []byte(receipt.Homeless.Protocol()), start})
		return out, in
	}
	_, waiting := call()
	out, gone := call()
	must.Pass(t, out.Close())
	must.Await(t, "the hang-up arrives", func() bool { return transport.HungUp(gone) })
	if c, _ := a.next(start, load{}); c.conn != waiting || *dismissed != 1 {
		t.Errorf("the one that waits is let in: %v; %d were dismissed", c.conn == waiting, *dismissed)
	}
}
