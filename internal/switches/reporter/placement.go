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
func Homes(roster *cert.Roster, key keys.Public[keys.Switch], convicted []ident.Member) []*cert.Member {
	return homesAmong(roster, rank(roster, key, convicted))
}

func homesAmong(roster *cert.Roster, ranked []*cert.Member) []*cert.Member {
	return slices.Clip(ranked[:min(roster.F()+1, len(ranked))])
}

// rank orders the controllers that are not convicted, for the switch with this key.
//
// It goes by a hash of the key and each controller's number (rendezvous hashing), so a change of the roster leaves the
// others' order as it was. The first of each site goes to the front, so that a switch has a home nearby wherever it
// is, unless the sites are too many or too uneven for that.
func rank(roster *cert.Roster, key keys.Public[keys.Switch], convicted []ident.Member) []*cert.Member {
	ranked, score := make([]*cert.Member, roster.N()), map[ident.Member]uint64{}
	for i := range roster.Members {
		m := &roster.Members[i]
		hash := ident.Sum(binary.BigEndian.AppendUint32(key.Bytes(), uint32(m.ID)))
		ranked[i], score[m.ID] = m, binary.BigEndian.Uint64(hash[:])>>1
	}
	byScore := func(a, b *cert.Member) int { return cmp.Compare(score[b.ID], score[a.ID]) }
	for _, site := range coveredSites(roster) {
		score[slices.MinFunc(site, byScore).ID] |= 1 << 63
	}
	slices.SortFunc(ranked, byScore)
	if len(convicted) >= len(ranked) {
		return ranked
	}
	return slices.DeleteFunc(ranked, func(m *cert.Member) bool { return slices.Contains(convicted, m.ID) })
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
