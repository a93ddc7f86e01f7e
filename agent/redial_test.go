package agent

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// lostAll has three homes wait to dial again, and returns when each may.
func lostAll(t *testing.T) (*redials, <-chan time.Duration) {
	r, turns, start := new(redials), make(chan time.Duration, 3), time.Now()
	r.setNeed(needOf(Status{Switch: 12_000}))
	for range 3 {
		go func() {
			r.wait(t.Context(), redialLimit)
			turns <- time.Since(start)
		}()
	}
	return r, turns
}

func TestASwitchThatLostAllHomesHurriesForOneOnly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, turns := lostAll(t)
		first := <-turns
		time.Sleep(oneAtATime / 2)
		r.dialled(true)
		r.setNeed(needOf(Status{Switch: 12_000, Connected: 1}))
		if second, third := <-turns, <-turns; first > redialUrgent || second < maxSpread/4 || third > first+time.Second+maxSpread {
			t.Errorf("dialled after %v, %v and %v", first, second, third)
		}
	})
}

func TestTwoSilentHomesHoldBackTheThirdOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, turns := lostAll(t)
		if first, _, third := <-turns, <-turns, <-turns; third-first > oneAtATime {
			t.Errorf("the first dial came after %v, and the third after %v", first, third)
		}
	})
}

func TestAHomeThatFailsDoesNotHoldBackTheOthers(t *testing.T) {
	for name, test := range map[string]struct {
		fail  func(*redials)
		limit time.Duration
	}{
		"refuses":   {func(r *redials) { r.dialled(false) }, redialUrgent},
		"is silent": {func(*redials) {}, oneAtATime},
		"does not answer reports": {func(r *redials) {
			r.dialled(true)
			r.setNeed(needOf(Status{Switch: 12_000, Connected: 1, Starved: true}))
		}, redialUrgent},
	} {
		synctest.Test(t, func(t *testing.T) {
			r, turns := lostAll(t)
			times := []time.Duration{<-turns}
			test.fail(r)
			if times = append(times, <-turns); !slices.IsSorted(times) || times[1]-times[0] > test.limit {
				t.Errorf("the first home %s, and the dials came after %v", name, times)
			}
		})
	}
}
