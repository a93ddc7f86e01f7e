package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/cairn-sdn/cairn/internal/net/remote"
	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// A mirror speaks four times a second. After watchQuiet a watch turns stale, and after mirrorSilence it connects again.
	watchQuiet, watchPause = 750 * time.Millisecond, 250 * time.Millisecond
	// A stream's freshness is timed from its start, by the mirror's clock and then by the client's. So it is replaced
	// before those can drift apart, and sooner if its updates come late, in case it was only slow to start.
	streamLife, lateStreamLife = time.Minute, time.Second
)

var (
	// ErrStartAgain ends a watch that cannot go on without a gap. Read the view again, and watch from there.
	ErrStartAgain = errors.New("the watch cannot go on without a gap; start again")

	errEnough    = errors.New("the watcher has had enough")
	errOldStream = errors.New("the stream is due to be replaced")
)

// Difference is a link, a switch, a policy, a flow, the plan or a conviction that differs between two versions.
type Difference = pb.Difference

// Update leads from the version of the update before it to a later one. Its tag holds for the moment
// at which the watcher gets it.
type Update struct {
	AsOf
	// Differences all came with this version. There may be none: a watch also says that time has passed.
	Differences []*Difference
	// Overtaken says that the update is stale only because its Client has already given a newer version, to which later
	// updates will lead. Nothing is wrong with the cluster, the copy or the watch.
	Overtaken bool
}

// knownRoot returns nil for an AsOf that names only a version.
func (a AsOf) knownRoot() []byte {
	if a.Root == [32]byte{} {
		return nil
	}
	return a.Root[:]
}

// aged returns the tag of the same version, now that it is stale.
func (a AsOf) aged() AsOf { return stamp{a.Version, a.Root, a.Time.UnixMicro()}.tag(true, a.Age) }

// Watch yields every change after a version, in order and with no gap; flows only if asked for. Give
// it the AsOf of a read or of the last update, or the zero AsOf for the newest version.
//
// If the mirror falls silent or the connection breaks, it yields the last version again, tagged stale, and
// resumes when it can. It ends with an error: ErrStartAgain, ErrDenied, the context's, or why it could not begin.
func (c *Client) Watch(ctx context.Context, after AsOf, flows bool) iter.Seq2[Update, error] {
	return func(yield func(Update, error) bool) {
		if c.mirror == nil {
			yield(Update{}, errNoMirror)
			return
		}
		ctx, cancel := c.untilClosed(ctx)
		defer cancel()
		w := watch{client: c, yield: yield, last: after}
		for err := error(nil); ; {
			switch err = w.follow(ctx, flows, errors.Is(err, errOldStream)); {
			case errors.Is(err, errEnough):
				return
			case ctx.Err() != nil:
				yield(Update{}, ctx.Err())
				return
			case errors.Is(err, errOldStream):
			case !w.begun || errors.Is(err, ErrStartAgain) || errors.Is(err, ErrDenied):
				yield(Update{}, err)
				return
			case w.turnStale() != nil:
				return
			default:
				elapsed.Pause(ctx, watchPause)
			}
		}
	}
}

// watch makes updates of the responses of a mirror or a copy, and hands them to the watcher.
type watch struct {
	client *Client
	yield  func(Update, error) bool
	// told says that the watcher knows the watch itself to be stale.
	begun, told bool
	// last is the tag of the last update, and parts the differences of the next so far.
	last  AsOf
	parts []*Difference
}

// take hands over a version once it has all its parts. Late says that it can no longer pass for fresh.
func (w *watch) take(r *pb.WatchResponse, late bool) error {
	root, err := ident.HashOf(r.Root)
	if err != nil || w.last.Version != 0 && r.After != w.last.Version || r.AsOf.GetVersion() < r.After {
		return fmt.Errorf("%w: the mirror's updates do not follow on from version %d", ErrStartAgain, w.last.Version)
	}
	if w.parts = append(w.parts, r.Differences...); r.More {
		return nil
	}
	overtaken := !late && !r.AsOf.GetStale() && r.AsOf.GetVersion() < w.client.floor.Load()
	u := Update{w.client.relay(r.AsOf, root, late || overtaken), w.parts, overtaken}
	w.parts = nil
	return w.give(u)
}

func (w *watch) give(u Update) error {
	if w.begun, w.told, w.last = true, u.Stale && !u.Overtaken, u.AsOf; !w.yield(u, nil) {
		return errEnough
	}
	return nil
}

// turnStale tells the watcher that the last version is stale, unless it knows.
func (w *watch) turnStale() error {
	if !w.begun || w.told {
		return nil
	}
	return w.give(Update{AsOf: w.last.aged()})
}

// follow takes the responses of one stream from the mirror. One that replaces another starts with no news.
func (w *watch) follow(ctx context.Context, flows, replacing bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	w.parts = nil
	request := &pb.WatchRequest{After: w.last.Version, Root: w.last.knownRoot(), Flows: flows}
	// The mirror counts from when the request comes, which is not before its last try has a connection.
	var sent atomic.Pointer[time.Time]
	sent.Store(new(time.Now()))
	traced := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { sent.Store(new(time.Now())) }})
	responses, ended := make(chan *pb.WatchResponse), make(chan error, 1)
	go func() { ended <- w.client.receive(traced, request, responses) }()
	quiet, silence := time.NewTimer(watchQuiet), time.NewTimer(mirrorSilence)
	for {
		select {
		case err := <-ended:
			return err
		case <-silence.C:
			return errMirrorSilent
		case <-quiet.C:
			if err := w.turnStale(); err != nil {
				return err
			}
		case r := <-responses:
			if replacing && len(r.Differences) == 0 {
				replacing = false
				continue
			}
			age, freshUntil := elapsed.Between(*sent.Load(), time.Now()), r.FreshUntil.AsDuration()
			late := !r.AsOf.GetStale() && age >= freshUntil
			if err := w.take(r, late); err != nil {
				return err
			}
			if silence.Reset(mirrorSilence); r.More {
				continue
			}
			if age > streamLife || late && age > lateStreamLife {
				return errOldStream
			}
			quiet.Reset(max(watchQuiet, freshUntil-time.Since(*sent.Load())))
		}
	}
}

// receive passes on the responses to a watch, and returns why they ended.
func (c *Client) receive(ctx context.Context, request *pb.WatchRequest, responses chan<- *pb.WatchResponse) error {
	stream, err := c.mirror.api.Watch(ctx, request)
	if err != nil {
		return c.mirror.failed(err)
	}
	defer stream.Close()
	admitted := false
	for ; stream.Receive(); admitted = true {
		select {
		case responses <- stream.Msg():
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	switch err := stream.Err(); {
	case err == nil:
		return errors.New("the mirror ended the watch")
	case connect.CodeOf(err) == connect.CodeOutOfRange || connect.CodeOf(err) == connect.CodeFailedPrecondition:
		return fmt.Errorf("%w: %w", ErrStartAgain, c.mirror.failed(err))
	case !admitted && remote.Denied(err): // A stream that outlived its token can be followed by one with a new token.
		return fmt.Errorf("%w: %w", ErrDenied, c.mirror.failed(err))
	default:
		return c.mirror.failed(err)
	}
}
