package paths_test

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/view"
)

// recoverFrom starts the cluster again from an earlier version. The switches keep their tables, and come back one by one.
func (t *trial) recoverFrom(backup *view.View) {
	t.trace("a recovery from %d", backup.Version())
	t.View = backup.At(t.View.Version(), t.View.Time())
	t.fence()
	for _, app := range t.apps {
		app.At = t.View.Writer(app.ID).Position
	}
	for _, d := range t.devices {
		if !d.dead {
			d.restart(false)
			d.mute = t.rng.IntN(2) == 0
		}
	}
	t.seen, t.reducted = nil, t.reducted || !backup.Plan().SameWiring(t.now().plan)
	t.note()
}

func TestNoRecoveryThatLosesChangesMisleadsAPacket(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*numSeeds; seed++ {
		trial := newTrial(t, seed)
		trial.keepsKeys = true
		found := trial.judged(func() {
			for range 2 {
				trial.calm()
				backup := trial.View
				trial.turmoil(anything)
				trial.recoverFrom(backup)
				trial.turmoil(anything)
				for _, d := range trial.devices {
					d.mute = false
				}
				trial.turmoil(anything)
			}
			trial.calm()
		})
		if found != "" {
			t.Errorf("-paths.seed %d: %s", seed, found)
		}
	}
}
