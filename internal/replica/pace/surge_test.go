package pace

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// load is switches that report in turn.
type load struct {
	Surge
	switches, copies, sent int
	now                    time.Duration
	work                   evidence.Work
}

// play returns how long there was a surge, against a promise of 5,000 a second.
func (l *load) play(perSecond int, length time.Duration) (on time.Duration) {
	for end := l.now + length; l.now < end; l.now += time.Millisecond {
		for range perSecond / 1000 {
			for age := range 1 + l.copies {
				if n := l.sent - age*perSecond/10; n >= 0 {
					l.Count(l.now, &evidence.Report{Switch: ident.Switch(n % l.switches), Position: evidence.Position{Boot: 1, Seq: uint64(n / l.switches)}}, l.work)
				}
			}
			l.sent++
		}
		if l.Advance(l.now, 5000); l.On() {
			on += time.Millisecond
		}
	}
	return on
}

func TestOnlyALoadFarBeyondThePromiseIsASurge(t *testing.T) {
	l := load{switches: 12_000}
	if got := l.play(5000, time.Second) + l.play(305_000, 20*time.Millisecond) + l.play(5000, time.Second); got != 0 {
		t.Errorf("a storm with a burst and a backlog was a surge for %v", got)
	}
	if got := l.play(30_000, 10*time.Second); got < 9600*time.Millisecond {
		t.Errorf("10 s of 30,000 a second were a surge for %v", got)
	}
	if got := l.play(5000, 10*time.Second); got > 2100*time.Millisecond {
		t.Errorf("the storm after that was a surge for %v", got)
	}
}

func TestFewReportsOfWholeTablesAreASurge(t *testing.T) {
	if got := (&load{switches: 12_000, work: 20 * evidence.ReportWork}).play(2000, 5*time.Second); got < 4*time.Second {
		t.Errorf("5 s of a network's boot were a surge for %v", got)
	}
}

func TestLiarsCannotBringASurgeAbout(t *testing.T) {
	if got := (&load{switches: 1, work: evidence.MaxBlockWork}).play(100_000, 5*time.Second); got != 0 {
		t.Errorf("one switch's long reports made a surge for %v", got)
	}
	if got := (&load{switches: 1}).play(100_000, 5*time.Second); got != 0 {
		t.Errorf("a stolen key made a surge of %v", got)
	}
	if got := (&load{switches: 12_000, copies: 6}).play(5000, 5*time.Second); got != 0 {
		t.Errorf("copies of a storm's reports made a surge of %v", got)
	}
}

func TestASurgeOutlastsATimeInWhichNothingCouldBeCounted(t *testing.T) {
	l := load{switches: 12_000}
	l.play(30_000, time.Second)
	l.Hold(l.now + time.Minute)
	if l.Advance(l.now+time.Minute, 5000); !l.On() {
		t.Error("the surge has ended")
	}
}

func TestTheRateIsThatOfTheHonestSwitches(t *testing.T) {
	for want, l := range map[float64]*load{30_000: {switches: 12_000, copies: 2}, 100: {switches: 1}} {
		if l.play(30_000, 5*time.Second); l.Rate() < want*0.95 || l.Rate() > want*1.05 {
			t.Errorf("%d switches have a rate of %.0f, not %.0f", l.switches, l.Rate(), want)
		}
	}
}
