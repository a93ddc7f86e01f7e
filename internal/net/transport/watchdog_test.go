package transport_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/transport"
)

func TestADialSucceedsSoonAfterACutEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var open, most atomic.Int32
		heal := time.Now().Add(10100 * time.Millisecond)
		conn, err := transport.DialWatched(t.Context(), func(ctx context.Context, _ string) (net.Conn, error) {
			if time.Now().After(heal) {
				near, _ := net.Pipe()
				return near, nil
			}
			open.Add(1)
			defer open.Add(-1)
			time.Sleep(time.Millisecond)
			most.Store(max(most.Load(), open.Load()))
			<-ctx.Done()
			return nil, ctx.Err()
		}, "a:1")
		if synctest.Wait(); err != nil || time.Since(heal) > 250*time.Millisecond || most.Load() != 2 || open.Load() != 0 {
			t.Fatalf("%v, %v after the heal, with up to %d dials at once and %d left", err, time.Since(heal), most.Load(), open.Load())
		}
		_ = conn.Close()
	})
}

func TestADialOverASlowPathIsLeftToFinish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, refused := time.Now(), errors.New("refused")
		_, err := transport.DialWatched(t.Context(), func(ctx context.Context, _ string) (net.Conn, error) {
			select {
			case <-time.After(1600 * time.Millisecond):
				return nil, refused
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}, "a:1")
		if !errors.Is(err, refused) || time.Since(began) != 1600*time.Millisecond {
			t.Errorf("got %v after %v", err, time.Since(began))
		}
	})
}
