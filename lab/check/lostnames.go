package check

import (
	"maps"
	"slices"
	"strings"
)

// lostName is that of a link or duct which has left the plan, after a letter for its kind, and two switches that it joined.
type lostName struct {
	name string
	a, b uint32
}

func (p *plan) namesOf(l plannedLink) (names []string) {
	for _, at := range l.ends {
		names = append(names, "l"+p.switches[at.sw].name+":"+at.name)
	}
	for duct := range strings.FieldsFuncSeq(l.ducts, func(c rune) bool { return c == ';' }) {
		names = append(names, "d"+duct)
	}
	return names
}

// keepLostNames follows a change of some former links, which unwired those at some ports.
func (p *plan) keepLostNames(former []plannedLink, gone map[port]bool) {
	if p.lost == nil {
		p.lost = map[lostName]string{}
	}
	between := map[lostName][]plannedLink{}
	for _, l := range former {
		slices.SortFunc(l.ends[:], port.compare)
		pair := lostName{a: l.ends[0].sw, b: l.ends[1].sw}
		between[pair] = append(between[pair], l)
	}
	for pair, links := range between {
		slices.SortFunc(links, func(x, y plannedLink) int { return x.ends[0].compare(y.ends[0]) })
		for _, l := range links {
			if !gone[l.ends[0]] && !gone[l.ends[1]] {
				continue
			}
			for _, pair.name = range p.namesOf(l) {
				p.lost[pair] = ""
				for _, other := range links {
					if !slices.Contains(p.namesOf(other), pair.name) {
						p.lost[pair] += string(text(other.ends[0].name))
					}
				}
			}
		}
	}
	present := map[string]bool{}
	for _, l := range p.links {
		for _, name := range p.namesOf(l) {
			present[name] = true
		}
	}
	maps.DeleteFunc(p.lost, func(n lostName, _ string) bool { return present[n.name] })
}
