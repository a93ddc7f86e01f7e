package reconcile

import (
	"maps"
	"sync"

	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// Bridge is what a Reconciler writes to. An [openflow.Conn] is one.
type Bridge interface {
	Apply([]openflow.Change, ...openflow.Group) error
	Meters() ([]openflow.Meter, error)
	ChangeMeters(...openflow.MeterChange) error
}

// Reconciler serves one connection to a bridge. Saw may be called at any time, and the other methods on one goroutine.
type Reconciler struct {
	bridge Bridge
	wanted *Wanted
	// held has the bridge's flows by key, and refused the keys of those that it would not take.
	held    map[string]openflow.Flow
	refused map[string]bool
	// meters and groups are the bridge's, or nil while they are in doubt.
	meters map[openflow.MeterID]openflow.Meter
	groups []openflow.Group

	mu   sync.Mutex
	news []openflow.Event
}

// Result is what a pass did.
type Result struct {
	// Written counts the flows that it added, replaced or removed, and Lapsing those of them that have a timeout.
	Written, Lapsing int
	// Foreign has those that another program had added or altered since the last pass.
	Foreign []openflow.Flow
	// Refusal is the bridge's reason for the last thing that it would not take.
	Refusal error
}

// New returns a reconciler that takes the bridge for empty, until Reload.
func New(bridge Bridge, wanted *Wanted) *Reconciler {
	r := &Reconciler{bridge: bridge, wanted: wanted}
	r.Reload(func() []openflow.Flow { return nil })
	return r
}

// Saw takes a change of the bridge's flows, groups or meters, whoever made it. Those of a pass are best all told before the next.
func (r *Reconciler) Saw(e openflow.Event) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.news = append(r.news, e)
}

func (r *Reconciler) takeNews() []openflow.Event {
	r.mu.Lock()
	defer r.mu.Unlock()
	news := r.news
	r.news = nil
	return news
}

// Reload forgets all that it knows of the bridge, and lists its flows. The next pass looks at every one.
func (r *Reconciler) Reload(list func() []openflow.Flow) {
	r.takeNews()
	r.held, r.refused, r.meters, r.groups = map[string]openflow.Flow{}, map[string]bool{}, nil, nil
	for _, f := range list() {
		key := f.Key()
		r.held[key], r.wanted.changed[key] = f, true
	}
	for key := range r.wanted.flows {
		r.wanted.changed[key] = true
	}
}

// Len returns the number of flows that it takes the bridge to hold.
func (r *Reconciler) Len() int { return len(r.held) }

// Retry has the next pass offer again what the bridge has refused.
func (r *Reconciler) Retry() { maps.Copy(r.wanted.changed, r.refused) }

// Lacking returns the names of the parts of which the bridge has refused a flow. A part can do without one that lapses.
func (r *Reconciler) Lacking() map[string]bool {
	parts := map[string]bool{}
	for key := range r.refused {
		if f := r.wanted.flows[key]; f.HardTimeout == 0 {
			parts[f.part] = true
		}
	}
	return parts
}

// Pass writes the difference, as one bundle if the bridge takes it. It fails only with the connection.
func (r *Reconciler) Pass() (Result, error) {
	p := pass{Reconciler: r}
	p.readNews()
	p.run()
	return p.Result, p.failure
}
