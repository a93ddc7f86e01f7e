package client

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/query/routers"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// loadTimeout bounds the loading of a network, which outlives the read that began it.
const loadTimeout = 2 * time.Minute

var errSignersBack = errors.New("enough controllers are in reach again to sign routes")

// signable reports whether 2f+1 controllers are in reach. Enough of those are honest to sign a route, so
// a failure is theirs too, and loading the network would not help.
func (h head) signable() bool { return h.need == 1 || h.inReach() >= 2*h.need-1 }

// ownRoutes is what the client finds routes from when too few controllers are in reach to sign them.
// One controller can prove all that a route depends on.
type ownRoutes struct {
	loading singleflight.Group
	// last is dropped at the next fresh poll.
	last atomic.Pointer[provedNetwork]
}

// provedNetwork is a version of the view without its flows.
type provedNetwork struct {
	stamp
	lineage *cert.Lineage
	view    *view.View
	routers *routers.Cache
	// standsIn is until when it serves for later versions too: as long again as it took to load. Otherwise
	// a client that is cut off from most of a working cluster would do nothing but load.
	standsIn time.Time
}

func (n *provedNetwork) serves(h head) bool {
	return n != nil && n.lineage == h.lineage &&
		(n.version == h.version || !h.exact && n.version >= h.oldest && time.Now().Before(n.standsIn))
}

// workOut answers questions as a controller would.
func (c *Client) workOut(ctx context.Context, h head, questions []*pb.RouteQuestion, answers []*pb.RouteAnswer) (stamp, error) {
	n, err := c.provedNetwork(ctx, h)
	if err != nil {
		return stamp{}, err
	}
	a := n.routers.Answerer(n.view)
	for i := 0; i < len(questions) && ctx.Err() == nil; i++ {
		answers[i] = proto.CloneOf(a.Answer(questions[i]))
	}
	return n.stamp, ctx.Err()
}

// provedNetwork returns one that serves h. Only one is loaded at a time.
func (c *Client) provedNetwork(ctx context.Context, h head) (*provedNetwork, error) {
	for {
		if n := c.own.last.Load(); n.serves(h) {
			return n, nil
		}
		loaded := c.own.loading.DoChan("", func() (any, error) {
			n := &provedNetwork{stamp: stamp{version: h.version}, lineage: h.lineage, routers: new(routers.Cache)}
			if last := c.own.last.Load(); last != nil {
				n.routers = last.routers
			}
			err := c.loadWhileNeeded(h, n)
			if err == nil {
				c.own.last.Store(n)
			}
			return n, err
		})
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case r := <-loaded:
			if n := r.Val.(*provedNetwork); n.serves(h) {
				return n, r.Err
			}
		}
	}
}

// loadWhileNeeded ends with errSignersBack if a poll shows h's version to be signable meanwhile. Controllers return
// from an outage one by one, and then have a backlog, beside which a load would keep the reads waiting for seconds.
func (c *Client) loadWhileNeeded(h head, n *provedNetwork) error {
	ctx, end := context.WithCancelCause(c.ctx)
	defer end(nil)
	go func() {
		for elapsed.Pause(ctx, headRenewal); ctx.Err() == nil; elapsed.Pause(ctx, headRenewal) {
			now, err := c.currentHead(ctx)
			if now.version = h.version; err == nil && now.signable() {
				end(errSignersBack)
			}
		}
	}()
	err := c.load(ctx, h, n)
	if err != nil && errors.Is(context.Cause(ctx), errSignersBack) {
		return errSignersBack
	}
	return err
}

// load fills in n, from the plan and the proofs of all else but the flows.
func (c *Client) load(ctx context.Context, h head, n *provedNetwork) error {
	ctx, cancel := context.WithTimeout(ctx, loadTimeout)
	defer cancel()
	defer c.keep(h)()
	began := time.Now()
	p, of, err := c.planAt(ctx, h)
	if err != nil {
		return err
	}
	planned, firstSwitch := view.Genesis(p), fact.SwitchPrefix(0)
	tree := planned.Tree().Edit()
	ranges := append([]merkle.Range{merkle.Prefix(fact.RulesKey()), {From: merkle.Prefix(fact.PlanKey(nil)).To, To: firstSwitch[:]}}, rangesOf(p, lookup.StateRange)...)
	err = scanMany(ctx, c, h, ranges, undecoded, func(e merkle.Entry) error {
		tree.Put(e.Key, e.Value)
		return nil
	})
	if err != nil {
		return err
	}
	if n.view, err = view.FromTree(tree.Commit(), of.version, of.time, planned); err == nil {
		n.stamp, n.standsIn = of, time.Now().Add(time.Since(began))
	}
	return err
}
