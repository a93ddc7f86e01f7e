package vswitchd

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/wake"
)

func (d Daemon) empty(ctx context.Context, userspace bool) error {
	if userspace {
		return d.Sweep(ctx)
	}
	return d.run(ctx, command{"revalidator/purge"})
}

// Forget returns once the cache holds nothing from before. It first waits for a pass over the cache to end, which may take half a second.
func (d Daemon) Forget(ctx context.Context, userspace bool) error {
	if err := d.run(ctx, command{"revalidator/wait"}); err != nil {
		return err
	}
	return d.empty(ctx, userspace)
}

// Cache empties a datapath's cache after changes of flows, and so knows when packets follow them.
type Cache struct {
	daemon    Daemon
	userspace bool
	// twice says that the release needs a second sweep, after [SweepAgain].
	twice             bool
	due, urgent, aged chan struct{}
	took              atomic.Int64
	// emptied is when the last flush ended.
	emptied time.Time

	mu      sync.Mutex
	stale   bool
	waiting []func()
}

// NewCache returns one that does nothing until it is run.
func (d Daemon) NewCache(release string, userspace bool) *Cache {
	return &Cache{daemon: d, userspace: userspace, twice: userspace && MissesEntries(release), due: make(chan struct{}, 1), urgent: make(chan struct{}, 1), aged: make(chan struct{}, 1)}
}

// After has a function called once packets follow all the changes so far, and after those that were given before it. Changed says
// that there has been one since the last call.
func (c *Cache) After(changed bool, then func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stale, c.waiting = c.stale || changed, append(c.waiting, then)
	wake.Signal(c.due)
}

// Age says that flows have changed which nothing waits for. A release that can miss entries is then swept within [SweepAgain].
func (c *Cache) Age() {
	if c.twice {
		wake.Signal(c.aged)
	}
}

// Hasten deletes the cache's entries at once, for a failover. That holds packets up where the bridge's own pass over its cache
// would lose them. A purge would first wait for that pass, so it comes after that, and only then are the packets cached again.
func (c *Cache) Hasten() { wake.Signal(c.urgent) }

func (c *Cache) datapath() string {
	if c.userspace {
		return userspaceDatapath
	}
	return "system@ovs-system"
}

// Took returns how long the cache last took to empty.
func (c *Cache) Took() time.Duration { return time.Duration(c.took.Load()) }

// Run works until ctx ends, or the daemon fails it.
func (c *Cache) Run(ctx context.Context) error {
	var rest, again <-chan time.Time
	for {
		due, aged, forced := c.due, c.aged, true
		if again != nil {
			aged = nil
		}
		if rest != nil {
			due = nil
		}
		select {
		case <-ctx.Done():
			return nil
		case <-rest:
			rest = nil
			continue
		case <-again:
			again = nil
		case <-aged:
			again = time.After(SweepAgain)
			continue
		case <-c.urgent:
			if time.Since(c.emptied) < stillEmpty {
				continue
			}
			if err := c.daemon.run(context.WithoutCancel(ctx), command{"dpctl/del-flows", c.datapath()}); err != nil {
				return err
			}
			c.awaitPass(ctx, longestPass)
		case <-due:
			forced = false
		}
		changed, err := c.Flush(context.WithoutCancel(ctx), forced)
		if err != nil {
			return err
		}
		if changed {
			if rest = time.After(SweepGap); c.twice {
				again = time.After(SweepAgain)
			}
		}
	}
}

const (
	// For stillEmpty after it was emptied, the bridge goes over its cache as quickly as that could be deleted. An alarm of BFD
	// then is most likely for the stall that the emptying caused, and another would cause the next.
	stillEmpty = 25 * time.Millisecond
	// longestPass is as long as a purge is put off for a pass over the cache.
	longestPass = 200 * time.Millisecond
)

// awaitPass returns when the bridge next ends a pass over its cache, or after a time. It may have ended one just now.
func (c *Cache) awaitPass(ctx context.Context, limit time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	_ = c.daemon.run(ctx, command{"revalidator/wait"}) // The purge is right without it, and tells if the daemon has gone.
}

// Flush empties the cache if that is forced or the flows have changed, and calls the functions that wait. It is not for use beside Run.
func (c *Cache) Flush(ctx context.Context, forced bool) (changed bool, _ error) {
	c.mu.Lock()
	changed, waiting := c.stale, c.waiting
	c.stale, c.waiting = false, nil
	c.mu.Unlock()
	if changed || forced {
		began := time.Now()
		if err := c.daemon.empty(ctx, c.userspace); err != nil {
			return changed, fmt.Errorf("emptying the bridge's cache: %w", err)
		}
		c.emptied = time.Now()
		c.took.Store(int64(c.emptied.Sub(began)))
	}
	for _, then := range waiting {
		then()
	}
	return changed, nil
}
