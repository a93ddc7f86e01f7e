package paths_test

import (
	"testing"

	earlier "github.com/cairn-sdn/cairn/internal/controller/paths/earlier"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Either release must also settle what the mixture has left: this one after the upgrade, and the earlier after going back.
func TestNoMixtureOfTwoReleasesDecisionsMisleadsAPacket(t *testing.T) {
	earlierReleaseDecides = true
	total := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+4**numSeeds; seed++ {
		trial, old := []func(testing.TB, uint64) *trial{newRatedTrial, newRatedTrial, newTrial}[seed%3](t, seed), new(earlier.Deriver)
		trial.twoWay, trial.lines = seed%4 == 0, seed%4 == 1
		mix := func(share float64) func(map[ident.Switch]*pb.RuleChange) {
			return func(changes map[ident.Switch]*pb.RuleChange) {
				r, _ := earlier.RoundAt(trial.View, trial.before)
				its := old.Derive(r, trial.routers.At(trial.View))
				for sw := range ident.Switch(len(trial.devices)) {
					if trial.rng.Float64() >= share {
						continue
					}
					if delete(changes, sw); its[sw] != nil {
						changes[sw] = its[sw]
						total["earlier decisions"]++
					}
				}
			}
		}
		if found := trial.judged(func() {
			for _, kind := range [...]spell{anything, failures, nudges, anything} {
				if kind == failures && trial.rated { // Its judge takes a stop for want of room for a fault. The earlier release may not settle either.
					continue
				}
				trial.mix = mix(0.5)
				trial.turmoil(kind)
				if trial.mix = nil; kind == failures {
					trial.mix = mix(1)
				}
				trial.calm()
			}
		}); found != "" {
			t.Errorf("-paths.seed %d: %s", seed, found)
		}
		total["packets"] += trial.tally["packets"]
	}
	if t.Log(total); total["earlier decisions"] == 0 {
		t.Error("the earlier release decided nothing")
	}
}
