package api

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// awaitVersion is how long a request waits for a version that others have already.
const awaitVersion = time.Second

// awaitFirst is how long a request waits at a controller that has started. That shows no version for a second, or until it has caught up.
const awaitFirst = 5 * time.Second

// awaitRecovered leaves a request a third of its time.
const awaitRecovered = requestTimeout * 2 / 3

// Version returns the version with that number, or for 0 the newest that no recovery gave up. It waits so long for one that
// has yet to come. Its errors are fit to give a caller.
func (c Config) Version(ctx context.Context, number uint64, patience time.Duration) (*versions.Version, error) {
	if number == 0 {
		return c.newest(ctx)
	}
	waiting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	v, err := c.Ring.Await(waiting, number)
	switch {
	case errors.Is(err, versions.ErrGone) && c.Past != nil:
		return c.Past(ctx, number)
	case errors.Is(err, versions.ErrGone):
		return nil, connect.NewError(connect.CodeOutOfRange, err)
	case err != nil:
		return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("version %d has not been reached", number))
	}
	return v, nil
}

// newest waits for the first version of a controller that has started, and for the recovered view if a recovery has given up all that the server holds.
func (c Config) newest(ctx context.Context) (*versions.Version, error) {
	if c.Offer != nil && c.Ring.Latest() == nil {
		starting, cancel := context.WithTimeout(ctx, awaitFirst)
		_, _ = c.Ring.Await(starting, 0) // Any version ends the wait.
		cancel()
	}
	v := c.Ring.Latest()
	if v == nil {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("this server holds no certified version yet"))
	} else if !c.Ring.Lineage().GivenUp(v.Header) {
		return v, nil
	}
	if kept := c.Ring.Lineage().LastKept(v.Header.Epoch); kept > 0 {
		if v, err := c.Version(ctx, kept, 0); err == nil {
			return v, nil
		}
	}
	ctx, cancel := context.WithTimeout(ctx, awaitRecovered)
	defer cancel()
	for {
		changed := c.Ring.Changed()
		if v := c.Ring.Latest(); !c.Ring.Lineage().GivenUp(v.Header) {
			return v, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, connect.NewError(connect.CodeUnavailable, errors.New("a recovery gave up this server's newest version, and it has yet to fetch another"))
		}
	}
}

// version is Version, with the versions that readers hold, and the ring's milestones. OrLater lets one of those stand in for another version.
func (s *service) version(ctx context.Context, number uint64, orLater bool) (*versions.Version, error) {
	if number != 0 {
		if v := s.held.use(number); v != nil {
			return v, nil
		}
		if v := s.Ring.StandIn(number); v != nil && (orLater || v.Header.Version() == number) {
			return v, nil
		}
	}
	return s.Version(ctx, number, awaitVersion)
}

// NotFound returns the error for what a version lacks.
func NotFound(err error, asOf *pb.AsOf) error {
	return connect.NewError(connect.CodeNotFound, lookup.Tagged(err, asOf.Version, asOf.Stale, asOf.Age.AsDuration()))
}

// tagged is version, with the tag that a plain answer carries.
func (s *service) tagged(ctx context.Context, number uint64) (*versions.Version, *pb.AsOf, error) {
	return Tagged(s.Ring, func() (*versions.Version, error) { return s.version(ctx, number, false) })
}

// Tagged returns the version that find does, and the tag of an answer about it.
func Tagged(ring *versions.Ring, find func() (*versions.Version, error)) (*versions.Version, *pb.AsOf, error) {
	fresh, _ := ring.Fresh()
	newest := ring.Latest()
	v, err := find()
	if err != nil {
		return nil, nil, err
	}
	still, _ := ring.Fresh() // A server that has turned stale meanwhile may have shown v early.
	return v, &pb.AsOf{
		Epoch:   v.Header.Epoch,
		Version: v.View.Version(),
		Stale:   !fresh || !still || newest == nil || v.View.Version() < newest.View.Version(),
		Age:     durationpb.New(ring.Age(v.Header.Version(), v.Header.Time)),
		Time:    timestamppb.New(time.UnixMicro(v.Header.Time)),
	}, nil
}
