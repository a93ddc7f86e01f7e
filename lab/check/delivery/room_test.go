package delivery_test

import (
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

func TestBandwidthsAreJudgedAgainstTheCapacities(t *testing.T) {
	policed := set(-1, 0, with(ingress(0, east, east), func(r *segment.Rule) { r.Rate = 60e6 }))
	refused := set(-1, 0, with(ingress(0, segment.Nowhere), func(r *segment.Rule) { r.Refused = segment.Refusal{Rate: 60e6, Hop: east} }))
	for name, c := range map[string]struct {
		capacity   netfile.Rate
		later      reports
		overbooked int
		violations []string
	}{
		"it fits":                 {60e6, reports{policed}, 0, nil},
		"it is not policed":       {60e6, nil, 0, []string{`service web has the bandwidth 60M, and is policed at ""`}},
		"it overbooks":            {50e6, reports{policed, boot(30, 1)}, 3, nil},
		"it overbooks for long":   {50e6, reports{policed, boot(40, 1)}, 3, []string{"3 links stay overbooked, such as s0:e0, which carries 60M of 50M"}},
		"it waits":                {50e6, reports{refused}, 0, nil},
		"it waits, and would fit": {60e6, reports{refused}, 0, []string{"1 services that have a route are out at the end, such as web (s0 stops it for lack of room)"}},
	} {
		n := guarded(4, 1)
		n.Services[0].Bandwidth = 60e6
		for i := range n.Links {
			n.Links[i].Capacity = c.capacity
		}
		if got := measure(n, nil, c.later); got.Overbooked != c.overbooked || !slices.Equal(got.Violations, c.violations) {
			t.Errorf("%s: %d are overbooked; %q", name, got.Overbooked, got.Violations)
		}
	}
}

func TestAStopForLackOfRoomIsCountedAmongTheUnprovoked(t *testing.T) {
	for refusal, want := range map[segment.Refusal]int{{}: 0, {Rate: 60e6, Hop: east}: 1} {
		stop := set(5, 0, with(ingress(0, segment.Nowhere), func(r *segment.Rule) { r.Refused = refusal }))
		if got := measure(guarded(4, 1), nil, reports{stop}); len(got.Unprovoked) != 1 || got.NoRoom != want {
			t.Errorf("with %+v, %d of %q lacked room", refusal, got.NoRoom, got.Unprovoked)
		}
	}
}
