package delivery

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
)

// Written is an application's put, at the time that it was due. An IP service with no prefix stands for its removal.
type Written struct {
	At time.Duration
	netfile.Service
}

// catchUp plays the writes that were due by a time.
func (r *replay) catchUp(until time.Duration) {
	for ; len(r.writes) > 0 && r.writes[0].At <= until; r.writes = r.writes[1:] {
		w := r.writes[0]
		r.now = w.At
		for _, old := range r.named[w.Name].directions() {
			r.abandon(old)
			old.removed, old.send = true, func() {}
		}
		delete(r.named, w.Name)
		if w.Prefix.IsValid() || w.Line {
			for _, s := range r.add(w.Service, false).directions() {
				if s.outage = (&outage{since: r.now, counted: r.now, routed: r.hasRoute(s), unlaid: true}); s.works {
					r.abandon(s)
				}
			}
		}
	}
}

// abandon counts the wait so far of a service that is out, and will not be followed further.
func (r *replay) abandon(s *service) {
	switch o := s.outage; {
	case o == nil:
	case o.unlaid:
		o.count(r.now, false)
		r.Laid = append(r.Laid, o.waited)
	default:
		if o.count(r.now, false); o.waited > 0 {
			r.Waits, r.endings = append(r.Waits, o.waited), append(r.endings, ending{"a write, or the end of the drill", -1, r.now.Truncate(time.Second)})
		}
	}
	s.outage = nil
}
