package forwarding

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/route"
)

// gap is a run of links that carry nothing, by the switches at its ends.
type gap struct{ from, to ident.Switch }

// patched returns a service's path with the cheapest way round each gap in it, or false if the path
// lacks rules too, or a gap has no way round. The thousand services that a backbone link may carry
// share one search.
func (w *work) patched(s *service) ([]stop, bool) {
	if !s.arrives {
		return nil, false
	}
	r := route.Route{Switches: []uint32{uint32(s.From)}}
	for i := 0; i < len(s.links); {
		end := i
		for end < len(s.links) && !w.carries(s, end) {
			end++
		}
		if end == i {
			if s.links[i] != noLink {
				r.Links, r.Switches = append(r.Links, s.links[i]), append(r.Switches, uint32(s.path[i+1].sw))
			}
			i++
			continue
		}
		way := w.wayRound(gap{s.path[i].sw, s.path[end].sw})
		if way.Switches == nil {
			return nil, false
		}
		r.Links, r.Switches, i = append(r.Links, way.Links...), append(r.Switches, way.Switches[1:]...), end
	}
	return straighten(w.stopsOf(s, r)), true
}

func (w *work) wayRound(g gap) route.Route {
	way, known := w.ways[g]
	if !known {
		if way, _ = w.router.Segment(uint32(g.from), uint32(g.to)); w.barred(way) {
			way, _ = w.gated().Segment(uint32(g.from), uint32(g.to))
		}
		w.ways[g] = way
	}
	return way
}

// straighten leaves out each stretch that comes back to a switch in the stage that it left it in.
func straighten(stops []stop) []stop {
	straight := stops[:0]
	for _, next := range stops {
		if i := slices.IndexFunc(straight, func(s stop) bool { return s.sw == next.sw && s.stage == next.stage }); i >= 0 {
			straight = straight[:i]
		}
		straight = append(straight, next)
	}
	return straight
}
