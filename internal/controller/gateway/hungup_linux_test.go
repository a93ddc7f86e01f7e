package gateway

import (
	"net"
	"testing"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestACallerThatHasHungUpGetsNoHandshake(t *testing.T) {
	l := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	h := newHandshakes(16)
	waiting := h.call(pressing)
	out, gone := must.Get(net.Dial("tcp", l.Addr().String())), must.Get(l.Accept())
	defer gone.Close()
	h.enter(gone)
	h.queue(gone, make(chan struct{}))
	must.Get(out.Write([]byte("the rest of its hello")))
	must.Pass(t, out.Close())
	must.Await(t, "the hang-up arrives", func() bool { return transport.HungUp(gone) })
	if h.next(); !waiting.hasTurn() {
		t.Error("the turn went to the caller that has gone")
	}
}
