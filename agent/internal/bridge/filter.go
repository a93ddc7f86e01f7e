package bridge

import (
	"cmp"
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/cairn-sdn/cairn/agent/internal/vswitchd"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/internal/switches/pipeline"
)

// filterState is what the pipeline must know of a filter's bridge.
type filterState struct {
	// usable says that the bridge is there, and that its flows keep no state outside the tenant's zone.
	usable, hasFlows, translates bool
}

// filterWatch follows the flows of a filter's bridge. It writes only [pipeline.FilterFlows].
type filterWatch struct {
	conn       *openflow.Conn
	monitor    *openflow.Monitor
	complaints rate.Sometimes

	mu sync.Mutex
	// These have the keys of the flows that do so.
	tracksOutside, translates map[string]bool
	// own has the keys of Cairn's.
	own map[string]bool
}

func watchFilter(ctx context.Context, daemon vswitchd.Daemon, bridge string, changed func()) (w *filterWatch, err error) {
	w = &filterWatch{tracksOutside: map[string]bool{}, translates: map[string]bool{}, own: map[string]bool{}}
	w.complaints.Interval = time.Minute
	if w.conn, err = daemon.Connect(ctx, bridge, func(openflow.Event) {}, (*openflow.Conn).ShowFragmentsPorts); err != nil {
		return nil, err
	}
	w.monitor, err = daemon.Monitor(ctx, bridge, func(c openflow.Change) {
		w.flowChanged(c)
		changed()
	})
	if err != nil {
		_ = w.conn.Close()
		return nil, err
	}
	go func() {
		<-w.monitor.Done()
		changed()
	}()
	return w, nil
}

func (w *filterWatch) flowChanged(c openflow.Change) {
	w.mu.Lock()
	defer w.mu.Unlock()
	key := c.Key()
	note := func(keys map[string]bool, does func(openflow.Action) bool) {
		if delete(keys, key); !c.Remove && c.Does(does) {
			keys[key] = true
		}
	}
	note(w.tracksOutside, func(a openflow.Action) bool { return a.TracksOutside(pipeline.ZoneBits) })
	note(w.translates, openflow.Action.Translates)
	if delete(w.own, key); !c.Remove && pipeline.IsFilterFlow(c.Flow) {
		w.own[key] = true
	}
}

// look also returns those of Cairn's flows that the bridge lacks. One with none of the operator's passes nothing, and needs none.
func (w *filterWatch) look() (s filterState, lacking []openflow.Change) {
	w.mu.Lock()
	defer w.mu.Unlock()
	s = filterState{len(w.tracksOutside) == 0, w.monitor.Len() > len(w.own), len(w.translates) > 0}
	if !s.hasFlows || len(w.own) == len(pipeline.FilterFlows) {
		return s, nil
	}
	for _, f := range pipeline.FilterFlows {
		if !w.own[f.Key()] {
			lacking = append(lacking, openflow.Change{Flow: f})
		}
	}
	return s, lacking
}

func (w *filterWatch) close() {
	_, _ = w.conn.Close(), w.monitor.Close() // They say only why they ended.
}

// filters has a watch for each filter's bridge that is there, by its name. One that goes must not take the switch's links with it.
type filters map[string]*filterWatch

// state looks for a bridge that is away, at each call.
func (fs filters) state(ctx context.Context, c *Config, bridge string, changed func()) filterState {
	w := fs[bridge]
	if w != nil {
		select {
		case <-w.monitor.Done():
			w.close()
			delete(fs, bridge)
		default:
		}
	}
	if fs[bridge] == nil {
		var err error
		if w, err = watchFilter(ctx, c.Switch.Daemon, bridge, changed); err != nil {
			return filterState{}
		}
		fs[bridge] = w
	}
	s, lacking := w.look()
	if lacking != nil && !c.ReportOnly {
		// The program that has deleted them may have reset the bridge too. What is refused is offered at the next call.
		if err := cmp.Or(w.conn.ShowFragmentsPorts(), w.conn.Apply(lacking)); err != nil {
			w.complaints.Do(func() {
				c.Log.Error("a filter refuses Cairn's flows, so fragments are dropped", "bridge", bridge, "error", err)
			})
		}
	}
	return s
}
