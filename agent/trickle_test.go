package agent

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// trickle pauses after each segment.
type trickle struct {
	net.Conn
	pause time.Duration
}

func (c *trickle) Write(b []byte) (int, error) {
	for segment := range slices.Chunk(b, 1400) {
		if _, err := c.Conn.Write(segment); err != nil {
			return 0, err
		}
		time.Sleep(c.pause)
	}
	return len(b), nil
}

func TestAStreamOutlastsARecordThatTakesSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		key, line := keys.Generate[keys.Controller](), &trickle{Conn: far}
		server := tls.Server(line, transport.NewIdentity(key).Server(func(transport.Key) error { return nil }))
		ctx, cancel := context.WithCancelCause(t.Context())
		arrivals, frames, ended := 0, 0, make(chan error, 1)
		s := newStream(cancel, func() { arrivals++ })
		s.keep(passingLinger)
		go func() {
			config := transport.NewIdentity(keys.Generate[keys.Switch]()).Client(key.Public().Array())
			conn := must.Get(s.connect(ctx, func(context.Context, string) (net.Conn, error) { return near, nil }, "", config))
			ended <- s.read(ctx, conn, func([]byte) { frames++ })
		}()
		must.Pass(t, server.Handshake())
		line.pause = 2 * passingLinger
		must.Get(server.Write(transport.AppendFrame(nil, make([]byte, 14_000))))
		if err := <-ended; !errors.Is(err, errIdle) || frames != 1 || arrivals < 10 {
			t.Errorf("it ends with %v, after %d messages and %d words of arrival", err, frames, arrivals)
		}
	})
}
