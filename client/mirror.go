package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/cairn-sdn/cairn/internal/cert"
	"github.com/cairn-sdn/cairn/internal/ident"
	"github.com/cairn-sdn/cairn/internal/remote"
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

// LinkEvent is a change of a link, with the signed entries that caused it.
type LinkEvent = pb.LinkEvent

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

// History is some of the changes of a link, newest first.
type History struct {
	Events []*LinkEvent
	// Missing lists the versions that the archive lacks, among those searched.
	Missing []*pb.VersionRange
	// Next is 0 if there is nothing older to search, and otherwise the before of the next call.
	Next uint64
}

// History asks an archiving mirror for up to about limit changes of the link at a port, at versions
// below before, or at any for 0. Each event's evidence is proved to be in a certified block of its
// version and time. That no event is left out is the mirror's word.
func (c *Client) History(ctx context.Context, sw, port string, before uint64, limit int) (History, error) {
	if c.mirror == nil {
		return History{}, errNoMirror
	}
	// This brings the lineage up to the mirror's.
	if _, err := c.currentHead(ctx); err != nil {
		return History{}, err
	}
	for h := (History{Next: before}); ; {
		page, err := c.mirror.api.History(ctx, &pb.HistoryRequest{Switch: sw, Port: port, Before: h.Next, Limit: uint32(max(limit-len(h.Events), 1))})
		if err != nil {
			return History{}, c.mirror.failed(err)
		}
		if h.Next != 0 && page.Next >= h.Next {
			return History{}, c.caught(c.mirror, errors.New("its pages do not go back in time"))
		}
		for _, event := range page.Events {
			if err := checkEvent(c.members.Load().lineage, event); err != nil {
				return History{}, c.caught(c.mirror, fmt.Errorf("the event at version %d: %w", event.Version, err))
			}
		}
		h = History{append(h.Events, page.Events...), append(h.Missing, page.Missing...), page.Next}
		if h.Next == 0 || len(h.Events) >= limit {
			return h, nil
		}
	}
}

func checkEvent(lineage *cert.Lineage, event *LinkEvent) error {
	header, err := lineage.VerifyVersion(event.Proof)
	if err != nil {
		return err
	}
	ids := make([]ident.Hash, len(event.EntryIds))
	for i, id := range event.EntryIds {
		if ids[i], err = ident.HashOf(id); err != nil {
			return err
		}
	}
	if header.Version() != event.Version || header.Time != event.Time.AsTime().UnixMicro() || header.Entries != cert.ListHash(ids) {
		return errors.New("its proof is of another block")
	}
	for _, e := range event.Evidence {
		if !slices.Contains(ids, ident.Sum(e.Entry)) {
			return errors.New("its evidence is not in the block")
		}
	}
	return nil
}
