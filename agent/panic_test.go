package agent_test

import (
	"context"
	"iter"
	"net"
	"sync/atomic"
	"testing"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// faulty is a driver whose listing of flows lasts as long as the test, and which panics if it is asked for its ports meanwhile.
type faulty struct {
	*box
	listing atomic.Bool
}

func (f *faulty) Flows() iter.Seq[*pb.Flow] {
	f.listing.Store(true)
	<-f.ring.t.Context().Done()
	return f.box.Flows()
}

func (f *faulty) Ports() []agent.Port {
	if f.listing.Load() {
		panic("the driver's bug")
	}
	return nil
}

func TestADriversPanicIsNotHeldUpByWorkOnOtherGoroutines(t *testing.T) {
	driver := &faulty{box: newRing(t, 3, 1, 0).boxes[0]}
	// With no address to reach, every turn is on the goroutine of Run.
	a := must.Get(agent.New(agent.Config{
		Key: driver.key, Trust: driver.trust.Load(), Driver: driver,
		Dial: func(ctx context.Context, _ string) (net.Conn, error) { <-ctx.Done(); return nil, ctx.Err() },
	}))
	var panicked atomic.Bool
	go func() {
		defer func() { panicked.Store(recover() != nil) }()
		_ = a.Run(t.Context())
	}()
	must.Await(t, "the flows are being listed", driver.listing.Load)
	a.Reconcile(0)
	must.Await(t, "the panic leaves Run", panicked.Load)
}
