package transport

import (
	"cmp"
	"context"
	"net"
	"syscall"
	"time"
)

const (
	// headStart is how long one address of a name is dialled alone, before the next joins it (RFC 8305).
	headStart = 150 * time.Millisecond
	// narrowSegment fits an MTU of 1,280 under IPv6.
	narrowSegment = 1280 - 40 - 20
)

// Dial connects to addr, at whichever of its name's addresses answers first.
func (TCP) Dial(ctx context.Context, addr string) (net.Conn, error) {
	return dialName(ctx, new(net.Dialer), addr)
}

// DialNarrow is Dial with small segments, both ways. Full ones stall for good at a narrow hop whose ICMP is lost.
func (TCP) DialNarrow(ctx context.Context, addr string) (net.Conn, error) {
	return dialName(ctx, &net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(fd uintptr) { limitSegments(int(fd), narrowSegment) })
	}}, addr)
}

func dialName(ctx context.Context, d *net.Dialer, addr string) (net.Conn, error) {
	dial := func(ctx context.Context, addr string) (net.Conn, error) { return d.DialContext(ctx, "tcp", addr) }
	host, port, _ := net.SplitHostPort(addr) // The dialer says what is wrong with it.
	if host == "" || net.ParseIP(host) != nil {
		return dial(ctx, addr)
	}
	all, err := net.DefaultResolver.LookupHost(ctx, host)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	for i, ip := range all {
		all[i] = net.JoinHostPort(ip, port)
	}
	return dialAny(ctx, dial, all)
}

// dialAny returns the first connection that is made, or the first address's error. Package net would give all the time to a
// first address that drops packets.
func dialAny(ctx context.Context, dial DialFunc, addrs []string) (net.Conn, error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	errs, ended, over := make([]error, len(addrs)), make(chan net.Conn), make(chan struct{})
	defer close(over)
	for begun, failed := 0, 0; failed < len(addrs); {
		var next <-chan time.Time
		if i := begun; i < len(addrs) {
			begun, next = begun+1, time.After(headStart)
			go func() {
				var conn net.Conn
				conn, errs[i] = dial(ctx, addrs[i])
				select {
				case ended <- conn:
				case <-over:
					if conn != nil {
						_ = conn.Close()
					}
				}
			}()
		}
		select {
		case conn := <-ended:
			if conn != nil {
				return conn, nil
			}
			failed++
		case <-next:
		}
	}
	return nil, cmp.Or(errs...)
}
