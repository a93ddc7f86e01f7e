package blackbox

import (
	"fmt"
	"maps"
	"slices"
)

// unvouched is added to such a link's cost in a search.
const unvouched = 1 << 44

func (v *verdict) judgeRoutes() {
	costs, given := map[uint64]map[int]uint64{}, map[string]string{}
	for _, a := range v.answers {
		if a.Kind == "network" {
			costs[a.Version] = maps.Clone(a.Facts)
			for _, i := range a.Unvouched {
				costs[a.Version][i] += unvouched
			}
		}
	}
	for _, a := range v.answers {
		for _, r := range a.Routes {
			v.expect(agreement, same(given, fmt.Sprint(a.Version, r.Src, r.Dst), fmt.Sprint(r)), "%v has another route: %v", a, r)
			if cost := costs[a.Version]; cost != nil {
				least, found := v.Network.cheapest(cost, number(r.Src), number(r.Dst))
				v.expect(routing, found == (r.Path != nil) && r.Cost == least%unvouched && (!found || v.Network.sound(cost, r, least)), "%v gives %v, and the least cost is %d", a, r, least)
			}
		}
	}
}

// cheapest relaxes the costs of reaching each switch, before and after the policy is met, until none falls.
func (n *network) cheapest(cost map[int]uint64, src, dst int) (least uint64, found bool) {
	type place struct {
		sw  int
		met bool
	}
	start := place{src, isFirewall(src) || !needsFirewall(src, dst)}
	best := map[place]uint64{start: 0}
	for queue := []place{start}; len(queue) > 0; queue = queue[1:] {
		at := queue[0]
		for _, i := range n.LinksAt[at.sw] {
			sw := n.Links[i].beyond(at.sw)
			next := place{sw, at.met || isFirewall(sw)}
			if known, ok := best[next]; cost[i] != 0 && (!ok || best[at]+cost[i] < known) {
				best[next], queue = best[at]+cost[i], append(queue, next)
			}
		}
	}
	least, found = best[place{dst, true}]
	return least, found
}

// sound says whether a route joins its ends by links that are up, meets the policy, and costs the least.
func (n *network) sound(cost map[int]uint64, r route, least uint64) bool {
	at, total := number(r.Src), uint64(0)
	met := isFirewall(at) || !needsFirewall(at, number(r.Dst))
	for hop, port := range r.Ports {
		i := number(port)
		if r.Path[hop] != switchName(at) || !slices.Contains(n.LinksAt[at], i) || cost[i] == 0 {
			return false
		}
		at, total = n.Links[i].beyond(at), total+cost[i]
		met = met || isFirewall(at)
	}
	return met && at == number(r.Dst) && total == least
}

func (v *verdict) judgeWalks() {
	for _, w := range v.Walks {
		escaped := w.Delivered && needsFirewall(w.Path[0], w.Path[len(w.Path)-1]) && !slices.ContainsFunc(w.Filters, isFirewall)
		v.expect(forwarding, !w.Looped && !escaped, "%+v", w)
	}
}
