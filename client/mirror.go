package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"connectrpc.com/connect"

	"github.com/cairn-sdn/cairn/internal/net/remote"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A mirror speaks four times a second, so a watch that hears nothing for watchSilence connects again.
const watchSilence, watchPause = 10 * time.Second, 250 * time.Millisecond

var (
	// ErrStartAgain ends a watch that cannot go on without a gap. Read the view again, and watch from there.
	ErrStartAgain = errors.New("the watch cannot go on without a gap; start again")

	errNoMirror = errors.New("only a mirror serves this; make the client WithMirror")
)

// Difference is a link, a switch, a policy, a flow, the plan or a conviction that differs between two versions.
type Difference = pb.Difference

// WithMirror reads from a mirror, at a URL or a host and port, instead of the controllers. Facts are
// still proved, and an archiving mirror has them for past versions too. Routes, freshness, watches
// and differences are the mirror's word, so it should be one that you run.
func WithMirror(address string) Option {
	return func(c *Client) {
		c.mirror = &peer{Member: cert.Member{Name: "the mirror"}, api: remote.Mirror(address)}
	}
}

// Update leads from the version of the update before it to a later one.
type Update struct {
	AsOf
	// Differences all came with this version. There may be none: a watch also says that time has passed.
	Differences []*Difference
}

func updateOf(r *pb.WatchResponse, root [32]byte) Update {
	u := Update{AsOf{Version: r.AsOf.GetVersion(), Stale: r.AsOf.GetStale(), Time: r.AsOf.GetTime().AsTime(), Root: root}, r.Differences}
	if u.Stale {
		u.Age = r.AsOf.GetAge().AsDuration()
	}
	return u
}

// knownRoot returns nil for an AsOf that names only a version.
func (a AsOf) knownRoot() []byte {
	if a.Root == [32]byte{} {
		return nil
	}
	return a.Root[:]
}

// Watch yields every change after a version, in order and with no gap; flows only if asked for. Give
// it the AsOf of a read or of the last update, or the zero AsOf for the newest version.
//
// If the connection breaks, it yields the last version again, tagged stale, and resumes when it can.
// It ends with an error: ErrStartAgain, the context's, or why it could not begin.
func (c *Client) Watch(ctx context.Context, after AsOf, flows bool) iter.Seq2[Update, error] {
	return func(yield func(Update, error) bool) {
		if c.mirror == nil {
			yield(Update{}, errNoMirror)
			return
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(c.ctx, cancel)()
		for begun := false; ; {
			heard := false
			err := c.watchOnce(ctx, after, flows, func(u Update) bool {
				after, begun, heard = u.AsOf, true, true
				return yield(u, nil)
			})
			if ctx.Err() != nil && err != nil {
				err, begun = ctx.Err(), false
			}
			switch {
			case err == nil:
				return
			case !begun || errors.Is(err, ErrStartAgain):
				yield(Update{}, err)
				return
			case heard:
				if after.Stale = true; !yield(Update{AsOf: after}, nil) {
					return
				}
			}
			select {
			case <-ctx.Done():
			case <-time.After(watchPause):
			}
		}
	}
}

// watchOnce follows one stream. It returns nil only if take has had enough.
func (c *Client) watchOnce(ctx context.Context, after AsOf, flows bool, take func(Update) bool) error {
	ctx, cancel := context.WithCancel(ctx)
	silence := time.AfterFunc(watchSilence, cancel)
	defer silence.Stop()
	defer cancel()
	request := &pb.WatchRequest{After: after.Version, Root: after.knownRoot(), Flows: flows}
	stream, err := c.mirror.api.Watch(ctx, request)
	if err != nil {
		return c.mirror.failed(err)
	}
	defer func() {
		cancel()
		_ = stream.Close()
	}()
	for version := after.Version; stream.Receive(); silence.Reset(watchSilence) {
		silence.Stop()
		r := stream.Msg()
		root, err := ident.HashOf(r.Root)
		if err != nil || version != 0 && r.After != version || r.AsOf.GetVersion() < r.After {
			return fmt.Errorf("%w: the mirror's updates do not follow on from version %d", ErrStartAgain, version)
		}
		u := updateOf(r, root)
		if version = u.Version; !take(u) {
			return nil
		}
	}
	switch err := stream.Err(); {
	case err == nil:
		return errors.New("the mirror ended the watch")
	case connect.CodeOf(err) == connect.CodeOutOfRange:
		return fmt.Errorf("%w: %w", ErrStartAgain, c.mirror.failed(err))
	default:
		return c.mirror.failed(err)
	}
}

// Diff is what differs between two versions.
type Diff struct {
	From, To    uint64
	Differences []*Difference
}

// Diff asks the mirror what differs from one version to another, or to the newest for 0; flows only
// if asked for. A version that is more than a few seconds old needs an archive.
func (c *Client) Diff(ctx context.Context, from, to uint64, flows bool) (diff Diff, err error) {
	if c.mirror == nil {
		return diff, errNoMirror
	}
	stream, err := c.mirror.api.Diff(ctx, &pb.DiffRequest{From: from, To: to, Flows: flows})
	if err != nil {
		return diff, c.mirror.failed(err)
	}
	defer stream.Close()
	for stream.Receive() {
		page := stream.Msg()
		diff = Diff{page.From, page.To, append(diff.Differences, page.Differences...)}
	}
	return diff, c.mirror.failed(stream.Err())
}
