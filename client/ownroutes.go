package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/query/census"
	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/query/routers"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/view"
)

// loadTimeout bounds the loading of a network, which outlives the read that began it.
const loadTimeout = 2 * time.Minute

var errSignersBack = errors.New("enough controllers are in reach again to sign routes")

// signable reports whether 2f+1 controllers are in reach. Enough of those are honest to sign a route, so
// a failure is theirs too, and loading the network would not help.
func (h head) signable() bool { return h.need == 1 || h.inReach() >= 2*h.need-1 }

// errSlowLoad sends a read that has used half of its time on to an older version. The load goes on.
var errSlowLoad = fmt.Errorf("%w: the network takes too long to load", ErrUnavailable)

// olderIsSignable reports whether too few in reach have h's version to sign it, and enough have an older one that the read may be of.
func (h head) olderIsSignable() bool {
	_, older := h.claims()
	if len(older) == 0 || h.inReach() >= h.need {
		return false
	}
	h.version = older[len(older)-1]
	return h.inReach() >= h.need
}

// ownRoutes is what the client finds routes from when too few controllers are in reach to sign them.
// One controller can prove all that a route depends on.
type ownRoutes struct {
	loading singleflight.Group
	// last is dropped at the next fresh poll.
	last atomic.Pointer[provedNetwork]
}

// extent is how much of a view is loaded.
type extent string

const (
	withoutFlows extent = "all that routes depend on"
	wholeView    extent = "every record"
)

// provedNetwork is a version of the view, or a part of it.
type provedNetwork struct {
	stamp
	extent  extent
	census  *census.Census
	lineage *cert.Lineage
	view    *view.View
	routers *routers.Cache
	// Its load ended at loadedAt, and took so long.
	loadedAt time.Time
	took     time.Duration
}

// admitted reports whether a read may be of this network at all.
func (n *provedNetwork) admitted(h head, needed extent) bool {
	return n != nil && n.lineage == h.lineage && (n.extent == needed || n.extent == wholeView) && (n.version == h.version || !h.exact && n.version >= h.oldest)
}

// serves reports whether it is also as new as the read can have it. Reads that come during a load share that.
func (n *provedNetwork) serves(h head, needed extent) bool {
	return n.admitted(h, needed) && (n.version >= h.version || h.began.Before(n.loadedAt))
}

// derived reads something that follows from a view. It has the controllers sign it, or works it out as they would if too few are in reach.
func (c *Client) derived(ctx context.Context, o readOptions, needed extent, signed fetcher, workOut func(context.Context, *provedNetwork) error) (AsOf, error) {
	fetch := func(ctx context.Context, h head) (stamp, error) {
		if h.signable() {
			return signed(ctx, h)
		}
		if h.inReach() >= h.need && !c.own.last.Load().serves(h, needed) {
			if of, err := signed(ctx, h); err == nil || errors.Is(err, ErrNotFound) || ctx.Err() != nil {
				return of, err
			}
		}
		n, err := c.provedNetwork(ctx, h, needed)
		if err != nil {
			return stamp{}, err
		}
		return n.stamp, workOut(ctx, n)
	}
	for {
		if asOf, err := c.read(ctx, o, fetch); !errors.Is(err, errSignersBack) {
			return asOf, err
		}
	}
}

// provedNetwork returns one that serves h, if there is time to load it. Only one of each extent is loaded at a time.
func (c *Client) provedNetwork(ctx context.Context, h head, needed extent) (*provedNetwork, error) {
	var giveWay <-chan time.Time
	if deadline, ok := neededBy(ctx); ok && h.olderIsSignable() {
		giveWay = time.After(time.Until(deadline) - deadline.Sub(h.began)/2)
	}
	for {
		if n := c.own.last.Load(); n.serves(h, needed) {
			return n, nil
		}
		loaded := c.own.loading.DoChan(string(needed), func() (any, error) {
			n := &provedNetwork{stamp: stamp{version: h.version}, extent: needed, census: census.New(), lineage: h.lineage, routers: new(routers.Cache)}
			if last := c.own.last.Load(); last != nil {
				n.routers = last.routers
			}
			err := c.loadWhileNeeded(h, n)
			if err == nil {
				c.own.last.Store(n)
			}
			return n, err
		})
		if n := c.own.last.Load(); n.admitted(h, needed) {
			if deadline, ok := neededBy(ctx); ok && time.Until(deadline) < 2*n.took { // An older answer is better than none.
				return n, nil
			}
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-giveWay:
			return nil, errSlowLoad
		case r := <-loaded:
			if n := r.Val.(*provedNetwork); n.serves(h, needed) {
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

// load fills in n, from the plan and the proofs of the other records.
func (c *Client) load(ctx context.Context, h head, n *provedNetwork) error {
	ctx, cancel := context.WithTimeout(ctx, loadTimeout)
	defer cancel()
	defer c.keep(h)()
	began := time.Now()
	var planned *view.View
	var of stamp
	var entries []merkle.Entry
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		p, at, err := c.planAt(ctx, h)
		if err == nil {
			planned, of = view.Genesis(p), at
		}
		return err
	})
	group.Go(func() error {
		switches, err := c.switchesAtMost(ctx, h)
		if err != nil {
			return err
		}
		return scanMany(ctx, c, h, n.extent.ranges(switches), undecoded, func(e merkle.Entry) error {
			entries = append(entries, e)
			return nil
		})
	})
	err := group.Wait()
	if err != nil {
		return err
	}
	tree := planned.Tree().Edit()
	if n.extent == wholeView {
		tree = merkle.Tree{}.Edit()
	}
	for _, e := range entries {
		tree.Put(e.Key, e.Value)
	}
	if n.view, err = view.FromTree(tree.Commit(), of.version, of.time, planned); err == nil {
		n.stamp, n.loadedAt, n.took = of, time.Now(), time.Since(began)
	}
	return err
}

// switchesAtMost bounds the number of switches in one request, so that their records need not wait for the plan. Their numbers have no gaps.
func (c *Client) switchesAtMost(ctx context.Context, h head) (int, error) {
	numbers, probes := []int{0}, []merkle.Range{}
	for n := 0; len(probes) < lookup.MaxRanges; numbers = append(numbers, n) { // That reaches hundreds of millions.
		probes = append(probes, merkle.Prefix(fact.PlanKey(plan.EnrolmentKey(ident.Switch(n)))))
		n += 1 + n/6
	}
	found, _, err := c.scan(ctx, h, probes)
	return numbers[len(found)], err
}

// ranges returns the keys to load. Those of withoutFlows leave out what the plan gives.
func (e extent) ranges(switches int) []merkle.Range {
	first, end := fact.SwitchPrefix(0), fact.SwitchPrefix(ident.Switch(switches))
	if e == withoutFlows {
		return append([]merkle.Range{merkle.Prefix(fact.RulesKey()), {From: merkle.Prefix(fact.PlanKey(nil)).To, To: first[:]}}, rangesOf(switches, lookup.StateRange)...)
	}
	whole := rangesOf(switches, func(sw ident.Switch) merkle.Range {
		prefix := fact.SwitchPrefix(sw)
		return merkle.Prefix(prefix[:])
	})
	return slices.Concat([]merkle.Range{{To: first[:]}}, whole, []merkle.Range{{From: end[:], To: []byte{0xff}}})
}
