// Package health works out how many controllers really vote. Each controller keeps the attendance of
// its peers, and Sum combines what all of them say, so that f of them cannot sway the leader, the term
// or the counts that it gives. They can lower the margin, but by no more than their own failure would.
package health

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Voting is the phase of a controller that does its job.
const Voting = "voting"

// Stalled is the phase of a controller that ought to be voting, but whose votes do not arrive.
const Stalled = "stalled"

// Member is a controller and its account of itself, which is nil if it gave none.
type Member struct {
	ID         ident.Member
	Name, Site string
	Status     *pb.ServerStatus
}

// Summary is the state of a cluster.
type Summary struct {
	// Leader and Term are what f+1 controllers agree on, if they do.
	Leader string
	Term   uint64
	// Well is the most fresh and unconvicted controllers that all get each other's votes.
	Well int
	// Cuts lists the pairs of such controllers of which one misses the other's votes.
	Cuts [][2]string
	// FatalSites lists the sites whose loss would leave fewer well controllers than a quorum.
	FatalSites []string
	// Unheard has the controllers that claim to vote, each with the more than f that miss its votes.
	Unheard   map[string][]string
	Convicted []string
	// Quarantined counts links, and Silent and Contested switches. Each is the median of what the controllers say.
	Quarantined, Silent, Contested uint32
	// SilentNames and ContestedNames list the switches that more than f controllers name as such, in order.
	SilentNames, ContestedNames []string
	Speed                       Speed

	well []Member
	// rules are those that a controller must know.
	rules evidence.Rules
}

// Sum describes a cluster in which f controllers may lie, and a quorum must vote.
func Sum(members []Member, accusations []*pb.AccusationInfo, f, quorum int) Summary {
	sum := Summary{Convicted: []string{}, Unheard: map[string][]string{}, rules: neededRules(members, f)}
	for _, a := range accusations {
		if i := slices.IndexFunc(members, func(m Member) bool { return m.ID == ident.Member(a.Member) }); i >= 0 && !a.Pardoned {
			sum.Convicted = append(sum.Convicted, members[i].Name)
		}
	}
	type office struct {
		term   uint64
		leader string
	}
	backers := map[office]int{}
	var quarantined, silent, contested []uint32
	for _, m := range members {
		s := m.Status
		if s == nil {
			continue
		}
		quarantined, silent, contested = append(quarantined, s.Quarantined), append(silent, s.SilentSwitches), append(contested, s.ContestedSwitches)
		if s.Phase == Voting && !s.Stale && !sum.tooOld(m) {
			if missing := missedBy(members, m.Name); len(missing) > f {
				sum.Unheard[m.Name] = missing
			} else if !slices.Contains(sum.Convicted, m.Name) {
				sum.well = append(sum.well, m)
			}
		}
		if o := (office{s.Term, s.Leader}); o.term >= sum.Term {
			if backers[o]++; backers[o] > f {
				sum.Term, sum.Leader = o.term, o.leader
			}
		}
	}
	sum.Quarantined, sum.Silent, sum.Contested = median(quarantined), median(silent), median(contested)
	sum.SilentNames = named(members, f, (*pb.ServerStatus).GetSilentSwitchNames)
	sum.ContestedNames = named(members, f, (*pb.ServerStatus).GetContestedSwitchNames)
	sum.Speed = speedOf(members, f, quorum)
	touch := touchOf(sum.well)
	sum.Well, sum.Cuts, sum.FatalSites = touch.largest(1<<len(sum.well)-1), touch.cuts(), touch.fatalSites(quorum)
	return sum
}

func named(members []Member, f int, list func(*pb.ServerStatus) []string) []string {
	names, witnesses := []string{}, map[string]int{}
	for _, m := range members {
		for _, name := range slices.Compact(slices.Sorted(slices.Values(list(m.Status)))) {
			if witnesses[name]++; witnesses[name] == f+1 {
				names = append(names, name)
			}
		}
	}
	slices.Sort(names)
	return names
}

// missedBy lists the controllers that are in touch with a quorum, and yet do not get name's votes.
func missedBy(members []Member, name string) (missing []string) {
	for _, m := range members {
		if !m.Status.GetStale() && m.misses(name) {
			missing = append(missing, m.Name)
		}
	}
	return missing
}

func (m Member) misses(name string) bool {
	return slices.ContainsFunc(m.Status.GetPeers(), func(p *pb.PeerStatus) bool { return p.Name == name && !p.Voting })
}

// State returns a member's phase and the reason for it: its own word, unless its peers contradict it.
func (s Summary) State(m Member) (phase, why string) {
	if s.tooOld(m) {
		return Stalled, fmt.Sprintf("its release does not know rules version %d; upgrade it", s.rules)
	}
	if missing := s.Unheard[m.Name]; missing != nil {
		return Stalled, "its votes do not reach " + strings.Join(missing, ", ")
	}
	return m.Status.GetPhase(), m.Status.GetWhy()
}

func median(counts []uint32) uint32 {
	if len(counts) == 0 {
		return 0
	}
	slices.Sort(counts)
	return counts[len(counts)/2]
}
