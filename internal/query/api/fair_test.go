package api

import (
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
)

func admit(t *testing.T, s *scheduler, identity string) *reader {
	t.Helper()
	r, err := s.admit(t.Context(), identity, 1)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestAFloodingReaderStarvesNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slots = 2
		s := newScheduler(slots)
		var mu sync.Mutex
		var order []string
		running := 0
		var all sync.WaitGroup
		start := func(identity string) {
			r := admit(t, s, identity)
			all.Go(func() {
				defer r.leave(1)
				_ = r.run(t.Context(), s.quick, func() {
					mu.Lock()
					order = append(order, identity)
					if running++; running > slots {
						t.Errorf("%d reads ran at once", running)
					}
					mu.Unlock()
					time.Sleep(time.Millisecond)
					mu.Lock()
					running--
					mu.Unlock()
				})
			})
			synctest.Wait()
		}
		for range maxOpen {
			start("flood")
		}
		if _, err := s.admit(t.Context(), "flood", 1); connect.CodeOf(err) != connect.CodeResourceExhausted {
			t.Errorf("one request too many gave %v", err)
		}
		start("modest")
		all.Wait()
		if place := slices.Index(order, "modest"); place > slots+1 || len(order) != maxOpen+1 {
			t.Errorf("the modest reader came %d of %d", place, len(order))
		}
	})
}

func TestAReaderThatGivesUpKeepsNoTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScheduler(1)
		r := admit(t, s, "a")
		ctx, cancel := context.WithCancel(t.Context())
		_ = r.run(t.Context(), s.quick, func() {
			go func() { _ = r.run(ctx, s.quick, func() { t.Error("abandoned work ran") }) }()
			synctest.Wait()
			cancel()
		})
		synctest.Wait()
		if s.quick.free != 1 {
			t.Errorf("%d slots are free", s.quick.free)
		}
	})
}

func TestRequestsArePaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, start := newScheduler(1), time.Now()
		for range requestBurst + requestRate {
			admit(t, s, "a").leave(1)
		}
		admit(t, s, "b")
		if took := time.Since(start).Round(10 * time.Millisecond); took != time.Second {
			t.Errorf("a second's requests took %v", took)
		}
	})
}

func TestReadsGiveWayWhileCommitsArePressed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const turn = time.Millisecond
		for _, pressed := range []bool{false, true} {
			s := newScheduler(1)
			s.pressed = func() bool { return pressed }
			s.meter = func(work func()) time.Duration {
				work()
				return turn
			}
			r := admit(t, s, "a")
			var working sync.WaitGroup
			for in, share := range map[*turnQueue]float64{s.quick: quickShare, s.bulk: bulkShare} {
				working.Go(func() {
					var worked time.Duration
					for start := time.Now(); time.Since(start) < time.Second; worked += turn {
						_ = r.run(t.Context(), in, func() { time.Sleep(turn) })
					}
					want := time.Second
					if pressed {
						want = time.Duration(share*float64(time.Second)) + time.Duration(in.bucket.Burst())
					}
					if (worked - want).Abs() > turn {
						t.Errorf("with pressed=%t a queue worked for %v of a second, want %v", pressed, worked, want)
					}
				})
			}
			working.Wait()
		}
	})
}

func TestASmallRequestPassesTheSameReadersBulkWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScheduler(1)
		s.pressed = func() bool { return true }
		r := admit(t, s, "a")
		var bulk sync.WaitGroup
		defer bulk.Wait()
		for range 16 {
			bulk.Go(func() { _ = r.run(t.Context(), s.bulk, func() { time.Sleep(time.Millisecond) }) })
		}
		time.Sleep(10 * time.Millisecond)
		start := time.Now()
		_ = r.run(t.Context(), s.quick, func() { time.Sleep(time.Millisecond) })
		if took := time.Since(start); took != time.Millisecond {
			t.Errorf("it took %v", took)
		}
	})
}

func TestManyKeysGetNoMoreRequestsThanOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for pressed, perSecond := range map[bool]int{false: requestRate, true: requestRate / pressedCharge} {
			s, start := newScheduler(1), time.Now()
			s.pressed = func() bool { return pressed }
			const keys, seconds = 100, 10
			var asking sync.WaitGroup
			for key := range keys {
				asking.Go(func() {
					for range perSecond * seconds / keys {
						admit(t, s, strconv.Itoa(key)).leave(1)
					}
				})
			}
			asking.Wait()
			if took := time.Since(start).Round(10 * time.Millisecond); took != seconds*time.Second-requestBurst*requestCost {
				t.Errorf("with pressed=%t, %d seconds' requests took %v", pressed, seconds, took)
			}
		}
	})
}

// Three controllers each get three times the work that they can do, at slightly different moments.
func TestSwampedControllersAnswerTheSameRequestsInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requests, turns, perTurn, patience = 1500, 4, 3 * time.Millisecond, 500 * time.Millisecond
		rng := rand.New(rand.NewPCG(1, 1))
		answers := make([]atomic.Int32, requests)
		var readers [3]*reader
		for i := range readers {
			readers[i] = admit(t, newScheduler(1), "a")
		}
		var all sync.WaitGroup
		for i := range answers {
			lot := rng.Uint32()
			for _, r := range readers {
				delay := time.Duration(rng.Int64N(int64(20 * time.Millisecond)))
				all.Go(func() {
					ctx, cancel := context.WithTimeout(t.Context(), patience)
					defer cancel()
					time.Sleep(delay)
					ctx = withTicket(ctx, lot)
					for range turns {
						_ = r.run(ctx, r.quick, func() { time.Sleep(perTurn) })
					}
					if ctx.Err() == nil {
						answers[i].Add(1)
					}
				})
			}
			time.Sleep(turns * perTurn / 3)
		}
		all.Wait()
		agreed := 0
		for i := range answers {
			agreed += int(answers[i].Load() / 3)
		}
		if agreed < requests/3*8/10 {
			t.Errorf("%d requests were answered in time by all three; there was time for %d", agreed, requests/3)
		}
	})
}

// Each read needs next to no CPU, and loses its core for a second, as on a machine that is short of them.
func TestAReadIsNotChargedForItsWaitForACore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const reads = 100
		s := newScheduler(1)
		s.pressed, s.bulk = func() bool { return true }, newTurnQueue(1, 0.5, time.Second)
		r, start := admit(t, s, "a"), time.Now()
		for range reads {
			_ = r.run(t.Context(), s.bulk, func() { time.Sleep(time.Second) })
		}
		if rested := time.Since(start) - reads*time.Second; rested > 0 {
			t.Errorf("the reads rested for %v", rested)
		}
	})
}

func TestWritesGiveWayOnlyToLateCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for late, want := range map[bool]int{false: requestRate, true: lateWrites} {
			s, admitted := newScheduler(1), 0
			s.pressed, s.late = func() bool { return true }, func() bool { return late }
			for start := time.Now(); time.Since(start) < time.Second; admitted++ {
				if _, err := s.admitWrite(t.Context(), "a", 0); err != nil {
					t.Fatal(err)
				}
			}
			if admitted < want || admitted > want*6/5 {
				t.Errorf("with late=%t it admitted %d in a second, want %d", late, admitted, want)
			}
		}
	})
}
