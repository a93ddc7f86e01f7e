package bridge

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cairn-sdn/cairn/agent/internal/layout"
	"github.com/cairn-sdn/cairn/agent/internal/reconcile"
	"github.com/cairn-sdn/cairn/agent/internal/vswitchd"
	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/process/wake"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/internal/switches/pipeline"
)

const (
	// recheck is the time between offers of the flows that were refused, and between looks at what no event tells of.
	recheck = time.Second
	// yield is the pause after another program's flows were undone, so that two that fight do not keep the bridge busy.
	yield = 20 * time.Millisecond
)

// session is one spell of contact with ovs-vswitchd.
type session struct {
	// conn watches the ports and carries frames, which must not wait behind flows. Bundles go by control.
	conn, control *openflow.Conn
	monitor       *openflow.Monitor
	reconciler    *reconcile.Reconciler
	cache         *vswitchd.Cache
	filters       filters
	// filtered is their state at the last pass.
	filtered [2]filterState
}

// runSession serves the bridge until ctx or a connection ends.
func (w *worker) runSession(ctx context.Context) error {
	s := &session{filters: filters{}}
	defer w.ports.lose()
	defer w.darken(ctx)
	defer s.close()
	if err := w.connect(ctx, s); err != nil {
		return err
	}
	group, running := errgroup.WithContext(ctx)
	group.Go(func() error { return s.cache.Run(running) })
	group.Go(func() error { return w.ports.carry(running, s.conn) })
	group.Go(func() error { w.probes.carry(running, s.conn); return nil })
	group.Go(func() error { return s.awaitEnd(running) })
	group.Go(func() error { return w.work(running, s) })
	group.Go(func() error { w.ports.standInForBFD(running); return nil })
	group.Go(func() error { w.persist(running, "the holds", w.keepHolds); return nil })
	group.Go(func() error { w.keepShield(running); return nil })
	group.Go(func() error {
		w.persist(running, "the database", func(ctx context.Context) error { return w.file.keepSerial(ctx, w.Switch) })
		return nil
	})
	if err := group.Wait(); err != nil || ctx.Err() == nil {
		return err
	}
	// The bridge is left as the agent last wanted it, and with its last frames sent.
	ctx = context.WithoutCancel(ctx)
	_, err := w.pass(ctx, s, false)
	if err == nil {
		_, err = s.cache.Flush(ctx, false)
	}
	return cmp.Or(err, w.ports.sendLast(s.conn))
}

// darken says that no customer's port passes packets while the bridge is away. Nothing else would show that of a service that crosses no link.
// The next session's first report takes it back.
func (w *worker) darken(ctx context.Context) {
	dark := newUpdate()
	for n := range w.program.needs {
		for _, port := range [...]string{n.port, ""} { // The second tells it from a customer's fault.
			if key := (segment.Condition{Kind: segment.PortDark, Port: port}).Entry().Key; ctx.Err() == nil && n.kind == needsPort && !w.report.has(key) {
				dark.Set[key] = ""
			}
		}
	}
	w.report.publish(dark)
}

func (w *worker) connect(ctx context.Context, s *session) (err error) {
	daemon, found := w.Switch.Daemon, w.ports.look().Layout
	var reconciler atomic.Pointer[reconcile.Reconciler]
	saw := func(e openflow.Event) {
		if last, is := e.(openflow.LastCount); is {
			w.program.counters.NoteLast(last)
		} else if r := reconciler.Load(); r != nil {
			r.Saw(e)
			wake.Signal(w.due)
		}
	}
	if s.control, err = daemon.Connect(ctx, layout.Bridge, saw, (*openflow.Conn).WatchRequests); err != nil {
		return err
	}
	release, err := s.control.Software()
	if err == nil && found.Userspace {
		err = daemon.StopReassembly(ctx)
	}
	if err != nil {
		return err
	}
	s.cache = daemon.NewCache(release, found.Userspace)
	w.operator.cache.Store(s.cache)
	s.conn, err = daemon.Connect(ctx, layout.Bridge, func(e openflow.Event) { w.handle(s.cache, e) }, func(c *openflow.Conn) error {
		return cmp.Or(c.Watch(pipeline.Listener), c.ShowFragmentsPorts())
	})
	if err != nil {
		return err
	}
	if s.monitor, err = daemon.Monitor(ctx, layout.Bridge, func(c openflow.Change) { saw(c) }); err != nil {
		return err
	}
	s.reconciler = reconcile.New(s.control, w.program.wanted)
	reconciler.Store(s.reconciler)
	s.reconciler.Reload(s.monitor.Flows)
	if w.program.counters != nil {
		s.control.AskForLastCounts()
		w.program.counters.Resume(s.monitor.Flows())
	}
	w.ports.restore(s.monitor.Flows())
	w.hostOpen.Store(w.Switch.Shield(ctx) != nil) // So the first report is true. keepShield says why.
	_, err = w.pass(ctx, s, true)
	return err
}

func (w *worker) handle(cache *vswitchd.Cache, event openflow.Event) {
	if w.ports.saw(event) {
		cache.Hasten()
	}
}

func (w *worker) work(ctx context.Context, s *session) error {
	ticks := time.NewTicker(recheck)
	defer ticks.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-w.due:
		case <-ticks.C:
			if err := s.recheck(); err != nil {
				return err
			}
		}
		contested, err := w.pass(context.WithoutCancel(ctx), s, false)
		if err != nil {
			return err
		} else if contested {
			elapsed.Pause(ctx, yield)
		}
	}
}

// recheck also sets the bridges' way with fragments again, which any program may change unseen.
func (s *session) recheck() error {
	// A monitor that has fallen behind tells nothing of a flow that was written and deleted meanwhile.
	if s.monitor.Len() != s.reconciler.Len() {
		s.reconciler.Reload(s.monitor.Flows)
	}
	s.reconciler.Retry()
	for _, w := range s.filters {
		_ = w.conn.ShowFragmentsPorts() // Its monitor tells if the bridge has gone.
	}
	return s.conn.ShowFragmentsPorts()
}

// awaitEnd returns when ctx does, or a connection for flows.
func (s *session) awaitEnd(ctx context.Context) error {
	select {
	case <-s.control.Done():
		return s.control.Close()
	case <-s.monitor.Done():
		return s.monitor.Close()
	case <-ctx.Done():
		return nil
	}
}

// close ends whatever connect has begun. Each part says only why it ended.
func (s *session) close() {
	for _, c := range []*openflow.Conn{s.conn, s.control} {
		if c != nil {
			_ = c.Close()
		}
	}
	if s.monitor != nil {
		_ = s.monitor.Close()
	}
	for _, w := range s.filters {
		w.close()
	}
}
