package lookup

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
)

// heard is a version of which only the times count.
type heard struct {
	Whole
	now  int64
	last [8]int64
}

func (h heard) Time() int64                      { return h.now }
func (h heard) LastReport(sw ident.Switch) int64 { return h.last[sw] }

func TestASeriesMissesNoSwitchThatTurnsSilent(t *testing.T) {
	rng, tenth := rand.New(rand.NewPCG(2, 2)), fact.SilentAfter.Microseconds()/10
	v, series, turns := heard{Whole: viewtest.New(t, viewtest.Ring(8, 1)).View, now: 1e15}, silences{}, 0
	for range 20_000 {
		before := v
		if v.now += rng.Int64N(2)*tenth + rng.Int64N(2)*rng.Int64N(2); rng.IntN(100) == 0 {
			v.now -= rng.Int64N(30) * tenth // The clocks are put right.
		}
		if rng.IntN(3) == 0 {
			v.last[rng.IntN(len(v.last))] = v.now
		}
		var got, want []ident.Switch
		series.turned(before, v, func(sw ident.Switch) { got = append(got, sw) })
		for sw, last := range v.last {
			if fact.Silent(last, before.now) != fact.Silent(last, v.now) {
				want = append(want, ident.Switch(sw))
			}
		}
		if turns += len(want); !slices.Equal(got, want) {
			t.Fatalf("from %+v to %+v: got %v, want %v", before, v, got, want)
		}
	}
	if turns < 1000 {
		t.Errorf("only %d switches turned", turns)
	}
}
