package route

import "slices"

// islands are the connected parts of an envelope, as a union-find forest. They answer at once for a
// switch that is cut off, where a search would cover a whole island before it gave up.
type islands struct {
	parent []uint32
	// size and roles are those of the island, at its root. Roles has a bit for each, modulo 32.
	size, roles []uint32
}

func findIslands(e *envelope) islands {
	n := e.size()
	is := islands{make([]uint32, n), make([]uint32, n), make([]uint32, n)}
	for v, sw := range e.switches {
		is.parent[v], is.size[v], is.roles[v] = uint32(v), 1, sw.Role.bit()
	}
	for v := range n {
		neighbours, least := e.around(v)
		for i, to := range neighbours {
			if to < v && least[i] != blocked {
				is.join(v, to)
			}
		}
	}
	return is
}

func (r Role) bit() uint32 { return 1 << (r % 32) }

// of changes nothing, so that searches may call it together. Joining by size keeps the trees shallow.
func (is *islands) of(v uint32) uint32 {
	for is.parent[v] != v {
		v = is.parent[v]
	}
	return v
}

func (is *islands) join(a, b uint32) {
	if a, b = is.of(a), is.of(b); a == b {
		return
	}
	if is.size[a] < is.size[b] {
		a, b = b, a
	}
	is.parent[b], is.size[a], is.roles[a] = a, is.size[a]+is.size[b], is.roles[a]|is.roles[b]
}

// separate reports whether it is certain that no path answers q.
func (is *islands) separate(q question) bool {
	island := is.of(q.src)
	return island != is.of(q.dst) || slices.ContainsFunc(q.via, func(r Role) bool { return is.roles[island]&r.bit() == 0 })
}
