package delivery_test

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/paths"
	"github.com/cairn-sdn/cairn/lab/check/delivery"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/workload/gen"
)

var (
	thawSeed     = flag.Uint64("thaw.seed", 1, "the seed of the thaw")
	thawSwitches = flag.Int("thaw.switches", 600, "the size of its network")
	thawSeconds  = flag.Int("thaw.seconds", 42, "the length of its storm")
	thawEvery    = flag.Int("thaw.every", 4, "the ticks between its rounds")
)

// The deriver decides for simulated switches, in block time, so the result is the same on every run.
func TestTheServicesRecoverFromAThawInTime(t *testing.T) {
	t.Parallel()
	made := must.Get(gen.Generate("thaw", *thawSeed, gen.Overrides{Switches: thawSwitches, Rate: new(*thawSwitches / 7), Seconds: thawSeconds}))
	w := newWorld(t, made.Network, *thawSeed)
	w.lateness = 0.2
	for _, e := range made.Events {
		for step := paths.Tick * time.Duration(*thawEvery); w.now+step < e.At; {
			w.step(step)
		}
		if !e.Kind.IsFlow() {
			w.play(e)
		}
	}
	got := w.measure()
	if t.Logf("%+v; %d were stopped for want of room; at the end %+v", got.Recovery, got.NoRoom, got.End); got.Recovery == nil || got.Changes == 0 {
		t.Fatal("the recovery was not judged")
	}
	if len(got.Violations)+len(got.Needless) > 0 {
		t.Errorf("%q; %q", got.Violations, got.Needless)
	}

	// With no word from any switch after the repair, the judge must find fault.
	w.reports = slices.DeleteFunc(w.reports, func(r delivery.Report) bool { return r.At > got.Recovery.Repaired })
	if left := w.measure(); left.Recovery.OffRoute == 0 || left.Recovery.Unprotected == 0 || len(left.Violations) < 2 {
		t.Errorf("controllers that did nothing after the repair left %+v, and %q", left.Recovery, left.Violations)
	}
}
