//go:build linux

package agent_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// muffled is a connection on which the home's words can be made to stop arriving.
type muffled struct {
	net.Conn
	end    <-chan struct{}
	lost   atomic.Bool
	writes atomic.Int32
}

func (m *muffled) Inner() net.Conn { return m.Conn }

func (m *muffled) Read(p []byte) (int, error) {
	n, err := m.Conn.Read(p)
	if m.lost.Load() {
		<-m.end
	}
	return n, err
}

func (m *muffled) Write(p []byte) (int, error) {
	m.writes.Add(1)
	return m.Conn.Write(p)
}

// idle reports whether the kernel probes the connection no sooner than one on which nothing is awaited.
func (m *muffled) idle() (idle bool) {
	transport.WithSocket(m, func(fd int) { idle = must.Get(unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE)) > 1 })
	return idle
}

// A home that has refused a report as stale may lose power before it can say that it is fresh again. Only a
// probe or a write shows that, so a switch whose report waits for its other homes must make one of them.
func TestAWaitingSwitchLooksAfterAHomeThatRefusedIt(t *testing.T) {
	t.Parallel()
	r := newRing(t, 3, 1, 1)
	b := r.boxes[0]
	var last atomic.Pointer[muffled]
	b.reachOnlyHomes(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := transport.TCP{}.Dial(ctx, address)
		if err != nil {
			return nil, err
		}
		m := &muffled{Conn: conn, end: t.Context().Done()}
		last.Store(m)
		return m, nil
	})
	r.start()
	must.Await(t, "the switch has three homes", func() bool { return b.agent.Load().Status().Connected == 3 })

	r.Stale.Store(true)
	must.Await(t, "the homes are stale", func() bool { fresh, _ := r.Ring.Fresh(); return !fresh })
	b.change()
	must.Await(t, "all three refuse", func() bool { return b.stale.Load() >= 3 })
	home := last.Load()
	home.lost.Store(true)
	r.Stale.Store(false)
	b.awaitSaved()
	time.Sleep(time.Second) // The watchdog looks once more after the last write.
	must.Await(t, "the connection is idle", home.idle)

	writes := home.writes.Load()
	r.Busy.Store(true)
	if err := b.agent.Load().SetFlow(flow(0, "+1"), 2); err != nil {
		t.Fatal(err)
	}
	must.Await(t, "the report has waited for seconds", func() bool { return b.busy.Load() >= 2*7 })
	if home.idle() && home.writes.Load() == writes {
		t.Error("a report has waited for seconds, and the home that refused an earlier one is neither probed nor asked")
	}
}
