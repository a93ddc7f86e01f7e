package liar

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/blocktime"
	"github.com/cairn-sdn/cairn/lab/workload"
)

const (
	// The voters' wait grows by this share of passing time, so that no gap shows, up to postdateWait.
	postdateRate, postdateWait = 3, 600 * time.Millisecond
	// Rivals come at 40,000 a second, which is about a core's worth of signatures, from a stock that is used again and again.
	rivalsEvery, rivalsCount, rivalsStock = 500 * time.Microsecond, 20, 400
)

// postdate, as leader, dates its cuts so far ahead that the voters see them at once, and may admit them
// only later. While a fellow leads, it keeps f+1 voters checking signatures, so that they blame themselves
// for the delay. It sends them valid rivals for one place, of which all but one are dropped once verified:
// its own rejoins, or reports if it has a stolen key.
type postdate struct {
	deaf
	term        uint64
	began, next time.Time
	stock       stock
	sent        int
}

func (a *postdate) speak(s *scene) {
	status := &s.out.Status
	if a.term != status.Term {
		*a = postdate{term: status.Term, began: s.now}
		s.Clock.set(0)
	}
	every, count, stock := rivalsEvery, rivalsCount, rivalsStock
	if s.Gentle {
		every, count, stock = gentleEvery, gentleBurst, gentleCount
	}
	switch {
	case s.leading():
		s.Clock.set(blocktime.MaxSkew + min(s.now.Sub(a.began)/postdateRate, postdateWait))
		for _, e := range s.out.Send {
			if cut := s.cutIn(e.Message); cut != nil && cut.Wire.Time > s.now.Add(blocktime.MaxSkew).UnixMicro() {
				s.acted(workload.Postdate, "cut")
			}
		}
	case s.lies(status.Leader) && s.every(every, &a.next):
		rivals, how := a.stock.rejoins, "rejoin"
		if s.loot != nil {
			rivals, how = a.stock.reports, "report"
		}
		all, honest := rivals(s, stock), s.honest()
		a.sent = (a.sent + count) % stock
		// The first is always the same, so that it is the one to commit.
		if s.extend(honest[:min(s.roster.F()+1, len(honest))], s.signBatch(s.view, append([][]byte{all[0]}, all[a.sent+1:a.sent+count]...)...)) {
			s.acted(workload.Postdate, how)
		}
	}
}
