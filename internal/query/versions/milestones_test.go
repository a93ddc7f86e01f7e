package versions

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
)

// overload adds versions 50 ms apart, of which the ring has room for about a second. Their blocks are dated so far apart.
func overload(r *Ring, first, last uint64, dated time.Duration) {
	for n := first; n <= last; n++ {
		v := version(n, maxWork/20)
		v.Header.Time = int64(n) * dated.Microseconds()
		r.Add(time.Unix(0, 0).Add(time.Duration(n)*50*time.Millisecond), v)
	}
}

func TestOneMilestoneStandsInForAVersionWheneverItIsAskedFor(t *testing.T) {
	const asked, milestone = 103, 109
	r := NewRing(nil, new(cert.Lineage))
	overload(r, 1, asked, 50*time.Millisecond)
	for n := uint64(asked + 1); n <= asked+60; n++ {
		overload(r, n, n, 50*time.Millisecond)
		if v := r.StandIn(asked); (v == nil) == (r.At(asked) == nil) || v != nil && v.Header.Height != milestone {
			t.Fatalf("at version %d, %v stands in for %v", n, v, r.At(asked))
		}
	}
	if r.At(asked) != nil {
		t.Error("the version never left the ring")
	}
	if overload(r, asked+61, asked+80, 50*time.Millisecond); r.StandIn(milestone).Header.Height == milestone {
		t.Error("the milestone is kept for too long")
	}
}

func TestALeadersDatesCannotMakeMoreMilestonesStay(t *testing.T) {
	r := NewRing(nil, new(cert.Lineage))
	if overload(r, 1, 200, time.Second); len(r.milestones) != maxMilestones {
		t.Errorf("it keeps %d", len(r.milestones))
	}
}
