package sim

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
)

// A barrier passes once Status.Confirmed is later than the call, so what readers are shown by then must hold all that was saved before.
func TestAStartingControllerConfirmsNothingThatItDoesNotShow(t *testing.T) {
	t.Parallel()
	for sync := 600 * time.Millisecond; sync <= 900*time.Millisecond; sync += 10 * time.Millisecond {
		s := stage(t, Config{Seed: 1}).boot()
		n := s.Nodes[6]
		n.CutPower()
		s.run(promise)
		saved := s.Oracle.Top.Header.Height
		n.SyncTime = sync
		n.Watch = func(e *replica.Effects) {
			if !e.Status.Confirmed.IsZero() && n.Shown.Header.Height < saved {
				t.Fatalf("with syncs of %v, a barrier passes while it shows version %d, and %d was saved before its start", sync, n.Shown.Header.Height, saved)
			}
		}
		n.Start()
		s.await("it shows what was saved", 5*time.Second, func() bool { return n.Shown.Header.Height >= saved })
	}
}

func TestNoBarrierPassesAtAControllerThatIsStale(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 1}).boot()
	n := s.Nodes[6]
	var last time.Time
	n.SyncTime = 2 * promise
	n.Watch = func(e *replica.Effects) {
		if status := e.Status; status.Confirmed.After(last) {
			if last = status.Confirmed; !n.clock().Before(status.FreshUntil) {
				t.Fatalf("a barrier passes %v after freshness ended", n.clock().Sub(status.FreshUntil))
			}
		}
	}
	s.run(10 * promise)
	if last.IsZero() {
		t.Error("it never confirmed anything")
	}
}
