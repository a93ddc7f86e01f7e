package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/lab/kit/known"
)

// A barrier passes once Status.Confirmed is later than the call, so what readers are shown by then must hold all that was saved before.
func TestAStartingControllerConfirmsNothingThatItDoesNotShow(t *testing.T) {
	t.Parallel()
	var symptom error
	for sync := 600 * time.Millisecond; sync <= 900*time.Millisecond; sync += 10 * time.Millisecond {
		s := stage(t, Config{Seed: 1}).boot()
		n := s.Nodes[6]
		n.CutPower()
		s.run(promise)
		saved := s.Oracle.Top.Header.Height
		n.SyncTime = sync
		n.Watch = func(e *replica.Effects) {
			if !e.Status.Confirmed.IsZero() && n.Shown.Header.Height < saved {
				symptom = fmt.Errorf("with syncs of %v, a barrier passes while it shows version %d, and %d was saved before its start", sync, n.Shown.Header.Height, saved)
			}
		}
		n.Start()
		s.await("it shows what was saved", 5*time.Second, func() bool { return n.Shown.Header.Height >= saved })
	}
	known.Bug(t, "barrier-passes-before-start-shows", symptom)
}
