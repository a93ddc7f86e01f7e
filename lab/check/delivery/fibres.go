package delivery

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/workload"
)

// fibres is the network as it really is, and the islands that it falls into. A search for what a link
// parts or joins starts at both its ends and stops with the smaller side, so an event seldom costs much.
type fibres struct {
	network *netfile.Network
	index   map[string]int
	truth   *workload.State
	// stolen names a switch that routes may not use.
	stolen string
	// fell is when each link last went dark, and usable whether a route may take it. Lit is truth.Up, in less memory.
	fell        []time.Duration
	usable, lit []bool
	island      []*island

	seen   []uint32
	search uint32
}

// island counts the switches of each role that usable links join.
type island struct{ roles map[netfile.Role]int }

func newFibres(n *netfile.Network, stolen string) *fibres {
	f := &fibres{
		network: n, index: n.Index(), truth: workload.NewState(n), stolen: stolen,
		fell: slices.Repeat([]time.Duration{never}, len(n.Links)), usable: make([]bool, len(n.Links)), lit: make([]bool, len(n.Links)), seen: make([]uint32, len(n.Switches)),
	}
	for _, sw := range n.Switches {
		f.island = append(f.island, &island{map[netfile.Role]int{sw.Role: 1}})
	}
	for link := range n.Links {
		f.reassess(link)
	}
	return f
}

func (f *fibres) across(sw, link int) int {
	ends := f.truth.Ends(link)
	return ends[0] + ends[1] - sw
}

func (f *fibres) hasRoute(s *service) bool {
	on := f.island[s.from]
	routed := f.truth.Alive(s.from) && s.From != f.stolen && on == f.island[s.to]
	for i := range s.via.Len() {
		routed = routed && on.roles[s.via.At(i)] > 0
	}
	return routed
}

// apply plays an event. It returns the links that went dark or light, and the switches whose services may
// have gained or lost a route.
func (f *fibres) apply(e workload.Event) (changed, moved []int) {
	links := f.truth.LinksOf(f.index[e.Switch])
	if link, ok := f.truth.LinkAt(e.Switch, e.Port); ok {
		links = []int{link}
	} else {
		moved = []int{f.index[e.Switch]}
	}
	were := make([]bool, len(links))
	for i, link := range links {
		were[i] = f.truth.Up(link)
	}
	f.truth.Apply(e)
	for i, link := range links {
		if were[i] != f.truth.Up(link) {
			if changed = append(changed, link); were[i] {
				f.fell[link] = e.At
			}
		}
		moved = append(moved, f.reassess(link)...)
	}
	return changed, moved
}

func (f *fibres) reassess(link int) (moved []int) {
	l, ends := f.network.Links[link], f.truth.Ends(link)
	f.lit[link] = f.truth.Up(link)
	usable := f.lit[link] && f.truth.Cost(link) >= l.Cost && l.A != f.stolen && l.B != f.stolen
	was := f.usable[link]
	if f.usable[link] = usable; usable == was || usable && f.island[ends[0]] == f.island[ends[1]] {
		return nil
	}
	if moved = f.smallerSide(ends, func(other int) bool { return other == link }); moved == nil {
		return nil
	}
	from, to := f.island[moved[0]], &island{map[netfile.Role]int{}}
	rest := from
	if usable {
		to = f.island[f.across(moved[0], link)]
		rest = to
	}
	roles := len(rest.roles)
	for _, sw := range moved {
		role := f.network.Switches[sw].Role
		f.island[sw] = to
		to.roles[role]++
		if from.roles[role]--; from.roles[role] == 0 {
			delete(from.roles, role)
		}
	}
	if len(rest.roles) != roles {
		moved = append(moved, f.reached(f.across(moved[0], link))...)
	}
	return moved
}

// reached lists a switch's island.
func (f *fibres) reached(start int) []int {
	f.search += 2
	f.seen[start] = f.search
	all := []int{start}
	for i := 0; i < len(all); i++ {
		for _, link := range f.truth.LinksOf(all[i]) {
			if peer := f.across(all[i], link); f.usable[link] && f.seen[peer] != f.search {
				f.seen[peer], all = f.search, append(all, peer)
			}
		}
	}
	return all
}

// smallerSide returns nil if usable links that are not barred join two switches. Otherwise it returns one of
// the two, and then all that it reaches.
func (f *fibres) smallerSide(ends [2]int, barred func(link int) bool) []int {
	f.search += 2
	f.seen[ends[0]], f.seen[ends[1]] = f.search, f.search+1
	sides := [2][]int{{ends[0]}, {ends[1]}}
	for i := 0; ends[0] != ends[1]; i++ {
		for side := range uint32(2) {
			if i == len(sides[side]) {
				return sides[side]
			}
			sw := sides[side][i]
			for _, link := range f.truth.LinksOf(sw) {
				switch peer := f.across(sw, link); {
				case !f.usable[link] || f.seen[peer] == f.search+side || barred(link):
				case f.seen[peer] >= f.search:
					return nil
				default:
					f.seen[peer], sides[side] = f.search+side, append(sides[side], peer)
				}
			}
		}
	}
	return nil
}
