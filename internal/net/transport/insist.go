package transport

import (
	"context"
	"net"

	"github.com/cairn-sdn/cairn/internal/process/elapsed"
)

// DialWatched is for callers with few connections. It insists four times a second, and returns a [Watchdog].
func DialWatched(ctx context.Context, dial DialFunc, addr string) (net.Conn, error) {
	conn, err := Insist(ctx, dial, addr, func(ctx context.Context) { elapsed.Pause(ctx, lookEvery) })
	if err != nil {
		return nil, err
	}
	return Watch(conn), nil
}

// Insist dials, and while that hangs dials again each time that pause returns. TCP repeats a lost
// request ever more seldom, so the first attempt alone would miss the end of a cut by seconds. It
// stays open all the same, in case the path is only slow; each later one gives way to the next.
//
// The result is that of the first attempt to end by itself. Pause must return when its context ends.
func Insist(ctx context.Context, dial DialFunc, addr string, pause func(context.Context)) (net.Conn, error) {
	type result struct {
		conn net.Conn
		err  error
	}
	all, stop := context.WithCancel(ctx)
	defer stop()
	results := make(chan result)
	attempt := func(ctx context.Context) {
		conn, err := dial(ctx, addr)
		if err != nil && ctx.Err() != nil {
			return
		}
		select {
		case results <- result{conn, err}:
		case <-all.Done():
			if err == nil {
				_ = conn.Close()
			}
		}
	}
	go attempt(all)
	go func() {
		for pause(all); all.Err() == nil; {
			turn, end := context.WithCancel(all)
			go attempt(turn)
			pause(all)
			end()
		}
	}()
	select {
	case r := <-results:
		return r.conn, r.err
	case <-ctx.Done():
		return nil, &net.OpError{Op: "dial " + addr, Err: ctx.Err()}
	}
}
