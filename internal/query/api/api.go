// Package api serves the view to readers, over Connect, gRPC and gRPC-Web.
//
// Reads work on immutable versions and take turns, in rotation among the readers'
// identities, so no reader starves another. On a controller small requests get a
// quarter of the cores and bulk work another, and both give way to a backlog of commits.
package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/net/web"
	"github.com/cairn-sdn/cairn/internal/process/cores"
	"github.com/cairn-sdn/cairn/internal/query/census"
	"github.com/cairn-sdn/cairn/internal/query/routers"
	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

const (
	maxRequest = 256 << 10
	// maxChangeRequest leaves room for the largest change as base64 in JSON.
	maxChangeRequest = evidence.MaxEntrySize / 2 * 3
	// witnessCharge is how many requests a certificate counts for, as it may have to be verified.
	witnessCharge = 4
	// requestTimeout bounds a request, from its first byte to its answer's last.
	requestTimeout = 30 * time.Second
)

// weights says what requests that may hold much memory count for, against maxOpen.
var weights = map[string]int{
	pbconnect.ViewServiceProveProcedure:        4,
	pbconnect.ViewServiceCatchupProcedure:      4,
	pbconnect.ViewServiceFlowsProcedure:        4,
	pbconnect.ViewServiceServicesProcedure:     4,
	pbconnect.ViewServiceSwitchProcedure:       4,
	pbconnect.ViewServiceSubmitChangeProcedure: maxOpen / 4,
}

// Config is what the API is served from. Only Ring must be set.
type Config struct {
	Ring *versions.Ring
	// Signer signs route answers. A mirror has none, and its answers go unsigned.
	Signer *cert.Signer
	// Status returns a new message on each call. The API fills in the version,
	// its proof, the epoch and the freshness.
	Status func() *pb.ServerStatus
	// Submit takes a plan change that has been verified against the newest plan.
	Submit func(change []byte) error
	// Offer hands the home an application's write. It does not wait, and may be called again for the same one.
	Offer func(*evidence.Entry) error
	// Ping has a switch send a probe. A mirror has none.
	Ping func(context.Context, ident.Switch, *pb.PingOrder) (*pb.PingResult, error)
	// Witnessed, unless nil, is given each certificate that a reader shows, unverified.
	Witnessed func(*pb.Certificate)
	// Pressed, unless nil, reports whether commits need the cores. Reads then slow down.
	Pressed func() bool
	// Late, unless nil, reports whether commits are late. Writes then slow down.
	Late func() bool
	// Routers may be shared with others who compute routes.
	Routers *routers.Cache
	// Census may be one that is kept near the newest version.
	Census *census.Census
	// Feed serves mirrors.
	Feed *Feed
	// Past returns a version that the ring no longer holds. Its errors are passed on as they are.
	Past func(ctx context.Context, version uint64) (*versions.Version, error)
	// Barrier, unless nil, takes the place of the ring's AwaitConfirmed.
	Barrier func(context.Context) error
	// Admitted, unless nil, names the caller of a request that has been let in already. Otherwise a request must come over
	// TLS from a key that the plan lists as a reader's. A controller's is refused: it has no need, and may be a liar's.
	Admitted func(*http.Request) transport.Key
}

type service struct {
	Config
	turns     *scheduler
	held      holds
	waiters   waiters
	past      census.Past
	followers followers
	move      atomic.Pointer[move]
}

// New returns the handler of the ViewService.
func New(config Config) http.Handler {
	if config.Routers == nil {
		config.Routers = new(routers.Cache)
	}
	if config.Census == nil {
		config.Census = census.New()
	}
	go config.Routers.Graph(config.Ring.Plan())
	slots := cores.Count() / 2
	if config.Pressed != nil {
		slots /= 2
	}
	s := &service{Config: config, turns: newScheduler(max(1, slots)), held: holds{ring: config.Ring}}
	s.followers.seen = map[follower]time.Time{}
	s.turns.pressed, s.turns.late = config.Pressed, config.Late
	_, handler := pbconnect.NewViewServiceHandler(s, web.CallOptions(maxChangeRequest))
	return web.Speaking(s.guard(handler))
}

var errNotReader = errors.New("the plan does not list this key as a reader's")

type readerKey struct{}

func readerOf(ctx context.Context) *reader { return ctx.Value(readerKey{}).(*reader) }

// guard admits a request, or refuses it, before its body is read. So a revoked key loses its open connections' use too.
func (s *service) guard(next http.Handler) http.Handler {
	refusals := connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		identity, err := s.identify(r)
		if err != nil {
			_ = refusals.Write(w, r, connect.NewError(connect.CodePermissionDenied, err))
			return
		}
		admitted := func() error {
			if s.Admitted != nil || s.Ring.Plan().MayRead(transport.Key([]byte(identity))) {
				return nil
			}
			return connect.NewError(connect.CodePermissionDenied, errNotReader)
		}
		if err := admitted(); err != nil {
			_ = refusals.Write(w, r, err)
			return
		}
		weight := max(1, weights[r.URL.Path])
		admit := s.turns.admit
		if r.URL.Path == pbconnect.ViewServiceWriteProcedure {
			admit = s.turns.admitWrite
		}
		reader, err := admit(r.Context(), identity, weight)
		if err != nil {
			_ = refusals.Write(w, r, err)
			return
		}
		defer reader.leave(weight)

		// Only a handler that is called without a connection lacks deadlines.
		deadline, control := time.Now().Add(requestTimeout), http.NewResponseController(w)
		_, _ = control.SetReadDeadline(deadline), control.SetWriteDeadline(deadline)
		r = r.WithContext(context.WithValue(r.Context(), readerKey{}, reader))
		if r.URL.Path == pbconnect.ViewServiceSubmitChangeProcedure {
			r.Body = http.MaxBytesReader(w, r.Body, maxChangeRequest)
		} else {
			body := &meteredBody{ReadCloser: http.MaxBytesReader(w, r.Body, maxRequest), ctx: r.Context(), reader: reader}
			defer func() { reader.leave(body.parts) }()
			r.Body = body
		}
		next.ServeHTTP(web.Rechecking(w, r, admitted), r)
	})
}

func (s *service) identify(r *http.Request) (string, error) {
	if s.Admitted != nil {
		key := s.Admitted(r)
		return string(key[:]), nil
	}
	if r.TLS == nil {
		return "", errors.New("the API needs mutual TLS")
	}
	key, err := transport.PeerKey(*r.TLS)
	if err != nil {
		return "", err
	}
	return string(key[:]), nil
}

const maxNames = 100

func (s *service) Status(context.Context, *pb.StatusRequest) (*pb.ServerStatus, error) {
	status := new(pb.ServerStatus)
	if s.Config.Status != nil {
		status = s.Config.Status()
	}
	v, fresh, age := s.Ring.Current()
	status.Stale, status.Age, status.Epoch = !fresh, durationpb.New(age), s.Ring.Lineage().Roster().Epoch
	status.KnownRules = uint32(evidence.CurrentRules)
	if v != nil {
		status.Followers, status.NeededRules = s.followers.list(time.Now(), v.View.Plan()), uint32(s.neededRules(v.View))
		status.Version, status.Proof, status.Quarantined = v.View.Version(), v.Proof, uint32(v.View.NumQuarantined())
		count := func(switches []ident.Switch) (_ uint32, names []string) {
			for _, sw := range switches[:min(len(switches), maxNames)] {
				names = append(names, v.View.Plan().Switch(sw).Name)
			}
			return uint32(len(switches)), names
		}
		status.SilentSwitches, status.SilentSwitchNames = count(v.View.Silent())
		status.ContestedSwitches, status.ContestedSwitchNames = count(v.View.Contested())
	}
	return status, nil
}

func (s *service) Head(ctx context.Context, req *pb.HeadRequest) (*pb.HeadResponse, error) {
	if req.Certificate && s.Feed != nil {
		s.followers.note(time.Now(), callerOf(ctx), req.KnownRules)
		if err := s.Feed.polls.pass(ctx, readerOf(ctx), pollCost); err != nil {
			return nil, err
		}
	}
	if req.Newest != nil && s.Witnessed != nil {
		if err := readerOf(ctx).charge(ctx, witnessCharge); err != nil {
			return nil, err
		}
		s.Witnessed(req.Newest)
	}
	if req.Barrier {
		if err := s.barrier(ctx); err != nil {
			return nil, err
		}
	}
	until := s.Ring.FreshUntil()
	v, fresh, age := s.Ring.Current()
	head := &pb.HeadResponse{Barrier: req.Barrier, Stale: !fresh, Age: durationpb.New(age), FreshFor: durationpb.New(max(time.Until(until), 0))}
	if v != nil {
		if head.Version, head.Epoch = v.View.Version(), v.Header.Epoch; req.Certificate {
			head.Certificate = v.Proof.GetCertificate()
		}
	}
	head.Changes = s.Ring.News(req.Epoch)
	return head, s.tendHolds(ctx, req)
}

func (s *service) tendHolds(ctx context.Context, req *pb.HeadRequest) error {
	if req.Using != 0 {
		s.held.use(req.Using)
	}
	if req.Release != 0 {
		s.held.release(readerOf(ctx).identity, req.Holder, req.Release)
	}
	if req.Hold == 0 {
		return nil
	}
	v, err := s.version(ctx, req.Hold, false)
	if err != nil {
		return err
	}
	return s.held.add(readerOf(ctx).identity, req.Holder, v, req.Reading)
}

// admit returns why a plan change could not go into the next block.
func (s *service) admit(change []byte) error {
	p := s.Ring.Plan()
	if err := p.VerifyChange(change); err != nil {
		return err
	}
	if latest := s.Ring.Latest(); latest != nil {
		return p.Admit(change, latest.Header.Time)
	}
	return nil
}

func (s *service) SubmitChange(ctx context.Context, req *pb.SubmitChangeRequest) (*pb.SubmitChangeResponse, error) {
	if s.Submit == nil {
		return nil, connect.NewError(connect.CodeUnimplemented, errors.New("this server takes no plan changes; send them to the controllers"))
	}
	var invalid error
	if err := readerOf(ctx).run(ctx, s.turns.quick, func() { invalid = s.admit(req.Change) }); err != nil {
		return nil, err
	}
	if invalid != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, invalid)
	}
	if fresh, _ := s.Ring.Fresh(); !fresh {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("refused: this controller is not in touch with a quorum"))
	}
	if err := s.Submit(req.Change); err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("refused: %w", err))
	}
	s.noteMove(req.Change)
	return &pb.SubmitChangeResponse{}, nil
}
