package memory

import (
	"context"
	"math"
	"runtime/debug"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-sdn/cairn/internal/mem/arena"
)

func TestTheLowerLimitCountsAndAContainerKeepsATenth(t *testing.T) {
	for _, c := range []struct {
		asked     int64
		container uint64
		want      int64
	}{{math.MaxInt64, 0, math.MaxInt64}, {500, 0, 500}, {math.MaxInt64, 1000, 900}, {500, 1000, 500}, {950, 1000, 900}, {500, math.MaxUint64, 500}} {
		if got := totalLimit(c.asked, c.container); got != c.want {
			t.Errorf("GOMEMLIMIT %d in a container of %d gives %d, not %d", c.asked, c.container, got, c.want)
		}
	}
}

func TestTheHeapsLimitFallsAsTheArenaGrows(t *testing.T) {
	_, before := arena.Usage() // It never shrinks.
	total := before + 200<<20
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(total))
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go Tune(ctx)
		for range 3 {
			new(arena.Cache).Alloc(arena.MaxLines)
			time.Sleep(time.Second)
			if _, mapped := arena.Usage(); mapped == 0 || debug.SetMemoryLimit(-1) != total-mapped {
				t.Errorf("the arena has %d bytes of %d, and the heap may have %d", mapped, total, debug.SetMemoryLimit(-1))
			}
			for range 32 {
				new(arena.Cache).Alloc(arena.MaxLines)
			}
		}
	})
}

func TestAStartingHeapNeverAimsPastItsSize(t *testing.T) {
	for live, want := range map[int64]int{0: 400, 100: 400, 300: 200, 600: 50, 700: 0, 1200: 0} {
		if got := growthTo(1000, live); got != want {
			t.Errorf("a heap of %d may grow by %d%% on its way to 1000, want %d%%", live, got, want)
		}
	}
}
