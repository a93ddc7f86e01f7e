package remote

import (
	"errors"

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
