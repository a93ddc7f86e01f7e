package health

import (
	"fmt"
	"testing"

	"github.com/cairn-sdn/cairn/lab/kit/known"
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
	var symptom error
	if spare := Sum(members, nil, f, quorum).Well - quorum; spare > 0 {
		symptom = fmt.Errorf("%d more may fail, but the loss of c1 would stop writes", spare)
	}
	known.Bug(t, "margin-ignores-cut-between-sites", symptom)
}
