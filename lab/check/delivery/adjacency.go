package delivery

import (
	"cmp"
	"slices"
	"time"
)

// lastAdjacency is the highest number that a link is given.
const lastAdjacency = 4153

// adjacency is a switch's link, or its bundle of parallel links of one planned cost.
type adjacency struct {
	number     uint16
	from, peer int
	// members are those of the links that the switch uses.
	links, members []int
	watchers       watchers
}

// number gives a switch's links the numbers of a founding plan. In the order of the ports, first each link with no
// parallel and each bundle gets one, and then each link in a bundle.
func (r *replay) number(sw int) {
	links, st := slices.Clone(r.truth.LinksOf(sw)), &r.stations[sw]
	slices.SortFunc(links, func(a, b int) int { return cmp.Compare(r.portOf(sw, a), r.portOf(sw, b)) })
	var groups [][]int
	places := map[[2]int]int{}
	alike := func(link int) [2]int { return [2]int{r.across(sw, link), int(r.network.Links[link].Cost)} }
	for _, link := range links {
		if _, known := places[alike(link)]; !known {
			places[alike(link)], groups = len(groups), append(groups, nil)
		}
		groups[places[alike(link)]] = append(groups[places[alike(link)]], link)
	}
	for i, link := range links {
		if len(groups[places[alike(link)]]) > 1 {
			groups = append(groups, links[i:i+1])
		}
	}
	st.adjacencies = make([]adjacency, min(len(groups), lastAdjacency))
	for i := range st.adjacencies {
		a := &st.adjacencies[i]
		*a = adjacency{number: uint16(i + 1), from: sw, peer: r.across(sw, groups[i][0]), links: groups[i], members: groups[i]}
		for _, link := range a.links {
			r.byLink[link] = append(r.byLink[link], a)
		}
	}
}

// adjacency returns nil for a number that is not in use.
func (r *replay) adjacency(sw int, number uint64) *adjacency {
	if all := r.stations[sw].adjacencies; number-1 < uint64(len(all)) {
		return &all[number-1]
	}
	return nil
}

func (f *fibres) portOf(sw, link int) string {
	if f.truth.Ends(link)[0] == sw {
		return f.network.Links[link].APort
	}
	return f.network.Links[link].BPort
}

func (r *replay) touchLink(link int) {
	for _, a := range r.byLink[link] {
		r.touch(&a.watchers)
	}
}

// lastFell returns when the last of an adjacency's dark members went so.
func (r *replay) lastFell(a *adjacency) time.Duration {
	fell := never
	for _, link := range a.members {
		if !r.truth.Up(link) {
			fell = max(fell, r.fell[link])
		}
	}
	return fell
}
