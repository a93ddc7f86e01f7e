package controller

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/view"
)

// latency times reports from their arrival here until they are final here. It times one report of
// each switch at once, the oldest, which bounds its memory and hides no stall.
type latency struct {
	seconds prometheus.Observer
	// late counts those over the promise, which no fixed bucket can.
	late    prometheus.Counter
	waiting map[ident.Switch]timed
}

type timed struct {
	position evidence.Position
	since    time.Time
}

func (l *latency) start(now time.Time, e *evidence.Entry) {
	if r := e.Report; r != nil {
		if _, busy := l.waiting[r.Switch]; !busy {
			l.waiting[r.Switch] = timed{r.Position, now}
		}
	}
}

func (l *latency) cancel(r *evidence.Report) {
	if l.waiting[r.Switch].position == r.Position {
		delete(l.waiting, r.Switch)
	}
}

func (l *latency) stop(now time.Time, v *view.View, switches []ident.Switch) {
	promise, _ := v.Plan().Promise()
	for _, sw := range switches {
		if t, found := l.waiting[sw]; found && v.Position(sw).Compare(t.position) >= 0 {
			l.seconds.Observe(now.Sub(t.since).Seconds())
			if now.Sub(t.since) > promise {
				l.late.Inc()
			}
			delete(l.waiting, sw)
		}
	}
}
