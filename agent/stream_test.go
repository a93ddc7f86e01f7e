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
	"github.com/cairn-sdn/cairn/proto/pb"
)

// piped returns a stream whose connection is no socket, so that the kernel can tell nothing of it.
func piped(t *testing.T, linger time.Duration) (*stream, *tls.Conn, <-chan error) {
	near, far := net.Pipe()
	key := keys.Generate[keys.Controller]()
	server := tls.Server(far, transport.NewIdentity(key).Server(func(transport.Key) error { return nil }))
	ctx, cancel := context.WithCancelCause(t.Context())
	s, ended := newStream(cancel, func() {}), make(chan error, 1)
	s.keep(linger)
	go func() {
		config := transport.NewIdentity(keys.Generate[keys.Switch]()).Client(key.Public().Array())
		conn := must.Get(s.connect(ctx, func(context.Context, string) (net.Conn, error) { return near, nil }, "", config))
		ended <- s.read(ctx, conn, func([]byte) {})
	}()
	return s, server, ended
}

func TestAStreamIsNotIdleWhileALargeMessageIsOnItsWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, server, ended := piped(t, passingLinger)
		for part := range slices.Chunk(transport.AppendFrame(nil, make([]byte, 128<<10)), 16<<10) {
			time.Sleep(passingLinger / 4)
			if _, err := server.Write(part); err != nil {
				t.Fatalf("it has ended with %v", <-ended)
			}
		}
		if err := <-ended; !errors.Is(err, errIdle) {
			t.Errorf("it ends with %v", err)
		}
	})
}

func TestAStreamLastsWhileItsProbesAreAnsweredAndTwoSecondsMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, server, ended := piped(t, homeLinger)
		probe := func() {
			s.send(time.Now(), &pb.SwitchMessage{Probe: &pb.SwitchProbe{Sent: 1}})
			must.Get(transport.ReadFrame(server, lightMessage))
		}
		for range 10 {
			probe()
			time.Sleep(time.Second)
			must.Get(server.Write(transport.AppendMessage(nil, &pb.HomeMessage{Echo: 1})))
			time.Sleep(time.Minute)
		}
		asked := time.Now()
		probe()
		if err := <-ended; !errors.Is(err, errMute) || time.Since(asked) != 2*time.Second {
			t.Errorf("it ended after %v with %v", time.Since(asked), err)
		}
	})
}
