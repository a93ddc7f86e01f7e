package pace

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
)

const (
	// A surge begins when the reports beyond surgeRate times the promised rate add up to surgeAt seconds of that
	// rate, which is about twice a storm's burst. No more than surgeMemory seconds' worth is remembered.
	surgeRate, surgeAt, surgeMemory = 2, 1.5, 2
	// One switch counts for at most one report in countEvery, and saves up for at most savedFor, which pays for a full report.
	countEvery, savedFor = 10 * time.Millisecond, 400 * time.Millisecond
)

// Surge tells when the switches have for a while been sending far more than the promised rate. It is a leaky bucket
// that liars cannot fill: a copy or a replay does not count, and a stolen key counts for little. The zero value is empty.
type Surge struct {
	// level is in reports, as of at.
	level float64
	at    time.Duration
	on    bool
	// recent counts reports too, and fades with a time constant of a second.
	recent float64
	// newest has each switch's last report that counted.
	newest []counted
}

type counted struct {
	evidence.Position
	// paid is the time up to which the switch's allowance is spent.
	paid time.Duration
}

// Count takes a report whose signature holds, and returns what it counts for. A long one counts for as many typical ones as its work would pay for.
func (s *Surge) Count(now time.Duration, r *evidence.Report, work evidence.Work) (n int) {
	if short := int(r.Switch) + 1 - len(s.newest); short > 0 {
		s.newest = append(s.newest, make([]counted, short)...)
	}
	if c := &s.newest[r.Switch]; now >= c.paid && r.Compare(c.Position) > 0 {
		from := max(c.paid, now-savedFor)
		n = min(max(int(work/evidence.ReportWork), 1), 1+int((now-from)/countEvery))
		*c = counted{r.Position, from + time.Duration(n)*countEvery}
		s.level, s.recent = s.level+float64(n), s.recent+float64(n)
	}
	return n
}

// Rate returns the reports a second that have counted lately, as of the last call of Advance.
func (s *Surge) Rate() float64 { return s.recent }

// Hold leaves out the time since the last call, in which nothing could be counted.
func (s *Surge) Hold(now time.Duration) { s.at = now }

// On reports whether there is a surge, as of the last call of Advance.
func (s *Surge) On() bool { return s.on }

// Advance lets the bucket leak until now. A surge lasts until its excess has leaked out. Call it often.
func (s *Surge) Advance(now time.Duration, promisedRate float64) {
	s.recent /= 1 + (now - s.at).Seconds()
	s.level, s.at = min(max(s.level-surgeRate*promisedRate*(now-s.at).Seconds(), 0), surgeMemory*promisedRate), now
	s.on = s.on && s.level > 0 || s.level > surgeAt*promisedRate
}
