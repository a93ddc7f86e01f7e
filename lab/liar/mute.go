package liar

import (
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// mute stays connected and answers pings, but never acks, votes, complains or hands over. As leader it still cuts.
type mute struct{ deaf }

func (mute) speak(s *scene) {
	for range s.withhold(func(m *pb.PeerMessage) bool {
		return m.GetVote() != nil || m.GetHandover() != nil || m.GetLane().GetAcks() != nil || m.GetLane().GetCut() != nil && !s.leading()
	}) {
		s.acted(workload.Mute, "vote")
	}
}
