package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"time"

	"github.com/cairn-sdn/cairn/internal/query/follow"
	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// copyFeedBytes is about how many bytes of differences wait for a slow watcher: half a minute of a storm.
	copyFeedBytes = 12 << 20
	// A copy that has been loaded gets freshWithin to catch up with what committed meanwhile.
	freshWithin, loadPoll = time.Second, 5 * time.Millisecond
	// floorWithin is how long a read of the copy waits for a version that its client has given. That is usually a few milliseconds away.
	floorWithin = 500 * time.Millisecond
	// syncWithin is the same for Sync, which gives no stale version.
	syncWithin = 2 * time.Second
)

// Copy is a local copy of the view, which keeps itself up to date. It holds only versions whose
// certificates it has checked, and whose roots it has computed itself. Reading it asks nobody.
//
// Its Client reads no older version than the copy has given. If the Client has given a newer one, a read of
// the copy waits up to half a second for that, and is otherwise tagged stale.
//
// It is safe for concurrent use. It holds the flows too, since they are under the same root.
type Copy struct {
	client   *Client
	follower *follow.Follower
	// ctx ends at Close, or that of the Client.
	ctx   context.Context
	close context.CancelFunc
	done  chan struct{}
}

// Copy loads the whole view from the controllers, and follows them until the copy or the client is closed.
// The context bounds only the loading. A program needs one copy, however many goroutines read it.
func (c *Client) Copy(ctx context.Context) (*Copy, error) {
	if c.mirror != nil {
		return nil, errors.New("a copy follows the controllers; through a mirror, use Network and Watch")
	}
	local := &Copy{client: c, done: make(chan struct{}), follower: follow.New(follow.Config{
		Identity: c.identity, Dial: c.dial, Lineage: c.members.Load().lineage, FeedBytes: copyFeedBytes, Log: slog.New(slog.DiscardHandler),
		Caught:   func(name string, err error) { c.alarm(&LieError{Controller: name, Err: err}) },
		Advanced: func(follow.Step) error { return nil },
		Entered: func(lineage *cert.Lineage) error {
			c.enter(lineage)
			return nil
		},
	})}
	local.ctx, local.close = context.WithCancel(c.ctx)
	go func() {
		defer close(local.done)
		_ = local.follower.Run(local.ctx) // It fails only if Advanced or Entered does.
	}()
	if err := local.load(ctx); err != nil {
		local.Close()
		return nil, err
	}
	return local, nil
}

func (c *Copy) load(ctx context.Context) error {
	for ticks, lacking := time.Tick(loadPoll), time.Now(); ; {
		fresh, _ := c.follower.Ring.Fresh()
		switch progress := c.follower.Progress(); {
		case c.follower.Ring.Latest() != nil && (fresh || time.Since(lacking) > freshWithin):
			return nil
		case c.follower.Ring.Latest() != nil:
		case progress.Denied:
			return fmt.Errorf("%w: %w: %s", ErrUnavailable, ErrDenied, progress.Why)
		case progress.Stuck:
			return fmt.Errorf("%w: %s", ErrUnavailable, progress.Why)
		default:
			lacking = time.Now()
		}
		select {
		case <-ticks:
		case <-ctx.Done():
			return fmt.Errorf("%w: %s", ctx.Err(), c.follower.Progress().Why)
		case <-c.ctx.Done():
			return c.ctx.Err()
		}
	}
}

// Close stops following, and ends the watches. The last version can still be read, and soon turns stale.
func (c *Copy) Close() {
	c.close()
	<-c.done
}

func (c *Copy) newest() (*versions.Version, AsOf) {
	ring := c.follower.Ring
	floor := c.client.floor.Load()
	fresh, _ := ring.Fresh()
	if fresh && ring.Latest().View.Version() < floor {
		ctx, cancel := context.WithTimeout(c.ctx, floorWithin)
		_, _ = ring.Await(ctx, floor) // If it has not come, the answer is stale.
		cancel()
		fresh, _ = ring.Fresh()
	}
	v := ring.Latest()
	of := stamp{v.View.Version(), v.Header.Root, v.Header.Time}
	return v, c.client.giving(of.tag(!fresh || of.version < floor, ring.Age(of.version, of.time)))
}

// Version returns the newest version that the copy holds.
func (c *Copy) Version() AsOf {
	_, asOf := c.newest()
	return asOf
}

// Network returns every switch, link and policy at the newest version. The result is the caller's own.
func (c *Copy) Network() (Network, AsOf, error) {
	v, asOf := c.newest()
	whole, err := lookup.NetworkOf(v.View)
	if err != nil {
		return Network{}, asOf, err
	}
	return Network{whole.Switches(), whole.Links(), lookup.Policies(v.View.Plan())}, asOf, nil
}

// Switch returns the switch with that name, at the newest version.
func (c *Copy) Switch(name string) (*Switch, AsOf, error) {
	return lookInCopy(c, lookup.Switch(name))
}

// Link returns the link at a port, with that port as its end A, at the newest version.
func (c *Copy) Link(sw, port string) (*Link, AsOf, error) {
	return lookInCopy(c, lookup.Link(sw, port))
}

func lookInCopy[T any](c *Copy, query lookup.Lookup[lookup.Result[T]]) (T, AsOf, error) {
	v, asOf := c.newest()
	result := fact.Read(v.View.Tree(), lookup.Detailed(query, lookup.Full)(v.Header.Time))
	return result.Value, asOf, asOf.lacks(result.Err)
}

// Sync waits until the copy holds everything that was saved before the call, and all that its Client has given, and returns its version, which is
// never stale. It fails with ErrUnavailable if no quorum confirms that within two seconds, or the copy then takes two more.
func (c *Copy) Sync(ctx context.Context) (AsOf, error) {
	ctx, cancel := c.client.untilClosed(ctx)
	defer cancel()
	err := c.follower.Barrier(ctx)
	if err == nil {
		return c.reachFloor(ctx)
	}
	if errors.Is(err, follow.ErrNoQuorum) {
		if progress := c.follower.Progress(); progress.Denied {
			err = fmt.Errorf("%w: %s", ErrDenied, progress.Why)
		}
		err = fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return c.Version(), err
}

// reachFloor is for a copy that has passed a barrier. A wait that was long is repeated, as the client may have given newer versions meanwhile.
func (c *Copy) reachFloor(ctx context.Context) (AsOf, error) {
	waiting, cancel := context.WithTimeout(ctx, syncWithin)
	defer cancel()
	for ring := c.follower.Ring; ; {
		began, floor := time.Now(), c.client.floor.Load()
		_, _ = ring.Await(waiting, floor) // The newest version tells how that went.
		v := ring.Latest()
		of := stamp{v.View.Version(), v.Header.Root, v.Header.Time}
		if of.version < floor {
			return of.tag(true, 0), cmp.Or(ctx.Err(), fmt.Errorf("%w: the copy has not reached version %d, which its client has given", ErrUnavailable, floor))
		}
		if time.Since(began) < floorWithin/5 || of.version >= c.client.floor.Load() {
			return c.client.giving(of.tag(false, 0)), nil
		}
	}
}

// Watch yields every change of a switch, a link, a policy or the plan after a version, and each
// conviction, in order and with no gap. Give it the AsOf of Network or of the last update, or the zero
// AsOf for the newest version.
//
// It also yields four times a second if nothing changes, which tells when the copy turns stale. It ends
// with an error: ErrStartAgain, ErrDenied, or the context's.
func (c *Copy) Watch(ctx context.Context, after AsOf) iter.Seq2[Update, error] {
	return func(yield func(Update, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(c.ctx, cancel)()
		from := after
		if from.Version == 0 {
			from = c.Version()
		}
		w := watch{client: c.client, yield: yield, last: from}
		err := c.follower.Watch(ctx, from.Version, from.knownRoot(), false, func(r *pb.WatchResponse) error { return w.take(r, false) })
		switch _, denied := errors.AsType[follow.DeniedError](err); {
		case errors.Is(err, errEnough):
		case ctx.Err() != nil:
			yield(Update{}, ctx.Err())
		case denied:
			yield(Update{}, fmt.Errorf("%w: %w", ErrDenied, err))
		default:
			yield(Update{}, fmt.Errorf("%w: %w", ErrStartAgain, err))
		}
	}
}
