package main

import (
	"slices"
	"strings"
)

func (s State) roles(src, dst int) []string {
	return strings.FieldsFunc(s.Policies[s.Switches[src].Region+">"+s.Switches[dst].Region], func(r rune) bool { return r == ';' })
}

func (s State) weight(i int) uint64 {
	if l := s.Links[i]; l.Unvouched {
		return uint64(l.Cost) + 1<<44
	}
	return uint64(s.Links[i].Cost)
}

func (r *Record) cheapest(s State, src, dst int, roles []string, limits Limits) (least uint64, found bool) {
	type place struct{ sw, met int }
	enter := func(sw, met int) place {
		for met < len(roles) && s.Switches[sw].Role == roles[met] {
			met++
		}
		return place{sw, met}
	}
	best := map[place]uint64{enter(src, 0): 0}
	for queue := []place{enter(src, 0)}; len(queue) > 0; queue = queue[1:] {
		at := queue[0]
		for _, i := range r.LinksAt[at.sw] {
			next := enter(r.Links[i].beyond(at.sw), at.met)
			if known, ok := best[next]; s.Links[i].Usable && !limits.barsSwitch(next.sw) && !limits.barsLink(i) && (!ok || best[at]+s.weight(i) < known) {
				best[next], queue = best[at]+s.weight(i), append(queue, next)
			}
		}
	}
	least, found = best[place{dst, len(roles)}]
	return least, found
}

func (v *verdict) routes() {
	networks := map[uint64]*Read{}
	for _, a := range v.answers {
		if a.Kind == "network" || a.Kind == "copy" {
			networks[a.Version] = a
		}
	}
	for _, a := range v.answers {
		for _, r := range a.Routes {
			if n := networks[a.Version]; n != nil && r.Src != r.Dst {
				least, found := v.cheapest(n.State, r.Src, r.Dst, n.roles(r.Src, r.Dst), Limits{Switches: sw(r.Avoid)})
				at, total, roles, sound := r.Src, uint64(0), n.roles(r.Src, r.Dst), true
				for hop := 0; hop < len(r.Path); hop++ {
					for len(roles) > 0 && n.Switches[at].Role == roles[0] {
						roles = roles[1:]
					}
					if sound = sound && r.Path[hop] == sw(at) && at != r.Avoid; hop < len(r.Ports) {
						i := number(r.Ports[hop])
						sound = sound && n.Links[i].Usable && slices.Contains(v.LinksAt[at], i)
						at, total = v.Links[i].beyond(at), total+n.weight(i)
					}
				}
				v.expect("P8 P67 P68 P71 a route is the cheapest under the policy", found == (r.Path != nil) && (!found || sound && at == r.Dst && len(roles) == 0 && total == least && r.Cost == least%(1<<44)), "%v gives %+v under %v; the least is %d (%v)", a, r, n.roles(r.Src, r.Dst), least, found)
			}
		}
	}
}
