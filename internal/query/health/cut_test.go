package health

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// Without any one controller of dc1, no five of these hear each other.
func TestTheMarginAllowsForACutBetweenSites(t *testing.T) {
	const f, quorum = 2, 5
	members := seven()
	for _, m := range members {
		for _, peer := range members {
			if peer.Name != m.Name {
				heard := m.Site == peer.Site || m.Site == "dc1" || peer.Site == "dc1"
				m.Status.Peers = append(m.Status.Peers, &pb.PeerStatus{Name: peer.Name, Voting: heard})
			}
		}
	}
	if sum := Sum(members, nil, f, quorum); sum.Well != quorum || len(sum.Cuts) != 4 || !slices.Equal(sum.FatalSites, []string{"dc1"}) {
		t.Errorf("%+v", sum)
	}
}

func TestTheLargestSetInTouchIsFoundWhateverIsCut(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 500 {
		members := seven()
		for range random.IntN(16) {
			s := members[random.IntN(7)].Status
			s.Peers = append(s.Peers, &pb.PeerStatus{Name: members[random.IntN(7)].Name})
		}
		touch, want := touchOf(members), 0
		for set := range uint64(1 << 7) {
			whole := true
			for i, apart := range touch.apart {
				whole = whole && (set&(1<<i) == 0 || set&apart == 0)
			}
			if whole {
				want = max(want, bits.OnesCount64(set))
			}
		}
		if got := touch.largest(1<<7 - 1); got != want {
			t.Fatalf("with the cuts %v: %d, not %d", touch.cuts(), got, want)
		}
	}
}

func TestANewcomerDoesNotInheritAConvictionWithAName(t *testing.T) {
	members, accusations := seven(), []*pb.AccusationInfo{{Controller: "c2", Member: 2}}
	if sum := Sum(members, accusations, 2, 5); sum.Well != 6 || !slices.Equal(sum.Convicted, []string{"c2"}) {
		t.Errorf("before the replacement: %+v", sum)
	}
	members[1].ID = 8
	if sum := Sum(members, accusations, 2, 5); sum.Well != 7 || len(sum.Convicted) > 0 {
		t.Errorf("after it: %+v", sum)
	}
}
