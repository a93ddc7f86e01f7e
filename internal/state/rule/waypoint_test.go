package rule_test

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/rule"
)

func TestALabelThatNamesAWaypointKeepsItsFields(t *testing.T) {
	if l := rule.Waypoint(6).Label(5, true, rule.Filtering, 43, 2); l != 5<<37|1<<36|6<<33|6<<13|43<<4|2 {
		t.Errorf("the label is %#x", l)
	}
	for _, via := range []rule.Waypoint{1, 16_384, rule.MaxWaypoint} {
		for rank := uint32(1); rank < via.TopRank(); rank++ {
			for _, salt := range []uint32{0, 1<<32 - 1} {
				l := via.Label(1, false, rule.Passed, rank, salt)
				if l.Service() != 1 || l.IPv6() || l.Stage() != rule.Passed || l.Rank() != rank || l.Waypoint() != via || !l.WellFormed() || l%(1<<20) < 16 {
					t.Fatalf("the waypoint %d and the rank %d give %#x", via, rank, l)
				}
			}
		}
	}
}

// Earlier releases had the stages 0 to 4, and four forms.
func TestNoEarlierLabelNamesAWaypoint(t *testing.T) {
	for stage := range rule.Label(5) {
		for form := range rule.Label(4) {
			l := 1<<37 | stage<<33 | 7<<19 | 5<<11 | form<<9
			if l.Waypoint() != rule.NoWaypoint || l.WellFormed() != (stage == 0 && form == 1) {
				t.Errorf("%#x names %d", l, l.Waypoint())
			}
		}
	}
}
