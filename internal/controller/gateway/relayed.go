package gateway

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// maxRelayed is how much may wait for a carrier for a further answer to join it.
const maxRelayed = 256 << 10

// relayed passes on a poll that the switch carries for another, and queues the answer.
func (s *session) relayed(poll *pb.RelayParcel) {
	answer := s.gateway.config.Polled(time.Now(), s.sw, poll)
	if answer == nil {
		return
	}
	s.owe(func() {
		if len(s.answers) < maxRelayed {
			s.answers = transport.AppendMessage(s.answers, &pb.HomeMessage{Kind: &pb.HomeMessage_Relayed{Relayed: answer}})
		}
	})
}

func (s *session) appendRelayed(b []byte) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	b, s.answers = append(b, s.answers...), nil
	return b
}
