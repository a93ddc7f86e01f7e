package mirror

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/cairn-sdn/cairn/internal/api"
	"github.com/cairn-sdn/cairn/internal/archive"
	"github.com/cairn-sdn/cairn/internal/lookup"
	"github.com/cairn-sdn/cairn/internal/versions"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// heartbeat is how often a watcher hears from the mirror when nothing changes.
	heartbeat = 250 * time.Millisecond
	// awaitVersion is how long a request waits for a version that the mirror has not reached.
	awaitVersion = 5 * time.Second
	// rebuildTime bounds the rebuilding of a past version, with the wait for those asked for before it.
	rebuildTime = 30 * time.Second
	// searchTime bounds the search for one page of history.
	searchTime      = 2 * time.Second
	differencesPage = 2048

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
}

// limit bounds the calls in progress.
type limit chan struct{}

func (l limit) enter() error {
	select {
	case l <- struct{}{}:
		return nil
	default:
		return connect.NewError(connect.CodeResourceExhausted, fmt.Errorf("this mirror takes %d such calls at once", cap(l)))
	}
}

func (l limit) leave() { <-l }

// past returns a version that the ring has let go.
func (m *Mirror) past(ctx context.Context, number uint64) (*versions.Version, error) {
	if m.archive == nil {
		return nil, connect.NewError(connect.CodeOutOfRange, fmt.Errorf("version %d: %w, and %w", number, versions.ErrGone, errNoArchive))
	}
	ctx, cancel := context.WithTimeout(ctx, rebuildTime)
	defer cancel()
	v, err := m.archive.Version(ctx, number)
	if errors.Is(err, archive.ErrMissing) {
		return nil, connect.NewError(connect.CodeOutOfRange, err)
	} else if err != nil {
		return nil, err
	}
	if archive.GivenUp(m.ring.Lineage(), v.Header) {
		return nil, connect.NewError(connect.CodeOutOfRange, fmt.Errorf("the archive's version %d is one that a recovery gave up", number))
	}
	return v, nil
}

// version returns any version that the mirror has, or the newest for 0.
func (m *Mirror) version(ctx context.Context, number uint64) (*versions.Version, error) {
	return api.Config{Ring: m.ring, Past: m.past}.Version(ctx, number, awaitVersion)
}

func (s *service) Watch(ctx context.Context, req *pb.WatchRequest, stream *connect.ServerStream[pb.WatchResponse]) error {
	if err := s.watchers.enter(); err != nil {
		return err
	}
	defer s.watchers.leave()
	w := watcher{service: s, stream: stream, flows: req.Flows, told: req.After}
	root := req.Root
	if req.After == 0 {
		v, err := s.version(ctx, 0)
		if err != nil {
			return err
		}
		w.told, root = v.View.Version(), v.Header.Root[:]
	}
	began, seen := time.Now(), w.told
	for {
		updates, changed, err := s.backlog.from(seen, root)
		switch {
		case err != nil:
			return connect.NewError(connect.CodeOutOfRange, err)
		case len(updates) > 0:
			if err := w.tell(updates); err != nil {
				return err
			}
			last := updates[len(updates)-1]
			if seen, root = last.version, last.root[:]; len(updates) == maxBatch {
				continue
			}
		case time.Since(began) > awaitVersion:
			return s.ahead(seen)
		}
		select {
		case <-changed:
		case <-time.After(heartbeat):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// ahead ends a watch from a version that has not come. If the mirror is fresh, it does not exist.
func (s *service) ahead(version uint64) error {
	if fresh, _ := s.ring.Fresh(); fresh {
		return connect.NewError(connect.CodeOutOfRange, fmt.Errorf("the cluster has not reached version %d", version))
	}
	return api.NotReached(version)
}

type watcher struct {
	*service
	stream *connect.ServerStream[pb.WatchResponse]
	flows  bool
	// told is the version of the last response, and sent its time.
	told uint64
	sent time.Time
}

// tell sends the updates after the first, leaving out those with nothing in them unless a heartbeat is due.
func (w *watcher) tell(updates []update) error {
	updates[0].differences = nil
	for i, u := range updates {
		if !w.flows {
			u.differences = slices.DeleteFunc(slices.Clone(u.differences), func(d *pb.Difference) bool { return d.GetFlow() != nil })
		}
		due := w.sent.IsZero() || i == len(updates)-1 && time.Since(w.sent) >= heartbeat
		if len(u.differences) == 0 && !due {
			continue
		}
		fresh, age := w.ring.Fresh()
		asOf := &pb.AsOf{
			Version: u.version, Stale: !fresh || !time.Now().Before(u.until),
			Age: durationpb.New(age), Time: timestamppb.New(time.UnixMicro(u.time)),
		}
		if err := w.stream.Send(&pb.WatchResponse{After: w.told, AsOf: asOf, Root: u.root[:], Differences: u.differences}); err != nil {
			return err
		}
		w.told, w.sent = u.version, time.Now()
	}
	return nil
}

func (s *service) Diff(ctx context.Context, req *pb.DiffRequest, stream *connect.ServerStream[pb.DiffResponse]) error {
	if req.From == 0 {
		return connect.NewError(connect.CodeInvalidArgument, errors.New("name the version to start from; the first is 1"))
	}
	if err := s.searches.enter(); err != nil {
		return err
	}
	defer s.searches.leave()
	to, err := s.version(ctx, req.To)
	if err != nil {
		return err
	}
	from, err := s.version(ctx, req.From)
	if err != nil {
		return err
	}
	page := &pb.DiffResponse{From: from.View.Version(), To: to.View.Version()}
	for d := range lookup.Differences(from.View, to.View, req.Flows) {
		if len(page.Differences) == differencesPage {
			if err := stream.Send(page); err != nil {
				return err
			}
			page.Differences = nil
		}
		page.Differences = append(page.Differences, d)
	}
	return stream.Send(page)
}

func (s *service) History(ctx context.Context, req *pb.HistoryRequest) (*pb.HistoryResponse, error) {
	if s.archive == nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, errNoArchive)
	}
	p := s.ring.Plan()
	if _, known := p.Named(req.Switch); !known {
		return nil, connect.NewError(connect.CodeNotFound, lookup.UnknownSwitch(req.Switch))
	}
	if err := s.searches.enter(); err != nil {
		return nil, err
	}
	defer s.searches.leave()
	ctx, cancel := context.WithTimeout(ctx, searchTime)
	defer cancel()
	return s.archive.History(ctx, p, s.ring.Lineage(), req)
}
