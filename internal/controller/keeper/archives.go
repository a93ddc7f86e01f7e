package keeper

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/net/remote"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/net/web"
	"github.com/cairn-sdn/cairn/internal/replica/catchup"
	"github.com/cairn-sdn/cairn/proto/pb"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

const (
	// A call stays open for callLasts, in case there is something to ask. It counts against maxCalls for leastCall at least.
	callLasts, leastCall = time.Second, 100 * time.Millisecond
	maxCalls             = maxSharing + 1
	callTimeout          = 10 * time.Second
	// maxRelayed bounds a request that one archive has for another, in bytes.
	maxRelayed = 64 << 10
)

type callerKey struct{}

// Handler returns the ArchiveService, and its path. It must be served over mutual TLS.
func (k *Keeper) Handler() (string, http.Handler) {
	path, calls := pbconnect.NewArchiveServiceHandler(service{k}, web.CallOptions(catchup.MaxReply+64<<10), connect.WithCodec(remote.Weighing{}))
	refusals := connect.NewErrorWriter()
	return path, web.Speaking(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		caller, leave, err := k.admit(r)
		if err != nil {
			_ = refusals.Write(w, r, err) // It fails only if the caller has gone.
			return
		}
		began, control := time.Now(), http.NewResponseController(w)
		defer func() { time.AfterFunc(leastCall-time.Since(began), leave) }()
		_, _ = control.SetReadDeadline(began.Add(callTimeout)), control.SetWriteDeadline(began.Add(callTimeout)) // A connection has both.
		calls.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), callerKey{}, caller)))
	}))
}

// admit runs before a call's body is read.
func (k *Keeper) admit(r *http.Request) (caller key, leave func(), err error) {
	if caller, err = transport.PeerKey(*r.TLS); err != nil || !k.Ring.Plan().MayRead(caller) {
		return caller, nil, connect.NewError(connect.CodePermissionDenied, errUnlisted)
	}
	if r.Header.Get("Content-Type") != "application/proto" { // No other encoding is weighed before it is decoded.
		return caller, nil, connect.NewError(connect.CodeInvalidArgument, errors.New("only mirrors call this"))
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.calls[caller] == maxCalls {
		return caller, nil, connect.NewError(connect.CodeResourceExhausted, errShared)
	}
	k.calls[caller]++
	return caller, func() {
		k.mu.Lock()
		defer k.mu.Unlock()
		k.calls[caller]--
	}, nil
}

type service struct{ *Keeper }

func (s service) Exchange(ctx context.Context, m *pb.KeptMessage) (*pb.KeptMessage, error) {
	caller := ctx.Value(callerKey{}).(key)
	if m.SizeVT() == 0 { // A new archive asks what was kept for the one before it.
		return &pb.KeptMessage{Claims: s.claimsOf(caller)}, nil
	}
	if len(m.Claims) != 1 || string(m.Claims[0].Key) != string(caller[:]) {
		return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("an archive must send its own claim, and no other"))
	}
	l, err := s.take(m.Claims[0], true)
	if err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	if m.Request != nil {
		return &pb.KeptMessage{Reply: s.relay(ctx, l, m.Request)}, nil
	}
	if m.Reply != nil {
		offer(l.replies, m.Reply)
	}
	select {
	case request := <-l.queue:
		return request, nil
	case <-time.After(callLasts):
	case <-ctx.Done():
	}
	return new(pb.KeptMessage), nil
}

// relay puts an archive's request for a part of a past view to the other archives. It returns the first reply that has
// anything, unchecked, or nil. They are asked in a random order, so that no liar is always the first.
func (k *Keeper) relay(ctx context.Context, from *line, request *pb.CatchupRequest) *pb.CatchupReply {
	if request.GetHeader() == nil && request.GetPiece() == nil || request.SizeVT() > maxRelayed {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout/2)
	defer cancel()
	others := k.calling(func(a *archive) bool { return a.line != from })
	for _, i := range rand.Perm(len(others)) {
		if reply, _ := others[i].Ask(ctx, proto.CloneOf(request)); reply.GetProof() != nil || reply.GetPiece() != nil {
			return reply
		}
	}
	return nil
}
