package health

import (
	"math/bits"
	"slices"
)

// touch says who is in touch with whom. A quorum must all hear each other, so a cut between two controllers can cost
// as much as the loss of one. A set of members has a bit for each.
type touch struct {
	members []Member
	// apart has for each member those that it misses, or that miss it.
	apart []uint64
}

func touchOf(members []Member) touch {
	return touch{members, apartAmong(members, func(a, b Member) bool { return a.misses(b.Name) })}
}

func apartAmong[T any](members []T, misses func(a, b T) bool) []uint64 {
	apart := make([]uint64, len(members))
	for i, a := range members {
		for j, b := range members {
			if i != j && (misses(a, b) || misses(b, a)) {
				apart[i] |= 1 << j
			}
		}
	}
	return apart
}

// MostInTouch returns the size of the largest group in which none misses another's votes.
func MostInTouch[T any](members []T, misses func(a, b T) bool) int {
	return touch{apart: apartAmong(members, misses)}.largest(1<<len(members) - 1)
}

// largest returns the most members of a set that are all in touch. Each failure takes at most one from that.
func (t touch) largest(set uint64) int { return bits.OnesCount64(t.group(set)) }

// group returns a largest part of a set whose members are all in touch.
func (t touch) group(set uint64) uint64 {
	if set == 0 {
		return 0
	}
	first, rest := bits.TrailingZeros64(set), set&(set-1)
	best := 1<<first | t.group(rest&^t.apart[first])
	if bits.OnesCount64(rest&t.apart[first]) <= 1 { // Leaving it out could gain at most one in its place.
		return best
	}
	if without := t.group(rest); bits.OnesCount64(without) > bits.OnesCount64(best) {
		return without
	}
	return best
}

// InTouch returns a largest group of the named controllers that are fresh, unconvicted, and all get each other's votes.
func (s Summary) InTouch(names []string) (group []string) {
	touch := touchOf(slices.DeleteFunc(slices.Clone(s.well), func(m Member) bool { return !slices.Contains(names, m.Name) }))
	set := touch.group(1<<len(touch.members) - 1)
	for i, m := range touch.members {
		if set&(1<<i) != 0 {
			group = append(group, m.Name)
		}
	}
	return group
}

func (t touch) cuts() [][2]string {
	pairs := [][2]string{}
	for i, a := range t.members {
		for j, b := range t.members {
			if i < j && t.apart[i]&(1<<j) != 0 {
				pairs = append(pairs, [2]string{a.Name, b.Name})
			}
		}
	}
	return pairs
}

// fatalSites lists, in order, the sites without which no quorum is in touch.
func (t touch) fatalSites(quorum int) []string {
	sites, inSite := []string{}, map[string]uint64{}
	for i, m := range t.members {
		inSite[m.Site] |= 1 << i
	}
	for site, lost := range inSite {
		if t.largest((1<<len(t.members)-1)&^lost) < quorum {
			sites = append(sites, site)
		}
	}
	slices.Sort(sites)
	return sites
}
