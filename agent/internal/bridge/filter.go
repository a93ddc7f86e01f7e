package bridge

import (
	"cmp"
	"context"
	"errors"
	"slices"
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

// filterWatch follows the flows of a filter's bridge. It writes only [pipeline.FilterFlows] and [pipeline.LineFlows].
type filterWatch struct {
	conn       *openflow.Conn
	monitor    *openflow.Monitor
	complaints rate.Sometimes

	mu sync.Mutex
	// These have the keys of the flows that do so.
	tracksOutside, translates map[string]bool
	// own has the keys of Cairn's, and forLines those of them that lines need.
	own, forLines map[string]bool
	// changes counts those of all flows.
	changes uint64

	// served is the state for which the lines last got their flows, or were refused them.
	served struct {
		lines   pipeline.Lines
		changes uint64
		refused bool
	}
}

func watchFilter(ctx context.Context, daemon vswitchd.Daemon, bridge string, changed func()) (w *filterWatch, err error) {
	w = &filterWatch{tracksOutside: map[string]bool{}, translates: map[string]bool{}, own: map[string]bool{}, forLines: map[string]bool{}}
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
	w.changes++
	note := func(keys map[string]bool, holds bool) {
		if delete(keys, key); !c.Remove && holds {
			keys[key] = true
		}
	}
	note(w.tracksOutside, c.Does(func(a openflow.Action) bool { return a.TracksOutside(pipeline.ZoneBits) }))
	note(w.translates, c.Does(openflow.Action.Translates))
	note(w.own, pipeline.IsFilterFlow(c.Flow))
	note(w.forLines, pipeline.IsLineFlow(c.Flow))
}

// look also returns those of Cairn's flows that the bridge lacks. One with none of the operator's passes nothing, and needs none.
func (w *filterWatch) look() (s filterState, lacking []openflow.Change) {
	w.mu.Lock()
	defer w.mu.Unlock()
	s = filterState{len(w.tracksOutside) == 0, w.monitor.Len() > len(w.own), len(w.translates) > 0}
	if !s.hasFlows || len(w.own)-len(w.forLines) == len(pipeline.FilterFlows) {
		return s, nil
	}
	for _, f := range pipeline.FilterFlows {
		if !w.own[f.Key()] {
			lacking = append(lacking, openflow.Change{Flow: f})
		}
	}
	return s, lacking
}

// tally returns how many changes there have been, and how many flows are for lines.
func (w *filterWatch) tally() (changes uint64, forLines int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.changes, len(w.forLines)
}

// serve gives the bridge just the flows that some lines need. If it refuses those it gets none, so the lines pass nothing.
func (w *filterWatch) serve(lines pipeline.Lines) (refusal error) {
	changes, forLines := w.tally()
	if forLines == 0 && lines.Equal(pipeline.Lines{}) || changes == w.served.changes && lines.Equal(w.served.lines) && !w.served.refused {
		w.served.refused = false
		return nil
	}
	flows := w.monitor.Flows()
	// Half of a bundle of the operator's must not be taken for a filter. The rest of it will call for another pass.
	if err := w.monitor.Sync(); err != nil {
		return nil //nolint:nilerr // The monitor has ended, and the filter counts as lost.
	} else if now, _ := w.tally(); now != changes {
		return nil
	}
	held := map[string]openflow.Flow{}
	operators := slices.DeleteFunc(flows, func(f openflow.Flow) bool {
		if pipeline.IsLineFlow(f) {
			held[f.Key()] = f
		}
		return pipeline.IsFilterFlow(f)
	})
	if refusal = w.replace(held, pipeline.LineFlows(operators, lines)); refusal != nil {
		refusal = errors.Join(refusal, w.replace(held, nil))
	}
	w.served.lines, w.served.changes, w.served.refused = lines, changes, refusal != nil
	return refusal
}

// replace writes one bundle, and returns once the monitor has heard of it.
func (w *filterWatch) replace(held map[string]openflow.Flow, wanted []openflow.Flow) error {
	due := map[string]openflow.Flow{}
	for _, f := range wanted {
		// Two of the operator's flows may have copies with one key. The one that is there stays.
		key := f.Key()
		if first, has := due[key]; !has || !first.Equal(held[key]) {
			due[key] = f
		}
	}
	var changes []openflow.Change
	for key, f := range due {
		if !f.Equal(held[key]) {
			changes = append(changes, openflow.Change{Flow: f})
		}
	}
	for key, f := range held {
		if _, stays := due[key]; !stays {
			changes = append(changes, openflow.Change{Flow: f, Remove: true})
		}
	}
	if len(changes) == 0 {
		return nil
	}
	return cmp.Or(w.conn.Apply(changes), w.monitor.Sync())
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

// serve follows state, and reports false if the bridge refuses the flows that its lines need.
func (fs filters) serve(c *Config, bridge string, lines pipeline.Lines) bool {
	w := fs[bridge]
	if w == nil || c.ReportOnly {
		return true
	}
	if err := w.serve(lines); err != nil {
		w.complaints.Do(func() {
			c.Log.Error("a filter refuses Cairn's flows, so the frames of Ethernet lines are dropped", "bridge", bridge, "error", err)
		})
	}
	return !w.served.refused
}
