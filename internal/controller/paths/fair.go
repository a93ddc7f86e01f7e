package paths

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// golden is 2^32 over the golden ratio. Its multiples spread evenly.
const golden = 2654435769

// fairly puts services in the order in which a round takes them. The owners take turns, so none can hold up another.
//
// A round cannot know what the one before decided, and that takes several rounds to show in the view. So an owner's services lie on a
// circle, with those of one switch together, and each round starts far from where the last few did.
func (w *work) fairly(services []*service) []*service {
	type placed struct {
		place uint64
		*service
	}
	start, byOwner := w.turn()*golden, map[ident.Application][]placed{}
	for _, s := range services {
		id := s.ID
		if s.Back { // No service has this number.
			id = ^id
		}
		byOwner[s.Owner] = append(byOwner[s.Owner], placed{uint64(scatter(uint32(s.From))-start)<<32 | uint64(scatter(id)-start), s})
	}
	owners := slices.SortedFunc(maps.Keys(byOwner), func(a, b ident.Application) int {
		return cmp.Compare(scatter(uint32(a))-start, scatter(uint32(b))-start)
	})
	queues := make([][]placed, len(owners))
	for i, owner := range owners {
		queues[i] = byOwner[owner]
		slices.SortFunc(queues[i], func(a, b placed) int { return cmp.Compare(a.place, b.place) })
	}
	// An owner's turn is worth the same work, whatever its services need.
	credit := make([]int, len(queues))
	for services = services[:0]; len(queues) > 0; {
		kept := 0
		for i, q := range queues {
			c := credit[i] + 1
			if c > 0 {
				services, c, q = append(services, q[0].service), c-w.weight(q[0].service), q[1:]
			}
			if len(q) > 0 {
				queues[kept], credit[kept], kept = q, c, kept+1
			}
		}
		queues = queues[:kept]
	}
	return services
}

// foremost returns the services of some needs, less most of those that fairly would put after the first so many. That
// spares a round the sorting of a whole network's.
func (r Round) foremost(needs []*need, wanted int) (services []*service) {
	counts := map[ident.Application]uint64{}
	for i := 0; len(needs) > 2*wanted && i < len(needs); i++ {
		counts[needs[i].owner]++
	}
	for _, n := range needs {
		if place := uint64(scatter(uint32(n.from)) - r.turn()*golden); len(counts) == 0 || place*counts[n.owner]>>32 < 2*uint64(wanted) {
			services = append(services, n.service)
		}
	}
	if len(services) < min(wanted, len(needs)) { // They start at few switches.
		return r.foremost(needs, len(needs))
	}
	return services
}

// scatter is a bijection that takes neighbouring numbers far apart.
func scatter(n uint32) uint32 {
	n *= 0x85ebca6b
	return (n ^ n>>15) * 0xc2b2ae35
}

// weight is the work of seeing to a service. Others share their searches' preparation, and one with constraints cannot. A pair also
// searches for all its backups. Fewer are seen to of those that need no repair: those that work, and in a storm those that have no path.
func (w *work) weight(s *service) int {
	switch {
	case s.searchesForPair() && (s.slot == 0 || w.stormy && len(s.turns) == 0):
		return 256
	case s.searchesForPair():
		return 64
	case s.Constraints != "":
		return 8
	}
	return 1
}

func (s *service) searchesForPair() bool { return s.paired && !s.begun }
