// Package placement says whether a cluster goes on writing when a whole site is lost, and what
// placement would let it.
package placement

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
)

// Placement is the number of controllers in each site.
type Placement map[string]int

// Of returns a roster's placement.
func Of(r *cert.Roster) Placement {
	p := Placement{}
	for _, m := range r.Members {
		p[m.Site]++
	}
	return p
}

func (p Placement) size() (n int) {
	for _, count := range p {
		n += count
	}
	return n
}

// spare returns how many of n controllers can be away while the rest make a quorum.
func spare(n int) int { return n - sized(n).Quorum() }

func sized(n int) *cert.Roster { return &cert.Roster{Members: make([]cert.Member, n)} }

// Fatal returns, in order, the sites whose loss would stop writes.
func (p Placement) Fatal() []string {
	most := spare(p.size())
	return slices.DeleteFunc(slices.Sorted(maps.Keys(p)), func(site string) bool { return p[site] <= most })
}

// Safe returns placements with no fatal site, as counts by site: the same controllers in as few
// sites as will do, and, if that takes more sites than now, the fewest controllers that do in these
// sites (three at least) and withstand as many liars.
func (p Placement) Safe() [][]int {
	n, sites := p.size(), max(len(p), 3)
	safe := [][]int{Spread(n, (n+spare(n)-1)/spare(n))}
	for m := max(3*sized(n).F()+1, cert.MinMembers); len(safe[0]) > sites && m <= cert.MaxMembers; m++ {
		if counts := Spread(m, sites); counts[0] <= spare(m) {
			return append(safe, counts)
		}
	}
	return safe
}

// Spread deals n controllers to sites as evenly as can be, the fuller sites first.
func Spread(n, sites int) []int {
	counts := make([]int, sites)
	for i := range counts {
		counts[i] = (n + sites - 1 - i) / sites
	}
	return counts
}

// String says what the loss of a site would do, and how to survive it.
func (p Placement) String() string {
	fatal := p.Fatal()
	if len(fatal) == 0 {
		return "Writes survive the loss of any one site."
	}
	var choices []string
	advice := ""
	for _, counts := range p.Safe() {
		words := make([]string, len(counts))
		for i, count := range counts {
			words[i] = strconv.Itoa(count)
		}
		choices = append(choices, strings.Join(words, "+"))
		if len(counts) == len(p) {
			advice = fmt.Sprintf(" For %d sites, %s is recommended.", len(p), choices[len(choices)-1])
		}
	}
	return fmt.Sprintf("Losing %s would stop writes. Controllers placed %s would survive the loss of any site.%s",
		strings.Join(fatal, " or "), strings.Join(choices, " or "), advice)
}
