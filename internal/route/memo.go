package route

import (
	"hash/maphash"
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/cairn-sdn/cairn/internal/costs"
)

const (
	maxMemos = 1 << 15
	// A route that rests on more links than this is seldom right for long.
	maxPremises = 256
)

// priced is a link with its cost at some version.
type priced struct {
	link uint32
	cost uint64
}

// memo is a route with all that its search took from the version. The search assumed the floor for
// every other link, and no version is below that. So the route is the right one at any version, older
// or newer, at which its own links cost the same and no obstacle costs less.
type memo struct {
	question
	route Route
	// premises lists the route's links, and then its obstacles: the links that were
	// above their floor or unusable, and that might otherwise have been taken.
	premises []priced
}

func (m *memo) holds(table costs.Table) bool {
	for i, p := range m.premises {
		cost := table.Weight(p.link)
		// Less one, an unusable link's cost wraps round to the highest.
		if cost != p.cost && (i < len(m.route.Links) || cost-1 < p.cost-1) {
			return false
		}
	}
	return true
}

// memos remembers the routes of questions that recur. Each question has one place, which others may take.
type memos struct {
	seed   maphash.Seed
	places []place
}

type place struct {
	memo atomic.Pointer[memo]
	// missed is the hash of the last question that was searched for here.
	missed atomic.Uint64
}

func newMemos(switches int) memos {
	return memos{maphash.MakeSeed(), make([]place, min(maxMemos, 4<<bits.Len(uint(switches))))}
}

func (ms memos) placeOf(q question) (*place, uint64) {
	hash := maphash.Comparable(ms.seed, q)
	return &ms.places[hash%uint64(len(ms.places))], hash
}

func (ms memos) recall(q question, table costs.Table) (Route, bool) {
	p, _ := ms.placeOf(q)
	if m := p.memo.Load(); m != nil && m.question == q && m.holds(table) {
		return m.route.clone(), true
	}
	return Route{}, false
}

// note keeps a route if it has been searched for before, so questions that never recur cost no memory.
func (ms memos) note(q question, found Route, obstacles []priced, table costs.Table) {
	p, hash := ms.placeOf(q)
	size := len(found.Links) + len(obstacles)
	if p.missed.Swap(hash) != hash || size > maxPremises {
		return
	}
	premises := make([]priced, 0, size)
	for _, link := range found.Links {
		premises = append(premises, priced{link, table.Weight(link)})
	}
	p.memo.Store(&memo{q, found.clone(), append(premises, obstacles...)})
}

func (r Route) clone() Route {
	both, n := slices.Concat(r.Switches, r.Links), len(r.Switches)
	r.Switches, r.Links = both[:n:n], both[n:]
	return r
}
