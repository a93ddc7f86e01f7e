//go:build linux

package agent_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/lab/drill/wan"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// uplink is a switch's way to its homes. Whatever a cut touches stays dead, as if TCP's backoff had
// no end, so a change is saved only if the agent finds that out and dials again.
type uplink struct {
	mu      sync.Mutex
	down    bool
	open    *wan.Blackhole
	hanging atomic.Int32
}

func (u *uplink) dial(ctx context.Context, address string) (net.Conn, error) {
	u.mu.Lock()
	down, open := u.down, u.open
	u.mu.Unlock()
	if down {
		u.hanging.Add(1)
		defer u.hanging.Add(-1)
		<-ctx.Done()
		return nil, ctx.Err()
	}
	conn, err := transport.TCP{}.Dial(ctx, address)
	if err == nil {
		open.Add(conn)
	}
	return conn, err
}

func (u *uplink) set(down bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.down = down; down {
		u.open.Set(true)
	}
	u.open = new(wan.Blackhole)
}

func withUplink(t *testing.T) (*ring, *box, *uplink) {
	t.Parallel()
	r, u := newRing(t, 3, 1, 1), new(uplink)
	u.set(false)
	b := r.boxes[0]
	b.reachOnlyHomes(u.dial)
	r.start()
	must.Await(t, "the switch has three homes", func() bool { return b.agent.Load().Status().Connected == 3 })
	b.mute.Store(true) // Or its neighbours would carry its reports.
	return r, b, u
}

func TestASwitchThatIsCutOffDialsAgainWhileItsDialsHang(t *testing.T) {
	_, b, u := withUplink(t)
	u.set(true)
	b.change()
	must.Await(t, "each home is dialled a second time", func() bool { return u.hanging.Load() > 3 })
	must.Await(t, "no home counts as in reach", func() bool { return b.agent.Load().Status().Connected == 0 })
	u.set(false)
	b.awaitSaved()
}

func TestAReceiptThatIsLostInACutIsFetchedAgain(t *testing.T) {
	r, b, u := withUplink(t)
	r.Stale.Store(true)
	must.Await(t, "the homes are stale", func() bool { fresh, _ := r.Ring.Fresh(); return !fresh })
	b.change()
	must.Await(t, "all three refuse", func() bool { return b.stale.Load() >= 3 })
	// The switch now has nothing to send, so only a probe can show that its homes' next words are lost.
	time.Sleep(100 * time.Millisecond)
	u.set(true)
	u.set(false)
	r.Stale.Store(false)
	b.awaitSaved()
}
