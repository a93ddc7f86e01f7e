package change

import (
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// CheckRepairs fails a test unless each failure leaves only whole and lawful paths, within the capacities, and undo restores all.
// It counts the failures that broke many paths, and the services that no way had room for.
func CheckRepairs(t *testing.T, p *plan.Plan) (many, hemmed int) {
	t.Helper()
	b := newBooking(must.Get(groundOf(p, nil)).timeline(p)(time.Time{}), p.Services())
	b.admit()
	b.mark()
	whole := b.fork()
	for _, f := range failuresOf(p, FailureKinds) {
		var broken []int
		for i, h := range b.held {
			if h != nil && f.touches([]lawful.Way{{Route: h.Route, Found: true}}) {
				broken = append(broken, i)
			}
		}
		if len(broken) > few {
			many++
		}
		b.fail(f.links)
		short, loads := b.repair(broken, func(string) bool { return false }), map[fabric.Lane]plan.Rate{}
		for i, s := range b.services {
			h, named := b.held[i], slices.Contains(short.NoRoom, s.Name)
			if _, routed := b.left.Route(b.terms[i]); whole.held[i] != nil && b.partners[i] == alone && named != (routed && !h.carries()) {
				t.Errorf("%s: %s has a route: %v, a path: %v, and is named: %v", f.name(p), s.Name, routed, h.carries(), named)
			}
			if !h.carries() {
				if is := b.hemmedIn(i, int64(s.Bandwidth)); is == b.reaches(i) {
					t.Errorf("%s: %s is hemmed in: %v", f.name(p), s.Name, is)
				} else if is {
					hemmed++
				}
				continue
			}
			at := s.From
			for k, link := range h.Links {
				if l := p.Link(link); uint32(at) != h.Switches[k] || l.A != at && l.B != at || slices.Contains(f.links, link) {
					t.Fatalf("%s: the path of %s is %v", f.name(p), s.Name, h.Route)
				}
				if loads[fabric.LaneOf(p, at, link)] += s.Bandwidth; s.Line {
					loads[fabric.LaneOf(p, at, link).Reverse()] += s.Bandwidth
				}
				at = p.Across(link, at)
			}
			if j := b.partners[i]; at != s.To || b.terms[i].Judge(h.Route, 0) != lawful.None || j != alone && b.held[j].carries() && lawful.Share(p, &s, &b.services[j], h.Route, b.held[j].Route) {
				t.Errorf("%s: %s may not take %v", f.name(p), s.Name, h.Route)
			}
		}
		for lane, load := range loads {
			if capacity := p.Capacity(lane.Link()); capacity != 0 && load > capacity {
				t.Errorf("%s: lane %d has %v of %v", f.name(p), lane, load, capacity)
			}
		}
		if b.undo(); !slices.Equal(b.held, whole.held) || !slices.Equal(b.spare, whole.spare) || !slices.Equal(b.unused, whole.unused) || !slices.Equal(b.closed, whole.closed) {
			t.Fatalf("%s is not undone", f.name(p))
		}
	}
	return many, hemmed
}

// reaches is the opposite of hemmedIn, by a plain search from one end.
func (b *booking) reaches(i int) bool {
	s := b.services[i]
	roles, takes, seen := lawful.Policy(b.Plan, &s).List(), b.takes(i, int64(s.Bandwidth)), map[stage]bool{}
	var visit func(sw ident.Switch, passed int)
	visit = func(sw ident.Switch, passed int) {
		if passed < len(roles) && b.Plan.Switch(sw).Role == roles[passed] {
			passed++
		}
		if at := (stage{uint32(sw), passed}); !seen[at] {
			seen[at] = true
			for _, id := range b.Plan.LinksOf(sw) {
				if takes(fabric.LaneOf(b.Plan, sw, id)) {
					visit(b.Plan.Across(id, sw), passed)
				}
			}
		}
	}
	visit(s.From, 0)
	return seen[stage{uint32(s.To), len(roles)}]
}
