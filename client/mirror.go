package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/remote"
	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// mirrorSilence is how long a mirror may give no sign of life during a call.
const mirrorSilence = 10 * time.Second

var (
	errNoMirror     = errors.New("only a mirror serves this; make the client WithMirror")
	errMirrorSilent = fmt.Errorf("%w: the mirror has not answered for %v", ErrUnavailable, mirrorSilence)
)

// WithMirror reads from a mirror, at a host and port or by the URL of a proxy, instead of the controllers. Facts are
// still proved, and an archiving mirror has them for past versions too. Routes, freshness, watches
// and differences are the mirror's word, so it should be one that you run. Another cluster's refuses.
func WithMirror(address string) Option {
	return func(c *Client) {
		c.mirror = &peer{Member: cert.Member{Name: "the mirror"}, api: remote.Mirror(address, c.cluster, c.key)}
	}
}

// search runs a call about the past, which a mirror may rightly work on for long without a word. So it polls the
// mirror meanwhile, and gives up if that stops answering. The first poll brings the lineage that proofs are checked by.
func (c *Client) search(ctx context.Context, call func(context.Context) error) error {
	if c.mirror == nil {
		return errNoMirror
	}
	ctx, cancel := c.untilClosed(ctx)
	defer cancel()
	if _, err := c.currentHead(ctx); err != nil {
		return err
	}
	c.straighten(ctx)
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	go func() {
		silence := time.AfterFunc(mirrorSilence, func() { giveUp(errMirrorSilent) })
		defer silence.Stop()
		for elapsed.Pause(ctx, mirrorSilence/10) {
			if _, err := c.currentHead(ctx); err == nil {
				silence.Reset(mirrorSilence)
			}
		}
	}()
	if err := call(ctx); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// Diff is what differs between two versions.
type Diff struct {
	From, To    uint64
	Differences []*Difference
	// Stale and Age are those of To, as in AsOf.
	Stale bool
	Age   time.Duration
}

// Diff asks the mirror what differs from one version to another, or to the newest for 0; flows only
// if asked for. A version that is more than a few seconds old needs an archive.
func (c *Client) Diff(ctx context.Context, from, to uint64, flows bool) (diff Diff, err error) {
	floor := c.floor.Load()
	err = c.search(ctx, func(ctx context.Context) error {
		stream, err := c.mirror.api.Diff(ctx, &pb.DiffRequest{From: from, To: to, Flows: flows})
		if err != nil {
			return c.mirror.failed(err)
		}
		defer stream.Close()
		for stream.Receive() {
			page := stream.Msg()
			tag := c.relay(page.AsOf, [32]byte{}, page.AsOf.GetVersion() < floor)
			diff = Diff{page.From, page.To, append(diff.Differences, page.Differences...), tag.Stale, tag.Age}
		}
		return c.mirror.failed(stream.Err())
	})
	if err != nil {
		return Diff{}, err
	}
	return diff, nil
}

// relay passes on the tag that a mirror or a copy gave, which the caller is about to see. Late makes it stale.
func (c *Client) relay(a *pb.AsOf, root [32]byte, late bool) AsOf {
	tag := stamp{a.GetVersion(), root, a.GetTime().AsTime().UnixMicro()}.tag(a.GetStale() || late, a.GetAge().AsDuration())
	if a.GetStale() { // Its word is taken for all else, and its clock need not agree with this one.
		tag.Age = max(a.GetAge().AsDuration(), 0)
	}
	return c.giving(tag)
}
