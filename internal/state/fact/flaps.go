package fact

import "time"

// Flap damping. An agent reports a lossy link as one that flaps.
const (
	// UnsteadyFalls make a link unsteady.
	UnsteadyFalls = 2
	// FirstHoldDown is how long that lasts once it is back.
	FirstHoldDown = 12 * time.Second
	// Each fall after patientFalls doubles the hold-down. A storm cuts few links so often.
	patientFalls = 6
	maxFalls     = patientFalls + 6
	// A port that has been up for forgetAfter beyond its hold-down has a clean record.
	forgetAfter = time.Minute
	// A fall within bounce of coming up does not lengthen a hold-down, so that one bad second costs little.
	bounce = time.Second
)

// Flaps is a port's recent history. It is zero if the port has not fallen lately.
type Flaps struct {
	// Falls counts the times that it went down.
	Falls uint8
	// Rose is the block time at which it came back, or 0 while it is down.
	Rose int64
}

func (f Flaps) holdDown() time.Duration {
	if f.Falls < UnsteadyFalls {
		return 0
	}
	return FirstHoldDown << (max(f.Falls, patientFalls) - patientFalls)
}

// Until returns the block time at which the port is steady again, or 0 if it is down or has no hold-down.
func (f Flaps) Until() int64 {
	if f.Rose == 0 || f.holdDown() == 0 {
		return 0
	}
	return f.Rose + f.holdDown().Microseconds()
}

// Follow gives a statement the history of the one that it replaces.
func (p *Port) Follow(old *Port) {
	f := old.Flaps
	upFor := time.Duration(p.Time-f.Rose) * time.Microsecond
	if old.SaysUp() && upFor >= f.holdDown()+forgetAfter {
		f = Flaps{}
	}
	switch {
	case old.SaysUp() && !p.SaysUp():
		if f.Rose = 0; f.holdDown() == 0 || upFor >= bounce {
			f.Falls = min(f.Falls+1, maxFalls)
		}
	case !old.SaysUp() && p.SaysUp() && f.Falls > 0:
		f.Rose = p.Time
	}
	p.Flaps = f
}

// UnsteadyUntil returns the block time until which paths should keep off the link, because it flaps or
// loses packets. It has no bearing on Status.
func (l *Link) UnsteadyUntil() int64 { return max(l.A.Flaps.Until(), l.B.Flaps.Until()) }
