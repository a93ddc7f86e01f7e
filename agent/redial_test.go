package agent

import (
	"testing"
	"testing/synctest"
	"time"
)

// lastDial has many homes wait for up to redialLimit, calls meanwhile, and returns when the last may dial.
func lastDial(t *testing.T, s Status, meanwhile func(*redials)) (last time.Duration) {
	const homes = 200
	r, turns, start := new(redials), make(chan time.Duration, homes), time.Now()
	r.follow(s)
	for range homes {
		go func() {
			r.wait(t.Context(), 0, redialLimit)
			turns <- time.Since(start)
		}()
	}
	meanwhile(r)
	for range homes {
		last = max(last, <-turns)
	}
	return last
}

func TestDialsAreSpreadAsFarAsTheSwitchCanWait(t *testing.T) {
	for want, s := range map[time.Duration]Status{
		redialLimit: {Connected: 1}, redialAlone: {Settled: true}, redialUrgent: {Booted: true, Switch: 100_000},
		25 * time.Second: {Connected: 1, Switch: 100_000},
	} {
		synctest.Test(t, func(t *testing.T) {
			if last := lastDial(t, s, func(*redials) {}); last > want || last < want/2 {
				t.Errorf("%+v: the last dial came after %v, not within %v", s, last, want)
			}
		})
	}
}

func TestASwitchThatLosesTwoHomesDialsItsThirdAtOnce(t *testing.T) {
	for name, s := range map[string]Status{"they end": {Booted: true}, "they fall silent": {Connected: 2, Starved: true}} {
		synctest.Test(t, func(t *testing.T) {
			last := lastDial(t, Status{Connected: 2}, func(r *redials) {
				time.Sleep(time.Second)
				r.follow(s)
			})
			if last != time.Second {
				t.Errorf("%s after a second, and the last dial came after %v", name, last)
			}
		})
	}
}

func TestNoHurryCutsARestShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, start := new(redials), time.Now()
		r.follow(Status{Booted: true})
		if r.wait(t.Context(), redialRest, redialLimit); time.Since(start) < redialRest || time.Since(start) > redialRest+redialUrgent {
			t.Errorf("the dial came after %v", time.Since(start))
		}
	})
}

func TestHomesThatAllRefuseAreTriedInTurn(t *testing.T) {
	r, now := new(redials), time.Now()
	if a, b, c := r.rest(now), r.rest(now), r.rest(now); a != redialRest || b != 2*redialRest || c != 3*redialRest {
		t.Errorf("the rests are %v, %v and %v", a, b, c)
	}
	if later := r.rest(now.Add(time.Minute)); later != redialRest {
		t.Errorf("much later the rest is %v", later)
	}
}
