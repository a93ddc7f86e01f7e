package remote

import (
	"context"
	"errors"
	"net"
	"syscall"

	"connectrpc.com/connect"

	"github.com/cairn-sdn/cairn/internal/net/transport"
)

// Denied reports whether a poll or a watch failed as it will until a person acts: the server does not take the caller's key,
// token or protocol, or the name or cluster that it was called by.
func Denied(err error) bool {
	if err != nil && transport.KeyRefused(err) {
		return true
	}
	refusal, ok := errors.AsType[*connect.Error](err)
	if !ok || refusal.Meta().Get("Retry-After") != "" {
		return false
	}
	switch refusal.Code() {
	case connect.CodeUnauthenticated, connect.CodePermissionDenied:
		return true
	case connect.CodeUnimplemented, connect.CodeFailedPrecondition:
		return connect.IsWireError(err) // A proxy's 404 may pass.
	}
	return false
}

// DeniedByAll reports whether so many denials speak for a cluster in which f controllers may lie, and f more be behind.
func DeniedByAll(denials, f int) bool { return denials > 2*f }

type dialContext = func(ctx context.Context, network, address string) (net.Conn, error)

// hearingOut dials connections that report a reset only to their reader, after what came before it. Under TLS 1.3 a
// server refuses a key once the caller has begun to write, and a write that failed would hide that alert.
func hearingOut(dial dialContext) dialContext {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return heardOut{conn}, nil
	}
}

type heardOut struct{ net.Conn }

func (c heardOut) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	if errors.Is(err, syscall.EPIPE) || errors.Is(err, syscall.ECONNRESET) {
		return len(p), nil
	}
	return n, err
}
