package health

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestTwoLiarsCannotMoveTheSpeed(t *testing.T) {
	const honest, liars = 20 * time.Millisecond, 2
	for _, lie := range []time.Duration{-time.Second, 0, 1, time.Hour} {
		members := seven()
		for i, m := range members {
			m.Status.Peers, m.Status.CommitLatency = nil, []*pb.LatencyBucket{{Seconds: .01}, {Seconds: honest.Seconds(), Count: 9}, {Seconds: .03, Count: 10}, {Seconds: 9, Count: 100}}
			if i < liars {
				m.Status.CommitLatency = []*pb.LatencyBucket{{Seconds: lie.Seconds()}, {Count: 100}}
			}
			for j, peer := range members {
				trip := honest
				if min(i, j) < liars {
					trip = lie
				}
				if i != j {
					m.Status.Peers = append(m.Status.Peers, &pb.PeerStatus{Name: peer.Name, RoundTrip: durationpb.New(trip)})
				}
			}
		}
		if got := Sum(members, nil, liars, 5).Speed; got != (Speed{honest, honest, true}) {
			t.Errorf("with a lie of %v: %v", lie, got)
		}
	}
}
