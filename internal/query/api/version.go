package api

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// awaitVersion is how long a request waits for a version that others have already.
	awaitVersion = time.Second

	// A held version may keep a whole copy of the view alive, so there are few.
	maxHolds, maxHoldsPerReader = 8, 4
	holdIdle, holdAtMost        = time.Minute, 10 * time.Minute
)

// Version returns the version with that number, or the newest for 0. It waits so long for one that
// has yet to come. Its errors are fit to give a caller.
func (c Config) Version(ctx context.Context, number uint64, patience time.Duration) (*versions.Version, error) {
	if number == 0 {
		if v := c.Ring.Latest(); v != nil {
			return v, nil
		}
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("this server holds no certified version yet"))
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

// version is Version, with the versions that readers hold.
func (s *service) version(ctx context.Context, number uint64) (*versions.Version, error) {
	if number != 0 {
		if v := s.held.use(number); v != nil {
			return v, nil
		}
	}
	return s.Version(ctx, number, awaitVersion)
}

// tagged is version, with the tag that a plain answer carries.
func (s *service) tagged(ctx context.Context, number uint64) (*versions.Version, *pb.AsOf, error) {
	return Tagged(s.Ring, func() (*versions.Version, error) { return s.version(ctx, number) })
}

// Tagged returns the version that find does, and the tag of an answer about it.
func Tagged(ring *versions.Ring, find func() (*versions.Version, error)) (*versions.Version, *pb.AsOf, error) {
	fresh, age := ring.Fresh()
	newest := ring.Latest()
	v, err := find()
	if err != nil {
		return nil, nil, err
	}
	return v, &pb.AsOf{
		Version: v.View.Version(),
		Stale:   !fresh || newest == nil || v.View.Version() < newest.View.Version(),
		Age:     durationpb.New(age),
		Time:    timestamppb.New(time.UnixMicro(v.Header.Time)),
	}, nil
}

// holds keeps the versions that readers have asked for, after the ring has let them go.
type holds struct {
	mu   sync.Mutex
	list []*hold // oldest first
}

type hold struct {
	*versions.Version
	reader string
	until  time.Time
	expiry *time.Timer
}

// add holds v. If the reader has its share, or there is no room, it gives up
// its own oldest hold; it never displaces another reader's.
func (hs *holds) add(reader string, v *versions.Version) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	var own []*hold
	for _, h := range hs.list {
		if h.reader != reader {
			continue
		}
		if own = append(own, h); h.View.Version() == v.View.Version() {
			return
		}
	}
	if len(own) == maxHoldsPerReader || len(hs.list) == maxHolds {
		if len(own) == 0 {
			return
		}
		hs.drop(own[0])
	}
	h := &hold{Version: v, reader: reader, until: time.Now().Add(holdAtMost)}
	h.expiry = time.AfterFunc(holdIdle, func() {
		hs.mu.Lock()
		defer hs.mu.Unlock()
		hs.drop(h)
	})
	hs.list = append(hs.list, h)
}

func (hs *holds) drop(h *hold) {
	h.expiry.Stop()
	hs.list = slices.DeleteFunc(hs.list, func(other *hold) bool { return other == h })
}

// use returns a held version, or nil, and keeps it for longer.
func (hs *holds) use(number uint64) (v *versions.Version) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	for _, h := range hs.list {
		if h.View.Version() == number {
			h.expiry.Reset(min(holdIdle, time.Until(h.until)))
			v = h.Version
		}
	}
	return v
}
