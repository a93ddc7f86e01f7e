package mirror

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/cairn-sdn/cairn/internal/mirror/archive"
	"github.com/cairn-sdn/cairn/internal/query/api"
	"github.com/cairn-sdn/cairn/internal/query/follow"
	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/query/routers"
	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// rebuildTime bounds the rebuilding of a past version, with the wait for those asked for before it.
	rebuildTime = 30 * time.Second
	// searchTime bounds the search for one page of history.
	searchTime = 2 * time.Second

	maxWatchers = 256
	// maxSearches bounds the diffs and histories in progress.
	maxSearches = 4
	// maxListings bounds the whole networks that are being sent, each of which is held in memory.
	maxListings = 8
)

var errNoArchive = errors.New("this mirror keeps no archive; set archive = true in its configuration")

// service is the MirrorService.
type service struct {
	*Mirror
	watchers, searches, listings limit
	pastRouters                  routers.Cache
}

// past returns a version that the ring has let go.
func (m *Mirror) past(ctx context.Context, number uint64) (*versions.Version, error) {
	if m.archive == nil {
		return nil, connect.NewError(connect.CodeOutOfRange, fmt.Errorf("version %d: %w, and %w", number, versions.ErrGone, errNoArchive))
	}
	ctx, cancel := context.WithTimeout(ctx, rebuildTime)
	defer cancel()
	v, err := m.archive.Version(ctx, m.ring.Lineage(), number)
	if errors.Is(err, archive.ErrMissing) {
		return nil, connect.NewError(connect.CodeOutOfRange, err)
	}
	return v, err
}

// version returns any version that the mirror has, or the newest for 0.
func (m *Mirror) version(ctx context.Context, number uint64) (*versions.Version, error) {
	return api.Config{Ring: m.ring, Past: m.past}.Version(ctx, number, follow.AwaitVersion)
}

// tagged is version, with the tag of an answer about it.
func (m *Mirror) tagged(ctx context.Context, number uint64) (*versions.Version, *pb.AsOf, error) {
	return api.Tagged(m.ring, func() (*versions.Version, error) { return m.version(ctx, number) })
}

func (s *service) Watch(ctx context.Context, req *pb.WatchRequest, stream *connect.ServerStream[pb.WatchResponse]) error {
	if err := s.watchers.enter(ctx); err != nil {
		return err
	}
	defer s.watchers.leave(ctx)
	after, root := req.After, req.Root
	if after == 0 {
		v, err := s.version(ctx, 0)
		if err != nil {
			return err
		}
		after, root = v.View.Version(), v.Header.Root[:]
	}
	err := s.follower.Watch(ctx, after, root, req.Flows, func(r *pb.WatchResponse) error {
		if err := admission(ctx); err != nil {
			return err
		}
		return stream.Send(r)
	})
	if _, gap := errors.AsType[follow.GapError](err); gap {
		return connect.NewError(connect.CodeOutOfRange, err)
	} else if _, denied := errors.AsType[follow.DeniedError](err); denied {
		return connect.NewError(connect.CodePermissionDenied, fmt.Errorf("this mirror cannot follow the cluster: %w", err))
	} else if errors.Is(err, follow.ErrNotReached) {
		return connect.NewError(connect.CodeUnavailable, err)
	}
	return err
}

func (s *service) Diff(ctx context.Context, req *pb.DiffRequest, stream *connect.ServerStream[pb.DiffResponse]) error {
	if req.From == 0 {
		return connect.NewError(connect.CodeInvalidArgument, errors.New("name the version to start from; the first is 1"))
	}
	if err := s.searches.enter(ctx); err != nil {
		return err
	}
	defer s.searches.leave(ctx)
	to, asOf, err := s.tagged(ctx, req.To)
	if err != nil {
		return err
	}
	from, err := s.version(ctx, req.From)
	if err != nil {
		return err
	}
	for part := range follow.Parts(lookup.Differences(from.View, to.View, req.Flows)) {
		if err := stream.Send(&pb.DiffResponse{From: from.View.Version(), To: asOf.Version, AsOf: asOf, Differences: part}); err != nil {
			return err
		}
	}
	return nil
}

// enterArchive admits a search of the archive about some switches, and returns the newest version's tag.
// The caller must leave s.searches.
func (s *service) enterArchive(ctx context.Context, switches ...string) (*pb.AsOf, error) {
	if s.archive == nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, errNoArchive)
	}
	v, asOf, err := s.tagged(ctx, 0)
	if err != nil {
		return nil, err
	}
	for _, name := range switches {
		if _, known := v.View.Plan().Named(name); !known {
			return nil, api.NotFound(lookup.UnknownSwitch(name), asOf)
		}
	}
	return asOf, s.searches.enter(ctx)
}

func (s *service) History(ctx context.Context, req *pb.HistoryRequest) (*pb.HistoryResponse, error) {
	var about []string
	switch link, writes := req.Switch+req.Port != "", req.Application+req.Service != ""; {
	case link && writes || req.Plan && (link || writes):
		return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("ask for the history of only one thing: a link, an application or the plan"))
	case writes && s.ring.Plan().GrantNamed(req.Application) == nil:
		return nil, connect.NewError(connect.CodeNotFound, lookup.UnknownApplication(req.Application))
	case !req.Plan && !writes:
		about = []string{req.Switch}
	}
	asOf, err := s.enterArchive(ctx, about...)
	if err != nil {
		return nil, err
	}
	defer s.searches.leave(ctx)
	ctx, cancel := context.WithTimeout(ctx, searchTime)
	defer cancel()
	page, err := s.archive.History(ctx, s.ring.Plan(), s.ring.Lineage(), asOf.Version, req)
	if err != nil {
		return nil, err
	}
	page.AsOf = asOf
	return page, nil
}

func (s *service) VersionAt(ctx context.Context, req *pb.VersionAtRequest) (*pb.VersionAtResponse, error) {
	at := req.Time.AsTime()
	if req.Time == nil || at.After(time.Now()) {
		return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("name a time that has come"))
	}
	asOf, err := s.enterArchive(ctx)
	if err != nil {
		return nil, err
	}
	defer s.searches.leave(ctx)
	found := new(pb.VersionAtResponse)
	end, err := s.archive.Walk(ctx, s.ring.Lineage(), at, at.Add(time.Microsecond), func(v archive.Stop) error {
		found.Version = v.Header.Version()
		return nil
	})
	if err != nil && !errors.Is(err, archive.ErrMissing) {
		return nil, err
	}
	if found.Version == 0 || !end.Complete && (found.Version < asOf.Version || asOf.Stale) {
		err = fmt.Errorf("the archive does not hold the version of %s", at.Format(time.RFC3339Nano))
		return nil, connect.NewError(connect.CodeOutOfRange, lookup.Tagged(err, asOf.Version, asOf.Stale, asOf.Age.AsDuration()))
	}
	return found, nil
}
