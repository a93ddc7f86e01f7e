package pace

import (
	"maps"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// stallPeriods is how many periods a stall is remembered for.
const stallPeriods = 6

// Stalls keeps how long the peers have lately stopped for, and then gone on. Hosts that are all short of CPU, as when a whole
// network boots, stall by turns, and the leader will have its turn. The zero value is empty.
type Stalls struct {
	// periods has each peer's longest in the present period, which ends at ends, and in those before it.
	periods [1 + stallPeriods]map[ident.Member]time.Duration
	ends    time.Duration
	common  time.Duration
}

// Add notes a stall that has ended.
func (s *Stalls) Add(peer ident.Member, length time.Duration) {
	if length > s.periods[0][peer] {
		if s.periods[0] == nil {
			s.periods[0] = map[ident.Member]time.Duration{}
		}
		s.periods[0][peer] = length
	}
}

// Common returns the longest that f+2 peers have each stalled for: liars can feign theirs, and one honest host's says nothing of
// the others. It leaves out the present period, so that a burst does not put off the end of a leader that dies in it. Call it often.
func (s *Stalls) Common(now, period time.Duration, f int) time.Duration {
	if now < s.ends {
		return s.common
	}
	copy(s.periods[1:], s.periods[:])
	s.periods[0], s.ends, s.common = nil, now+period, 0
	longest := map[ident.Member]time.Duration{}
	for _, p := range s.periods {
		for peer, length := range p {
			longest[peer] = max(longest[peer], length)
		}
	}
	if len(longest) > f+1 {
		s.common = slices.Sorted(maps.Values(longest))[len(longest)-2-f]
	}
	return s.common
}
