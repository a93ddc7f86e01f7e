package client

import (
	"context"
	"errors"
	"fmt"
	"time"
)

const (
	readAttempts = 3
	retryPause   = 30 * time.Millisecond
)

// AsOf says which version an answer is of.
type AsOf struct {
	Version uint64
	// Stale means that the version is not known to be current: no quorum
	// vouched for it, or it was named and a newer one exists.
	Stale bool
	// Age is 0 unless no quorum vouched for the newest version. Then it is that version's age, by the controllers' clocks.
	Age time.Duration
	// Time is when the version's block was proposed, by its proposer's clock.
	Time time.Time
	// Root is the Merkle root of the view. Versions with one root hold the same facts.
	Root [32]byte
}

// stamp is what a verified answer says of its version.
type stamp struct {
	root [32]byte
	time int64 // in microseconds since 1970
}

func (h head) asOf(of stamp) AsOf {
	return AsOf{Version: h.version, Stale: h.stale, Age: h.age, Time: time.UnixMicro(of.time), Root: of.root}
}

// finalError ends a read that must not start again: the caller has seen a part of it, or it would fail alike.
type finalError struct{ error }

func (e finalError) Unwrap() error { return e.error }

// ReadOption changes one read. By default a read is of the newest version.
type ReadOption func(*readOptions)

type readOptions struct {
	at, atLeast  uint64
	from         string
	linearizable bool
}

// At reads the given version; 0 means the newest. Controllers keep a version
// for a few seconds, unless it is held: see Client.Hold.
func At(version uint64) ReadOption { return func(o *readOptions) { o.at = version } }

// AtLeast reads the newest version, waiting briefly if that is older than the given one.
func AtLeast(version uint64) ReadOption { return func(o *readOptions) { o.atLeast = version } }

// From asks only the named controller, in order to inspect it. Facts are still
// proved, but routes and freshness are then that controller's word alone.
func From(controller string) ReadOption { return func(o *readOptions) { o.from = controller } }

// special reports whether a read cannot share the version, or the controllers, of those beside it.
func (o readOptions) special() bool { return o.at != 0 || o.from != "" || o.linearizable }

func gatherOptions(options []ReadOption) (o readOptions) {
	for _, option := range options {
		option(&o)
	}
	return o
}

// read settles which version to read, and runs fetch for it, again after a
// failure that may pass.
func (c *Client) read(ctx context.Context, o readOptions, fetch func(context.Context, head) (stamp, error)) (AsOf, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.ctx, cancel)()
	for attempt := 1; ; attempt++ {
		h, err := c.choose(ctx, o)
		var of stamp
		if err == nil {
			of, err = fetch(ctx, h)
		}
		if err == nil || errors.Is(err, ErrNotFound) {
			if o.from == "" {
				h.saw(h.version)
			}
			return h.asOf(of), err
		}
		if ctx.Err() != nil {
			return AsOf{}, ctx.Err()
		}
		if _, final := errors.AsType[finalError](err); final || attempt == readAttempts || !errors.Is(err, ErrUnavailable) {
			return AsOf{}, err
		}
		select {
		case <-ctx.Done():
		case <-time.After(retryPause):
		}
	}
}

// choose returns the head with the version that a read must be of.
func (c *Client) choose(ctx context.Context, o readOptions) (h head, err error) {
	switch {
	case o.linearizable && o.at == 0:
		h, err = c.barrier(ctx, o.from)
	case o.from == "":
		h, err = c.currentHead(ctx)
	default:
		h, err = c.headOf(o.from)
	}
	switch {
	case err != nil:
		return h, err
	case o.at != 0:
		h.version, h.stale = o.at, h.stale || o.at < h.version
	case o.from != "":
		h.version = max(h.version, o.atLeast)
	default:
		h.version = max(h.version, o.atLeast, h.newest.Load())
	}
	if h.version == 0 {
		return h, fmt.Errorf("%w: the controllers that answered hold no certified version yet", ErrUnavailable)
	}
	return h, nil
}

func (c *Client) headOf(controller string) (head, error) {
	m := c.members.Load()
	p, err := m.named(controller)
	if err != nil {
		return head{}, err
	}
	return c.poll(m.only(p), 0, 1)
}
