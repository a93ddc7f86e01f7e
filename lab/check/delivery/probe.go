package delivery

import (
	"slices"
	"time"
)

// probe is a packet that is sent again whenever something that it met has changed.
type probe struct {
	send func()
	// number is its place in the replay's probes and trips.
	number uint32
	// changed is when a journey last went otherwise than the one before.
	changed time.Duration
}

// launch numbers a probe, and sends it for the first time.
func (r *replay) launch(p *probe, send func()) {
	p.send, p.number = send, uint32(len(r.probes))
	r.probes, r.trips = append(r.probes, p), append(r.trips, 0)
	send()
}

// watchers lists the probes that met an adjacency or an entry. Those of earlier trips are dropped as room is needed.
type watchers []watcher

// watcher is the number of a probe, and of one of its journeys.
type watcher struct{ probe, trip uint32 }

func (r *replay) stale(w watcher) bool { return w.trip != r.trips[w.probe] }

func (r *replay) watch(ws *watchers, p *probe) {
	if len(*ws) == cap(*ws) {
		*ws = slices.DeleteFunc(*ws, r.stale)
		*ws = slices.Grow(*ws, len(*ws))
	}
	*ws = append(*ws, watcher{p.number, r.trips[p.number]})
}

// touch has the next review send the probes again, each once.
func (r *replay) touch(ws *watchers) {
	for _, w := range *ws {
		if !r.stale(w) {
			r.trips[w.probe]++
			r.touched = append(r.touched, r.probes[w.probe])
		}
	}
	*ws = (*ws)[:0]
}
