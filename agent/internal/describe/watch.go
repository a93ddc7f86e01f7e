package describe

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"path/filepath"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/agent/internal/ovsdb"
	"github.com/cairn-sdn/cairn/agent/internal/vswitchd"
	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/process/wake"
	"github.com/cairn-sdn/cairn/internal/state/foreign"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/internal/switches/pipeline"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// recheck is the time between looks at the tables' settings, of which no event tells, and between attempts to reach the database.
	recheck = time.Second
	// noFrames is a listener to which no flow sends.
	noFrames = 0xca13
)

// Sink is the part of an agent that hears of flows.
type Sink interface {
	SetFlow(*pb.Flow, agent.Tag) error
	DeleteFlow(*pb.Flow, agent.Tag) error
	Reconcile(agent.Tag)
}

// Watch reports the flows and the facts of a bridge that the operator writes. While that is away the last flows that were
// known stand, and a fact says that it cannot be read.
type Watch struct {
	Bridge foreign.Bridge
	// Changed is called with each change of a flow, and Tried each time that the bridge has been listed, or could not be.
	Changed func(openflow.Change)
	Tried   func()

	mu   sync.Mutex
	sink Sink
	// names and told are replaced, never changed.
	names Names
	told  foreign.Facts
	// monitor is the last that has listed the flows, and following says that it still tells of changes.
	monitor          *openflow.Monitor
	following        bool
	settings, misses []foreign.Fact
	hindrances       map[openflow.PortNumber]foreign.Trait
}

// Tell has every change reported from now on.
func (w *Watch) Tell(sink Sink) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.sink = sink
}

// SetNames gives those of the bridge's ports. The caller must not change them.
func (w *Watch) SetNames(names Names) {
	w.update(func() {
		// The flows that name a number may now mean another port, or none.
		if !maps.Equal(w.names, names) && w.sink != nil {
			w.sink.Reconcile(0)
		}
		w.names = names
	})
}

// Run follows the bridge, under its name, until ctx or a connection ends.
func (w *Watch) Run(ctx context.Context, daemon vswitchd.Daemon, db ovsdb.Database, name string) error {
	defer w.Tried()
	defer w.update(func() { w.following, w.hindrances = false, nil })
	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	ports, err := daemon.Connect(ctx, name, w.portChanged, func(c *openflow.Conn) error {
		if w.Bridge != foreign.Operators { // A filter's one port is the driver's matter.
			return nil
		}
		return c.Watch(noFrames)
	})
	if err != nil {
		return err
	}
	defer ports.Close()
	monitor, err := daemon.Monitor(ctx, name, w.flowChanged)
	if err != nil {
		return err
	}
	defer monitor.Close()

	due := make(chan struct{}, 1)
	tasks.Go(func() {
		for ok := true; ok; ok = elapsed.Pause(ctx, recheck) {
			_ = db.Watch(ctx, settingsColumns, func() { wake.Signal(due) }) // The next reading fails too, and is reported.
			wake.Signal(due)
		}
	})
	read := func(into *[]foreign.Fact, what string, facts []foreign.Fact, err error) {
		if err != nil {
			facts = []foreign.Fact{{Trait: foreign.Unread, Text: what}}
		}
		w.update(func() { *into = facts })
	}
	lookAtSettings := func() {
		facts, err := readSettings(ctx, db, name)
		read(&w.settings, "the database", facts, err)
	}
	lookAtMisses := func() {
		facts, err := readMisses(ctx, filepath.Join(string(daemon), name+".mgmt"))
		read(&w.misses, "the tables' settings", facts, err)
	}
	lookAtSettings()
	lookAtMisses()
	w.update(func() {
		if w.monitor, w.following = monitor, true; w.sink != nil {
			w.sink.Reconcile(0)
		}
	})
	w.Tried()
	for ticks := time.Tick(recheck); ; {
		select {
		case <-due:
			lookAtSettings()
		case <-ticks:
			lookAtMisses()
		case <-ports.Done():
			return ports.Close()
		case <-monitor.Done():
			return monitor.Close()
		case <-ctx.Done():
			return nil
		}
	}
}

func (w *Watch) portChanged(event openflow.Event) {
	p, is := event.(openflow.PortChange)
	if !is {
		return
	}
	w.update(func() {
		if w.hindrances == nil {
			w.hindrances = map[openflow.PortNumber]foreign.Trait{}
		}
		if delete(w.hindrances, p.Number); !p.Remove && hindrance(p.Port) != 0 {
			w.hindrances[p.Number] = hindrance(p.Port)
		}
	})
}

// update makes a change under the lock, and reports the facts that differ for it.
func (w *Watch) update(change func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change()
	was := w.told
	if w.told = w.facts(); w.sink == nil {
		return
	}
	// Whatever is described is well formed.
	for flow := range w.told.Less(was) {
		_ = w.sink.SetFlow(flow, 0)
	}
	for flow := range was.Less(w.told) {
		_ = w.sink.DeleteFlow(flow, 0)
	}
}

func (w *Watch) facts() foreign.Facts {
	all := foreign.Facts{}
	note := func(facts ...foreign.Fact) {
		for _, f := range facts {
			if f.Bridge = w.Bridge; f.Port == "" || w.Bridge == foreign.Operators {
				all[f] = true
			}
		}
	}
	if w.Bridge == foreign.Operators {
		note(foreign.Fact{Trait: foreign.IsBridge})
	}
	if !w.following {
		note(foreign.Fact{Trait: foreign.Unread, Text: cmp.Or(w.Bridge.String(), "the operator's bridge")})
		return all
	}
	note(w.settings...)
	note(w.misses...)
	for n, trait := range w.hindrances {
		if name, ok := w.names.of(n); ok {
			note(foreign.Fact{Trait: trait, Port: name})
		}
	}
	return all
}

func (w *Watch) flowChanged(c openflow.Change) {
	w.Changed(c)
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case w.sink == nil || !w.following:
	case c.Remove || w.omits(c.Flow): // It may have taken the place of one of the operator's.
		_ = w.sink.DeleteFlow(w.names.Flow(w.Bridge, c.Flow), 0)
	default:
		_ = w.sink.SetFlow(w.names.Flow(w.Bridge, c.Flow), 0)
	}
}

// omits reports whether a flow is one of Cairn's in a filter, which changes no verdict.
func (w *Watch) omits(f openflow.Flow) bool {
	return w.Bridge != foreign.Operators && pipeline.IsFilterFlow(f)
}

// Len counts the bridge's flows.
func (w *Watch) Len() int {
	w.mu.Lock()
	monitor := w.monitor
	w.mu.Unlock()
	if monitor == nil {
		return 0
	}
	return monitor.Len()
}

// Listed returns the bridge's flows and the names of its ports, unless it is away.
func (w *Watch) Listed() (_ []openflow.Flow, _ Names, ok bool) {
	w.mu.Lock()
	monitor, names, following := w.monitor, w.names, w.following
	w.mu.Unlock()
	if !following {
		return nil, nil, false
	}
	return monitor.Flows(), names, true
}

// Flows yields the facts, and then the flows.
func (w *Watch) Flows() iter.Seq[*pb.Flow] {
	w.mu.Lock()
	defer w.mu.Unlock()
	monitor, names, told := w.monitor, w.names, w.told
	return func(yield func(*pb.Flow) bool) {
		for flow := range told.Less(nil) {
			if !yield(flow) {
				return
			}
		}
		if monitor == nil {
			return
		}
		_ = monitor.Check() // If the bridge is away, it is listed again when it comes back.
		for _, f := range monitor.Flows() {
			if !w.omits(f) && !yield(names.Flow(w.Bridge, f)) {
				return
			}
		}
	}
}
