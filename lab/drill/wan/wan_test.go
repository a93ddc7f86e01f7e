package wan

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/transport"
)

const delay = 5 * time.Millisecond

// pipe returns a delayed connection and its far end, for tests on a fake clock.
func pipe(t *testing.T, cut *atomic.Bool) (*conn, net.Conn) {
	near, far := net.Pipe()
	c := newConn(near, delay, cut.Load)
	t.Cleanup(func() {
		_ = c.Close()
		_ = far.Close()
		time.Sleep(2 * lastRetry)
	})
	return c, far
}

func TestEachByteTakesExactlyTheRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, far := pipe(t, new(atomic.Bool))
		go func() { _, _ = io.Copy(far, far) }()
		start := time.Now()
		go func() {
			for i := range 50 {
				_, _ = c.Write([]byte{byte(i)})
				time.Sleep(time.Millisecond)
			}
		}()
		for i := range 50 {
			b := make([]byte, 1)
			_, err := c.Read(b)
			if took := time.Since(start) - time.Duration(i)*time.Millisecond; err != nil || b[0] != byte(i) || took != 2*delay {
				t.Fatalf("byte %d came as %d after %v: %v", i, b[0], took, err)
			}
		}
	})
}

func TestACutIsSilentAndEndsWithBackoff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cut atomic.Bool
		c, far := pipe(t, &cut)
		cut.Store(true)
		start := time.Now()
		time.AfterFunc(2*time.Second, func() { cut.Store(false) })
		if _, err := c.Write([]byte("held")); err != nil {
			t.Fatal(err)
		}
		_ = c.Close()
		got, err := io.ReadAll(far)
		if took, want := time.Since(start), delay+(1+2+4+8)*firstRetry; string(got) != "held" || err != nil || took != want {
			t.Fatalf("got %q, %v after %v; want it after %v", got, err, took, want)
		}
	})
}

func TestDeadlinesAndCloseEndAWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := pipe(t, new(atomic.Bool))
		_ = c.SetDeadline(time.Now().Add(time.Second))
		if _, err := c.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("read: %v", err)
		}
		_ = c.SetDeadline(time.Now().Add(time.Second))
		_, _ = c.Write(make([]byte, window))
		if _, err := c.Write([]byte{1}); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("write into a full window: %v", err)
		}
		_ = c.SetDeadline(time.Time{})
		time.AfterFunc(time.Second, func() { _ = c.Close() })
		if _, err := c.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
			t.Errorf("read: %v", err)
		}
	})
}

var sites = Map{RoundTrips{2 * delay, 0, 0}, func(addr string) string {
	if addr == "a" || addr == "b" {
		return "dc2"
	}
	return "dc1"
}}

func echo(t testing.TB, network transport.Network) string {
	l, err := network.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go transport.Accept(t.Context(), l, func(c net.Conn) {
		go func() {
			defer c.Close()
			_, _ = io.Copy(c, c)
		}()
	})
	return l.Addr().String()
}

func dial(t testing.TB, dial transport.DialFunc, addr string) net.Conn {
	c, err := dial(t.Context(), addr)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close() })
	return c
}

func ask(c net.Conn, patience time.Duration) error {
	_ = c.SetDeadline(time.Now().Add(patience))
	if _, err := c.Write([]byte{1}); err != nil {
		return err
	}
	_, err := c.Read(make([]byte, 1))
	return err
}

func TestAStreamLargerThanTheWindowArrivesWhole(t *testing.T) {
	c := dial(t, sites.Dialer("dc2"), echo(t, transport.TCP{}))
	sent := make([]byte, 3*window)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	go func() {
		for part := range slices.Chunk(sent, 10_000) {
			_, _ = c.Write(part)
		}
	}()
	got := make([]byte, len(sent))
	if _, err := io.ReadFull(c, got); err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("the stream was changed: %v", err)
	}
}

func TestAnIsolatedHostHearsOnlyItsGroup(t *testing.T) {
	peers, gateway := sites.Host("self", "127.0.0.1:0"), sites.Host("self", "")
	peerAddr, switchAddr := echo(t, peers), echo(t, gateway)
	fellow, outsider := dial(t, sites.Host("a", "").Dial, peerAddr), dial(t, sites.Host("b", "").Dial, peerAddr)
	aSwitch := dial(t, sites.Dialer("dc1"), switchAddr)
	hear := func(conns ...net.Conn) {
		t.Helper()
		for i, c := range conns {
			if err := ask(c, time.Minute); err != nil {
				t.Fatalf("connection %d: %v", i, err)
			}
		}
	}
	hear(fellow, outsider, aSwitch)
	peers.Isolate([]string{"a"})
	gateway.Isolate([]string{"a"})
	hear(fellow, dial(t, sites.Host("a", "").Dial, peerAddr))
	for i, c := range []net.Conn{outsider, aSwitch, dial(t, sites.Host("b", "").Dial, peerAddr)} {
		if err := ask(c, 50*time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("connection %d is not silent: %v", i, err)
		}
	}
	if runtime.GOOS == "linux" {
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		defer cancel()
		if _, err := sites.Dialer("dc1")(ctx, switchAddr); !errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("a switch's dial does not hang: %v", err)
		}
	}
	peers.Heal()
	gateway.Heal()
	hear(outsider, aSwitch)
}

func TestRoundTripsFlag(t *testing.T) {
	var r RoundTrips
	if err := r.Set("10, 20,2.5"); err != nil || r.String() != "10,20,2.5" || r.Between("dc3", "dc1") != 20*time.Millisecond {
		t.Errorf("got %v, %v", r, err)
	}
	for _, bad := range []string{"10", "1,2,x", "1,2,-3", "1,2,NaN", "1,2,3,4"} {
		if r.Set(bad) == nil {
			t.Errorf("%q was accepted", bad)
		}
	}
}

// BenchmarkRoundTrip shows how late the delays are in an idle process: the ideal is 10 ms.
func BenchmarkRoundTrip(b *testing.B) {
	c := dial(b, sites.Dialer("dc2"), echo(b, transport.TCP{}))
	for b.Loop() {
		if err := ask(c, time.Second); err != nil {
			b.Fatal(err)
		}
	}
}
