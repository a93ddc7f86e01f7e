package lookup

import (
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
)

// silences finds the switches that turn silent, or back, through time alone. That takes a look at every
// switch, so along a series of versions it remembers how long there can be none.
type silences struct {
	// calmUntil is the last block time to which the newest version seen can move without one.
	calmUntil int64
}

func (s *silences) turned(before, after Whole, note func(ident.Switch)) {
	then, now, limit := before.Time(), after.Time(), fact.SilentAfter.Microseconds()
	if then <= now && now <= s.calmUntil {
		return
	}
	s.calmUntil = now + limit // A switch that reports from now on is not silent before that.
	for sw := range ident.Switch(after.Plan().NumSwitches()) {
		last := after.LastReport(sw)
		if fact.Silent(last, then) != fact.Silent(last, now) {
			note(sw)
		}
		for _, calm := range [...]int64{last - limit - 1, last + limit} {
			if calm >= now {
				s.calmUntil = min(s.calmUntil, calm)
			}
		}
	}
}
