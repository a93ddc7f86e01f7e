// Package transport holds what every Cairn connection shares: the network, mutual TLS 1.3 whose
// identities are bare Ed25519 keys, and length-prefixed frames.
package transport

import (
	"context"
	"errors"
	"net"
	"time"
)

// DialFunc opens a stream to a host:port address.
type DialFunc = func(ctx context.Context, addr string) (net.Conn, error)

// Network opens sockets.
type Network interface {
	Dial(ctx context.Context, addr string) (net.Conn, error)
	Listen(addr string) (net.Listener, error)
	ListenUDP(addr string) (UDPConn, error)
	PollUDP(addr string) (PolledUDP, error)
}

// TCP is the real network.
type TCP struct{}

// Listen listens on addr.
func (TCP) Listen(addr string) (net.Listener, error) {
	var config net.ListenConfig
	config.SetMultipathTCP(false)
	return config.Listen(context.Background(), "tcp", addr)
}

// acceptPause is the wait after a failed accept, such as one for lack of file descriptors.
const acceptPause = 20 * time.Millisecond

// Accept passes each connection to handle, on the calling goroutine, until ctx ends or the listener
// is closed. It outlasts other errors, and closes the listener.
func Accept(ctx context.Context, l net.Listener, handle func(net.Conn)) {
	defer l.Close()
	defer context.AfterFunc(ctx, func() { _ = l.Close() })()
	for {
		conn, err := l.Accept()
		switch {
		case err == nil:
			handle(conn)
		case ctx.Err() != nil || errors.Is(err, net.ErrClosed):
			return
		default:
			time.Sleep(acceptPause)
		}
	}
}

// Stranger names a caller that has proved no identity, by its host alone.
func Stranger(addr net.Addr) string {
	host, _, _ := net.SplitHostPort(addr.String())
	return "stranger at " + host
}
