package reporter

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
)

// Homes returns the f+1 controllers that the switch with this key reports to.
//
// The key picks one in each site, so that a switch has a home nearby wherever it is. The rest, or all
// if the sites are too many or too uneven for that, are neighbours in a ring that takes one controller
// from each site in turn. Each convicted home is replaced, by a controller that the key picks too.
func Homes(roster *cert.Roster, key keys.Public[keys.Switch], convicted []ident.Member) []*cert.Member {
	ring, want := siteRing(roster), roster.F()+1
	hash := ident.Sum(key.Bytes())
	start := int(binary.BigEndian.Uint32(hash[:]) % uint32(len(ring)))
	ring = slices.Concat(ring[start:], ring[:start])
	var local []*cert.Member
	pick := binary.BigEndian.Uint64(hash[8:])
	for _, site := range coveredSites(roster) {
		local, pick = append(local, site[pick%uint64(len(site))]), pick/uint64(len(site))
	}
	ring = slices.Concat(local, slices.DeleteFunc(ring, func(m *cert.Member) bool { return slices.Contains(local, m) }))

	isConvicted := func(m *cert.Member) bool { return slices.Contains(convicted, m.ID) }
	homes := slices.DeleteFunc(slices.Clone(ring[:want]), isConvicted)
	spares := slices.DeleteFunc(ring[want:], isConvicted)
	for pick := binary.BigEndian.Uint32(hash[4:]); len(homes) < want && len(spares) > 0; {
		i := int(pick % uint32(len(spares)))
		homes = append(homes, spares[i])
		spares = slices.Delete(spares, i, i+1)
	}
	return homes
}

// MostHomed returns about how many of a network's switches have the busiest controller as a home.
func MostHomed(roster *cert.Roster, switches int) int {
	most := switches * (roster.F() + 1) / roster.N()
	for _, site := range coveredSites(roster) {
		most = max(most, switches/len(site))
	}
	return most
}

// coveredSites returns the controllers by site if every switch is to have a home in each. That is not
// so if the sites are more than its homes, or if a controller would get over 1.5 times an equal share.
func coveredSites(roster *cert.Roster) (covered [][]*cert.Member) {
	sites, want := map[string][]*cert.Member{}, roster.F()+1
	for i := range roster.Members {
		m := &roster.Members[i]
		sites[m.Site] = append(sites[m.Site], m)
	}
	for _, name := range slices.Sorted(maps.Keys(sites)) {
		if len(sites) > want || 3*want*len(sites[name]) < 2*roster.N() {
			return nil
		}
		covered = append(covered, sites[name])
	}
	return covered
}

// siteRing orders the controllers so that those of each site are evenly spaced.
func siteRing(roster *cert.Roster) []*cert.Member {
	size, first := map[string]int{}, map[string]ident.Member{}
	rank := map[ident.Member]int{}
	ring := make([]*cert.Member, roster.N())
	for i := range roster.Members {
		m := &roster.Members[i]
		ring[i], rank[m.ID], first[m.Site] = m, size[m.Site], cmp.Or(first[m.Site], m.ID)
		size[m.Site]++
	}
	slices.SortFunc(ring, func(a, b *cert.Member) int {
		// Each stands at the fraction rank/size of the way round.
		return cmp.Or(cmp.Compare(rank[a.ID]*size[b.Site], rank[b.ID]*size[a.Site]), cmp.Compare(first[a.Site], first[b.Site]))
	})
	return ring
}
