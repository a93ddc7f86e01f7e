package gateway

import (
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Decide sends a switch a decision, in place of any that it has yet to be sent. It never waits, and
// calls prove later, on another goroutine, if the switch is connected here and installs rules.
func (g *Gateway) Decide(sw ident.Switch, prove func() *pb.Decision) {
	g.mu.Lock()
	sessions := g.sessionsOf(sw)
	g.mu.Unlock()
	for _, s := range sessions {
		s.mu.Lock()
		if s.installs {
			s.decision = prove
			s.wakeWriter()
		}
		s.mu.Unlock()
	}
}

func (s *session) appendDecision(b []byte) []byte {
	s.mu.Lock()
	prove := s.decision
	s.decision = nil
	s.mu.Unlock()
	if prove == nil {
		return b
	}
	return transport.AppendMessage(b, &pb.HomeMessage{Kind: &pb.HomeMessage_Decision{Decision: prove()}})
}
