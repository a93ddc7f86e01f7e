// Package trunk carries many streams in one socket, for networks whose switches would need more
// connections than a process may have open files. Each switch still has its own TLS session.
package trunk

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/xtaci/smux"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/cairn-sdn/cairn/internal/transport"
	"github.com/cairn-sdn/cairn/lab/clock"
)

func settings() *smux.Config {
	c := smux.DefaultConfig()
	// Version 2 gives each stream a window, so one that is not read holds up no other.
	c.Version, c.MaxReceiveBuffer = 2, 256<<20
	return c
}

const (
	// backlog is how many of one socket's streams may wait to be accepted. Further dials wait on their
	// own side and try again, as TCP's do. With no bound, a paced listener would come to each stream
	// only after its dialler had given up.
	backlog    = 1024
	retryEvery = time.Second
)

// socket is the dialling end of a shared connection.
type socket struct {
	*smux.Session
	raw        net.Conn
	unaccepted *semaphore.Weighted
}

// Dialer returns a dial function whose connections to one address share a socket from dial.
func Dialer(dial transport.DialFunc) transport.DialFunc {
	var sockets sync.Map
	var dialling singleflight.Group
	return func(ctx context.Context, addr string) (net.Conn, error) {
		shared, err, _ := dialling.Do(addr, func() (any, error) {
			if s, ok := sockets.Load(addr); ok {
				return s, nil
			}
			raw, err := transport.DialWatched(ctx, dial, addr)
			if err != nil {
				return nil, err
			}
			session, err := smux.Client(raw, settings())
			if err != nil {
				return nil, err
			}
			s := socket{session, raw, semaphore.NewWeighted(backlog)}
			sockets.Store(addr, s)
			return s, nil
		})
		if err != nil {
			return nil, err
		}
		s := shared.(socket)
		stream, err := s.open(ctx)
		if err != nil && ctx.Err() == nil {
			sockets.CompareAndDelete(addr, s)
			_ = s.Close()
		}
		return stream, err
	}
}

// open returns a stream once the listener has accepted it, which it says with one byte.
func (s socket) open(ctx context.Context) (net.Conn, error) {
	for !s.unaccepted.TryAcquire(1) {
		if !clock.Until(ctx, time.Now().Add(rand.N(2*retryEvery))) {
			return nil, ctx.Err()
		}
	}
	defer s.unaccepted.Release(1)
	if err := ctx.Err(); err != nil { // Its place may be that of another dial that has just given up.
		return nil, err
	}
	stream, err := s.OpenStream()
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { _ = stream.Close() })()
	if _, err := io.ReadFull(stream, make([]byte, 1)); err != nil {
		return nil, errors.Join(err, stream.Close())
	}
	return dialled{stream, s.raw}, nil
}

// dialled is a stream, and the socket that carries it.
type dialled struct {
	net.Conn
	raw net.Conn
}

// RoundTrip is that of the socket.
func (d dialled) RoundTrip() time.Duration { return transport.RoundTrip(d.raw) }

type listener struct {
	net.Listener
	streams chan net.Conn
	ctx     context.Context
	stop    func()
}

// listen returns a listener for the streams in the sockets that l accepts.
func listen(l net.Listener) net.Listener {
	shared := &listener{Listener: l, streams: make(chan net.Conn)}
	shared.ctx, shared.stop = context.WithCancel(context.Background())
	go transport.Accept(shared.ctx, l, func(raw net.Conn) { go shared.serve(raw) })
	return shared
}

func (l *listener) serve(raw net.Conn) {
	defer raw.Close()
	session, err := smux.Server(raw, settings())
	if err != nil {
		return
	}
	defer session.Close()
	defer context.AfterFunc(l.ctx, func() { _ = session.Close() })()
	// Streams wait here, and not in the session, where a full backlog would stall those already open.
	for {
		stream, err := session.AcceptStream()
		if err != nil {
			return
		}
		go func() {
			select {
			case l.streams <- stream:
				_, _ = stream.Write([]byte{0}) // The dialler sends nothing before this, so no reply can overtake it.
			case <-session.CloseChan():
			}
		}()
	}
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case stream := <-l.streams:
		return stream, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	defer l.stop()
	return l.Listener.Close()
}
