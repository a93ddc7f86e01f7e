package agent_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// proxied takes its bytes and passes none on, once holds is set.
type proxied struct {
	net.Conn
	holds *atomic.Bool
}

func (p proxied) Write(b []byte) (int, error) {
	if p.holds.Load() {
		return len(b), nil
	}
	return p.Conn.Write(b)
}

// The homes' connections stay open, and new ones are held too. So only another controller can save the change.
func TestASwitchWhoseConnectionsAreAllHeldReportsThroughAnotherController(t *testing.T) {
	t.Parallel()
	r := newRing(t, 3, 1, 1)
	b := r.boxes[0]
	var holds atomic.Bool
	b.uplink = func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := transport.TCP{}.Dial(ctx, address)
		if err != nil || !b.isHome(address) {
			return conn, err
		}
		return proxied{conn, &holds}, nil
	}
	r.start()
	must.Await(t, "the switch has three homes", func() bool { return b.agent.Load().Status().Connected >= 3 })
	holds.Store(true)
	b.mute.Store(true)
	b.change()
	b.awaitSaved()
}

// The wrapper hides the socket, so only the agent's own probes can show that the connection is dead.
func TestADeadConnectionIsGivenUpWhateverWrapsIt(t *testing.T) {
	t.Parallel()
	r := newRing(t, 3, 1, 1)
	b := r.boxes[0]
	var holds atomic.Pointer[atomic.Bool]
	holds.Store(new(atomic.Bool))
	b.reachOnlyHomes(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := transport.TCP{}.Dial(ctx, address)
		return proxied{conn, holds.Load()}, err
	})
	r.start()
	must.Await(t, "the switch has three homes", func() bool { return b.agent.Load().Status().Connected >= 3 })
	holds.Swap(new(atomic.Bool)).Store(true)
	b.mute.Store(true)
	b.change()
	b.awaitSaved()
}
