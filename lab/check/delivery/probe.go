package delivery

import (
	"slices"
	"time"
)

// probe is a packet that is sent again whenever something that it met has changed.
type probe struct {
	send func()
	// trip numbers its journeys, and changed is when one last went otherwise than the one before.
	trip    uint32
	changed time.Duration
}

// watchers lists the probes that met an adjacency or an entry. Those of earlier trips are dropped as room is needed.
type watchers []watcher

type watcher struct {
	probe *probe
	trip  uint32
}

func (w watcher) stale() bool { return w.trip != w.probe.trip }

func (ws *watchers) add(p *probe) {
	if len(*ws) == cap(*ws) {
		*ws = slices.DeleteFunc(*ws, watcher.stale)
		*ws = slices.Grow(*ws, len(*ws))
	}
	*ws = append(*ws, watcher{p, p.trip})
}

// touch has the next review send the probes again, each once.
func (r *replay) touch(ws *watchers) {
	for _, w := range *ws {
		if !w.stale() {
			w.probe.trip++
			r.touched = append(r.touched, w.probe)
		}
	}
	*ws = (*ws)[:0]
}
