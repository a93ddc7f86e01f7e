package delivery

import (
	"fmt"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
)

// overbookingLasts is the longest that a link may stay overbooked once no path on it changes: the controllers' 30 s, and time to act.
const overbookingLasts = 35 * time.Second

// lane is a link, from one of its ends.
type lane struct{ link, from int }

// booking is what the paths at the end have of a lane: all of them, and those that work.
type booking struct {
	held, used netfile.Rate
	changed    time.Duration
}

// judgeRoom sums the bandwidths along the services' own paths, and checks each one's policer.
func (r *replay) judgeRoom(calm time.Duration) {
	r.bookings = map[lane]booking{}
	for _, s := range r.services {
		if s.Bandwidth == 0 {
			continue
		}
		rate := s.Bandwidth
		if ingress := r.lookUp(&s.probe, s.from, s.claim).action; s.works && ingress.rate != rate {
			r.Violations = append(r.Violations, fmt.Sprintf("service %s has the bandwidth %v, and is policed at %q", s.Name, rate, ingress.rate))
		}
		for _, t := range s.path {
			for _, link := range t.members {
				if at, share := (lane{link, t.from}), rate/netfile.Rate(len(t.members)); r.network.Links[link].Capacity != 0 {
					b := r.bookings[at]
					if b.held += share; s.works && r.truth.Up(link) {
						b.used, b.changed = b.used+share, max(b.changed, s.changed)
					}
					r.bookings[at] = b
				}
			}
		}
	}
	var lasting []string
	for at, b := range r.bookings {
		if l := r.network.Links[at.link]; b.used > l.Capacity {
			if r.Overbooked++; max(b.changed, calm)+overbookingLasts < r.now {
				lasting = append(lasting, fmt.Sprintf("%s:%s, which carries %v of %v", l.A, l.APort, b.used, l.Capacity))
			}
		}
	}
	if len(lasting) > 0 {
		r.Violations = append(r.Violations, fmt.Sprintf("%d links stay overbooked, such as %s", len(lasting), slices.Min(lasting)))
	}
}

// hasRoom reports whether a link from a switch would take a service so many times, in place of what that has there.
func (r *replay) hasRoom(s *service, from, link int, times netfile.Rate) bool {
	capacity := r.network.Links[link].Capacity
	fits := func(from int) bool {
		held := r.bookings[lane{link, from}].held
		if slices.ContainsFunc(s.path, func(t turn) bool { return t.from == from && slices.Contains(t.members, link) }) {
			held -= min(held, s.Bandwidth)
		}
		return held+times*s.Bandwidth <= capacity
	}
	return capacity == 0 || s.Bandwidth == 0 || fits(from) && (!s.Line || fits(r.across(from, link)))
}

// fitsCheaper reports whether there is room on a route that costs less than a working service's path, given that there is such a route.
// Each of its legs may take the same link.
func (r *replay) fitsCheaper(s *service, cost uint64) bool {
	return s.Bandwidth == 0 || len(r.bookings) == 0 || r.allows(s, cost, netfile.Rate(1+s.via.Len()))
}
