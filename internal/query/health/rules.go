package health

import (
	"math"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
)

// Rules reads a program's word on a version of the rules. The releases that give none know the base rules at most.
func Rules(said uint32) evidence.Rules {
	return max(evidence.Rules(min(said, math.MaxUint8)), evidence.BaseRules)
}

// neededRules returns the latest rules that more than f controllers are under, or are moving to.
func neededRules(members []Member, f int) evidence.Rules {
	needed := make([]evidence.Rules, max(len(members), f+1))
	for i, m := range members {
		needed[i] = Rules(m.Status.GetNeededRules())
	}
	slices.Sort(needed)
	return needed[len(needed)-1-f]
}

// tooOld reports whether a member claims to vote, with a release that cannot follow the others.
func (s Summary) tooOld(m Member) bool {
	return m.Status.GetPhase() == Voting && Rules(m.Status.KnownRules) < s.rules
}
