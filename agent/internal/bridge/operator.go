package bridge

import (
	"cmp"
	"context"
	"iter"
	"sync"
	"sync/atomic"

	"github.com/cairn-sdn/cairn/agent/internal/describe"
	"github.com/cairn-sdn/cairn/agent/internal/layout"
	"github.com/cairn-sdn/cairn/agent/internal/vswitchd"
	"github.com/cairn-sdn/cairn/internal/process/wake"
	"github.com/cairn-sdn/cairn/internal/state/foreign"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// operator reports the bridges that the operator writes: its own, which comes first, and the filters'.
type operator struct {
	watches []*describe.Watch
	// tried opens once each has been listed, or could not be.
	tried latch
	// cache is that of the last session. All the bridges of a datapath share one.
	cache atomic.Pointer[vswitchd.Cache]
	// changed hears of each change of their flows, if it is set.
	changed func(openflow.Change)
	// altered is signalled after each change of their flows or ports, and each listing.
	altered chan struct{}
	// holdSeen says that one of those flows was a hold.
	holdSeen atomic.Bool
	// bridge is the name of its own.
	bridge atomic.Pointer[string]
}

func newOperator(filters ...foreign.Bridge) *operator {
	o, untried := &operator{tried: newLatch(), altered: make(chan struct{}, 1)}, new(atomic.Int32)
	for _, b := range append([]foreign.Bridge{foreign.Operators}, filters...) {
		untried.Add(1)
		tried := sync.OnceFunc(func() {
			if untried.Add(-1) == 0 {
				o.tried.open()
			}
		})
		w := &describe.Watch{Bridge: b, Changed: o.flowChanged, Tried: func() {
			tried()
			wake.Signal(o.altered)
		}}
		w.SetNames(describe.Names{layout.FilterPort: b.Port()})
		o.watches = append(o.watches, w)
	}
	return o
}

func (o *operator) tell(a sink) {
	for _, w := range o.watches {
		w.Tell(a)
	}
}

func (o *operator) setLayout(l *layout.Layout) {
	o.bridge.Store(new(l.Operator))
	o.watches[0].SetNames(l.OperatorsPorts)
	wake.Signal(o.altered)
}

// run follows the bridges until ctx ends. It needs a layout.
func (o *operator) run(ctx context.Context, c *Config) {
	var tasks sync.WaitGroup
	for _, w := range o.watches {
		tasks.Go(func() {
			c.persist(ctx, cmp.Or(w.Bridge.String(), "the operator's bridge"), func(ctx context.Context) error {
				return w.Run(ctx, c.Switch.Daemon, c.Switch.Database, cmp.Or(w.Bridge.String(), *o.bridge.Load()))
			})
		})
	}
	tasks.Wait()
}

// count returns how many flows it follows.
func (o *operator) count() (n int) {
	for _, w := range o.watches {
		n += w.Len()
	}
	return n
}

func (o *operator) flowChanged(c openflow.Change) {
	if c.Cookie == holdCookie {
		o.holdSeen.Store(true)
	}
	if wake.Signal(o.altered); o.changed != nil {
		o.changed(c)
	}
	if cache := o.cache.Load(); cache != nil {
		cache.Age()
	}
}

func (o *operator) flows() iter.Seq[*pb.Flow] {
	var all []iter.Seq[*pb.Flow]
	for _, w := range o.watches {
		all = append(all, w.Flows())
	}
	return func(yield func(*pb.Flow) bool) {
		for _, flows := range all {
			for f := range flows {
				if !yield(f) {
					return
				}
			}
		}
	}
}
