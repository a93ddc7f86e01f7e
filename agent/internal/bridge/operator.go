package bridge

import (
	"context"
	"iter"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/cairn-sdn/cairn/agent/internal/describe"
	"github.com/cairn-sdn/cairn/agent/internal/layout"
	"github.com/cairn-sdn/cairn/agent/internal/vswitchd"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// operator reports the flows of the operator's bridge. While that is away, the last that were known stand.
type operator struct {
	// tried opens once they have been listed, or could not be.
	tried latch
	// cache is that of the last session. All the bridges of a datapath share one.
	cache atomic.Pointer[vswitchd.Cache]
	// changed hears of each change of the operator's bridge, if it is set.
	changed func(openflow.Change)

	mu     sync.Mutex
	sink   sink
	bridge string
	// names is replaced, never changed.
	names map[openflow.PortNumber]string
	// monitor is the last that has listed the flows, and following says that it still tells of changes.
	monitor   *openflow.Monitor
	following bool
}

func newOperator() *operator { return &operator{tried: newLatch()} }

func (o *operator) tell(a sink) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.sink = a
}

func (o *operator) setLayout(l *layout.Layout) {
	o.mu.Lock()
	defer o.mu.Unlock()
	// The flows that name a number may now mean another port, or none.
	if !maps.Equal(o.names, l.OperatorsPorts) && o.sink != nil {
		o.sink.Reconcile(0)
	}
	o.bridge, o.names = l.Operator, l.OperatorsPorts
}

// describer needs the lock, and what it returns does not.
func (o *operator) describer() describe.Names {
	names := o.names
	return func(n openflow.PortNumber) (string, bool) { return names[n], evidence.CheckPort(names[n]) == nil }
}

// watch follows the bridge until ctx or the connection ends.
func (o *operator) watch(ctx context.Context, daemon vswitchd.Daemon) error {
	o.mu.Lock()
	bridge := o.bridge
	o.following = false
	o.mu.Unlock()
	monitor, err := daemon.Monitor(ctx, bridge, o.flowChanged)
	if err != nil {
		o.tried.open()
		return err
	}
	o.mu.Lock()
	if o.monitor, o.following = monitor, true; o.sink != nil {
		o.sink.Reconcile(0)
	}
	o.mu.Unlock()
	o.tried.open()
	select {
	case <-ctx.Done():
	case <-monitor.Done():
	}
	return monitor.Close()
}

// count returns how many flows it follows.
func (o *operator) count() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.monitor == nil {
		return 0
	}
	return o.monitor.Len()
}

func (o *operator) flowChanged(c openflow.Change) {
	if o.changed != nil {
		o.changed(c)
	}
	if cache := o.cache.Load(); cache != nil {
		cache.Age()
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	// Whatever is described is well formed.
	switch {
	case o.sink == nil || !o.following:
	case c.Remove:
		_ = o.sink.DeleteFlow(o.describer().Flow(c.Flow), 0)
	default:
		_ = o.sink.SetFlow(o.describer().Flow(c.Flow), 0)
	}
}

func (o *operator) flows() iter.Seq[*pb.Flow] {
	o.mu.Lock()
	defer o.mu.Unlock()
	monitor, names := o.monitor, o.describer()
	return func(yield func(*pb.Flow) bool) {
		if monitor == nil {
			return
		}
		_ = monitor.Check() // If the bridge is away, it is listed again when it comes back.
		for _, f := range monitor.Flows() {
			if !yield(names.Flow(f)) {
				return
			}
		}
	}
}
