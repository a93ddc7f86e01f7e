package change

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
)

// CheckNames objects to the names that are valid, but that nothing else in the network bears out. It passes over
// those that the earlier network had, which is empty at the founding. One objection has them all, since --force accepts them all.
func CheckNames(earlier, n *netfile.Network) error {
	var doubts []string
	if regions := newlyExposed(earlier, n); len(regions) > 0 {
		doubts = append(doubts, strings.Join(regions, ", ")+", which no policy names, so check the spelling")
	}
	if ports := newlyFormatted(earlier, n); len(ports) > 0 {
		doubts = append(doubts, "a spreadsheet may have rewritten "+some(ports, ", ")+"; a port's name must be just as its switch has it")
	}
	if len(doubts) == 0 {
		return nil
	}
	return objectf("%s", strings.Join(doubts, ". Also, "))
}

// newlyExposed describes the exposed regions that may be mistypings: those that are new, or all of them
// if a policy names a region for the first time.
func newlyExposed(earlier, n *netfile.Network) (regions []string) {
	known, now := namedRegions(earlier), namedRegions(n)
	if !slices.ContainsFunc(slices.Collect(maps.Keys(now)), func(region string) bool { return !known[region] }) {
		for _, s := range exposed(earlier) {
			known[s.Region] = true
		}
	}
	alike := map[string]bool{} // Plan.CheckSpelling refuses these, and nobody may overrule it.
	for region := range now {
		alike[netfile.Skeleton(region)] = true
	}
	for _, s := range exposed(n) {
		if !known[s.Region] && !alike[netfile.Skeleton(s.Region)] {
			known[s.Region], regions = true, append(regions, fmt.Sprintf("switch %s is in the region %q", s.Name, s.Region))
		}
	}
	return regions
}

// exposed returns the switches whose region no policy names, but for those that meet every policy by their own role.
func exposed(n *netfile.Network) []netfile.Switch {
	named, awaited := namedRegions(n), map[netfile.Role]bool{}
	for _, p := range n.Policies {
		awaited[p.Via] = true
	}
	return slices.DeleteFunc(slices.Clone(n.Switches), func(s netfile.Switch) bool {
		return named[s.Region] || len(awaited) == 0 || len(awaited) == 1 && awaited[s.Role]
	})
}

func namedRegions(n *netfile.Network) map[string]bool {
	named := map[string]bool{}
	for _, p := range n.Policies {
		named[p.FromRegion], named[p.ToRegion] = true, true
	}
	return named
}

// newlyFormatted describes the newly wired ports that are named like 12.0, unless the port 12 has a link too.
func newlyFormatted(earlier, n *netfile.Network) (ports []string) {
	known, wired := earlier.Wired(), n.Wired()
	for _, l := range n.Links {
		for _, end := range l.Ends() {
			if plain, is := end.Unformatted(); is && !known[end] && !wired[plain] {
				ports = append(ports, fmt.Sprintf("port %s of %s as %q", plain.Name, end.Switch, end.Name))
			}
		}
	}
	return ports
}
