package health

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func seven() (members []Member) {
	for i, site := range []string{"dc1", "dc1", "dc1", "dc2", "dc2", "dc3", "dc3"} {
		members = append(members, Member{ident.Member(i + 1), fmt.Sprint("c", i+1), site, &pb.ServerStatus{Phase: Voting}})
	}
	return members
}

func TestItTakesAnHonestWitnessToDiscountAController(t *testing.T) {
	members := seven()
	for witnesses, want := range []string{Voting, Voting, Voting, Stalled} {
		sum := Sum(members, nil, 2, 5)
		if got, _ := sum.State(members[6]); got != want || sum.Well != 7-min(witnesses, 1) {
			t.Errorf("%d miss its votes: it is %s, and %d are well", witnesses, got, sum.Well)
		}
		members[witnesses].Status.Peers = []*pb.PeerStatus{{Name: "c7"}, {Name: "c7"}}
	}
	members[0].Status.Stale, members[1].Status.Stale = true, true
	if got := Sum(members, nil, 2, 5).Unheard; len(got) > 0 {
		t.Errorf("on the word of two that are cut off: %v", got)
	}
}

func TestEverySiteWhoseLossWouldStopWritesIsNamed(t *testing.T) {
	for down, want := range map[int][]string{0: {"dc1", "dc2", "dc3"}, 3: {"dc1", "dc3"}, 6: {"dc1", "dc2"}} {
		members := seven()
		members[down].Status = nil
		if got := Sum(members, nil, 2, 5).FatalSites; !slices.Equal(got, want) {
			t.Errorf("with c%d down: %v, want %v", down+1, got, want)
		}
	}
}
