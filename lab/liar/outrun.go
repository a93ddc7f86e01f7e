package liar

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/workload"
)

const (
	// A run is more blocks than a controller fetches without going into catch-up.
	runCuts, runEvery = 140, 65 * time.Millisecond
	// runsAhead bounds the runs that are not final.
	runsAhead = 3
	latePong  = 400 * time.Millisecond
)

// outrun, as leader, sends long runs of empty cuts to a bare quorum, and names no batch. The aim is that
// the other controllers are for ever catching up, since no term ends without one of them. It also answers
// their pings late, so that they expect little of it.
type outrun struct {
	ghostwriter
	pongs delayLine
	next  time.Time
}

func (a *outrun) speak(s *scene) {
	honest := s.honest()
	victims := honest[max(0, len(honest)-(s.roster.N()-s.roster.Quorum())):]
	if a.take(s); a.writing(s) && s.every(runEvery, &a.next) && a.ahead(s) < runsAhead*runCuts {
		voters := slices.DeleteFunc(s.others(), func(m ident.Member) bool { return slices.Contains(victims, m) })
		for range runCuts {
			s.sendTo(voters, a.write(s, s.now.UnixMicro(), nil))
		}
		s.acted(workload.Outrun, "run")
	}
	s.rewrite(func(e replica.Envelope) []replica.Envelope {
		if e.Message.GetPong() == nil || len(e.To) != 1 || !slices.Contains(victims, e.To[0]) {
			return []replica.Envelope{e}
		}
		a.pongs.hold(s.now.Add(latePong), e)
		s.acted(workload.Outrun, "pong")
		return nil
	})
	a.pongs.release(s)
}
