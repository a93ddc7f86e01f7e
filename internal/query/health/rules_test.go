package health

import (
	"fmt"
	"testing"

	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestAReleaseThatCannotFollowIsNotCounted(t *testing.T) {
	for moving, well := range map[int]int{0: 7, 2: 7, 3: 4} {
		members := make([]Member, 7)
		for i := range members {
			members[i] = Member{Name: fmt.Sprint("c", i+1), Status: &pb.ServerStatus{Phase: Voting}}
			if i < 4 {
				members[i].Status.KnownRules = 4
			}
			if i < moving {
				members[i].Status.NeededRules = 4
			}
		}
		sum := Sum(members, nil, 2, 5)
		if phase, why := sum.State(members[6]); sum.Well != well || (phase == Voting) != (well == 7) {
			t.Errorf("with %d moving, %d are well, and an old one is %s: %s", moving, sum.Well, phase, why)
		}
	}
}
