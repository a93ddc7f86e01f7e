package bridge

import (
	"cmp"
	"context"
	"maps"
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
	// resumes says that some flow has the datapath start another pass.
	resumes bool
}

// filterWatch follows the flows of a filter's bridge. It writes only [pipeline.FilterFlows] and [pipeline.Needs.Flows].
type filterWatch struct {
	conn       *openflow.Conn
	monitor    *openflow.Monitor
	complaints rate.Sometimes

	mu sync.Mutex
	// These have the keys of the flows that do so.
	tracksOutside, translates, resumes map[string]bool
	// own has the keys of Cairn's, and derived those of them that follow from the operator's.
	own, derived map[string]bool
	// changes counts those of all flows, and renewals those that start the timeout of one of the operator's.
	changes, renewals uint64

	// served is the state for which those were last written, or refused.
	served struct {
		needs             pipeline.Needs
		changes, renewals uint64
		refused           map[pipeline.Bundle]bool
	}
}

func watchFilter(ctx context.Context, daemon vswitchd.Daemon, bridge string, changed func()) (w *filterWatch, err error) {
	w = &filterWatch{tracksOutside: map[string]bool{}, translates: map[string]bool{}, resumes: map[string]bool{}, own: map[string]bool{}, derived: map[string]bool{}}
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
	if w.changes++; !c.Remove && c.HardTimeout != 0 && !pipeline.IsDerivedFlow(c.Flow) {
		w.renewals++
	}
	note := func(keys map[string]bool, holds bool) {
		if delete(keys, key); !c.Remove && holds {
			keys[key] = true
		}
	}
	note(w.tracksOutside, c.Does(func(a openflow.Action) bool { return a.TracksOutside(pipeline.ZoneBits) }))
	note(w.translates, c.Does(openflow.Action.Translates))
	note(w.resumes, c.Does(func(a openflow.Action) bool { _, resumes := a.ResumesAt(); return resumes }))
	note(w.own, pipeline.IsFilterFlow(c.Flow))
	note(w.derived, pipeline.IsDerivedFlow(c.Flow))
}

// look also returns those of Cairn's flows that the bridge lacks. One with none of the operator's passes nothing, and needs none.
func (w *filterWatch) look() (s filterState, lacking []openflow.Change) {
	w.mu.Lock()
	defer w.mu.Unlock()
	s = filterState{len(w.tracksOutside) == 0, w.monitor.Len() > len(w.own), len(w.translates) > 0, len(w.resumes) > 0}
	if !s.hasFlows || len(w.own)-len(w.derived) == len(pipeline.FilterFlows) {
		return s, nil
	}
	for _, f := range pipeline.FilterFlows {
		if !w.own[f.Key()] {
			lacking = append(lacking, openflow.Change{Flow: f})
		}
	}
	return s, lacking
}

// tally returns how many changes and renewals there have been, and how many flows are derived.
func (w *filterWatch) tally() (changes, renewals uint64, derived int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.changes, w.renewals, len(w.derived)
}

// serve gives the bridge just the flows that follow from the operator's. A line whose flows it refuses gets none, and so passes nothing.
func (w *filterWatch) serve(needs pipeline.Needs) (refusal error) {
	changes, renewals, derived := w.tally()
	if derived == 0 && needs.Equal(pipeline.Needs{}) || changes == w.served.changes && needs.Equal(w.served.needs) && len(w.served.refused) == 0 {
		w.served.refused = nil
		return nil
	}
	flows := w.monitor.Flows()
	// Half of a bundle of the operator's must not be taken for a filter. The rest of it will call for another pass.
	if err := w.monitor.Sync(); err != nil {
		return nil //nolint:nilerr // The monitor has ended, and the filter counts as lost.
	} else if now, _, _ := w.tally(); now != changes {
		return nil
	}
	held := map[string]openflow.Flow{}
	operators := slices.DeleteFunc(flows, func(f openflow.Flow) bool {
		if pipeline.IsDerivedFlow(f) {
			if f.HardTimeout != 0 && renewals != w.served.renewals {
				f.Actions = nil // So it differs, and its timeout starts anew.
			}
			held[f.Key()] = f
		}
		return pipeline.IsFilterFlow(f)
	})
	w.served.needs, w.served.changes, w.served.renewals, w.served.refused = needs, changes, renewals, map[pipeline.Bundle]bool{}
	due := differences(held, needs.Flows(operators))
	if len(due) == 0 {
		return nil
	}
	if refusal = w.conn.Apply(due); refusal != nil {
		refusal = cmp.Or(w.applyApart(due, held), refusal)
	}
	return cmp.Or(refusal, w.monitor.Sync())
}

// applyApart follows a refusal. It writes each bundle by itself, and removes what is held of those that are refused again.
func (w *filterWatch) applyApart(due []openflow.Change, held map[string]openflow.Flow) error {
	bundles := map[pipeline.Bundle][]openflow.Change{}
	for _, c := range due {
		b := pipeline.BundleOf(c.Flow)
		bundles[b] = append(bundles[b], c)
	}
	for _, b := range slices.Sorted(maps.Keys(bundles)) {
		if w.conn.Apply(bundles[b]) != nil {
			w.served.refused[b] = true
		}
	}
	maps.DeleteFunc(held, func(_ string, f openflow.Flow) bool { return !w.served.refused[pipeline.BundleOf(f)] })
	return w.conn.Apply(differences(held, nil))
}

// differences returns what makes some flows, which are by key, into others.
func differences(held map[string]openflow.Flow, wanted []openflow.Flow) (changes []openflow.Change) {
	due := map[string]openflow.Flow{}
	for _, f := range wanted {
		// Two of the operator's flows may have copies with one key. The one that is there stays.
		key := f.Key()
		if first, has := due[key]; !has || !first.Equal(held[key]) {
			due[key] = f
		}
	}
	for key, f := range held {
		if _, stays := due[key]; !stays {
			changes = append(changes, openflow.Change{Flow: f, Remove: true})
		}
	}
	for key, f := range due {
		if !f.Equal(held[key]) {
			changes = append(changes, openflow.Change{Flow: f})
		}
	}
	return changes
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

// serve follows state, and returns the ports of the lines whose flows the bridge refuses.
func (fs filters) serve(c *Config, bridge string, needs pipeline.Needs) (shut map[string]bool) {
	w := fs[bridge]
	if w == nil || c.ReportOnly {
		return nil
	}
	if err := w.serve(needs); err != nil {
		w.complaints.Do(func() {
			c.Log.Error("a filter refuses flows that Cairn derives from its rules, so some Ethernet lines are dropped; "+
				"it needs room for them, and rules that OpenFlow 1.4 allows", "bridge", bridge, "error", err)
		})
	}
	shut = map[string]bool{}
	for _, l := range needs.Screened {
		if w.served.refused[l.Bundle()] {
			shut[l.Port] = true
		}
	}
	return shut
}
