package gateway

import (
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// maxStalled bounds the lists of stalled reports that wait to be passed on.
const maxStalled = 256

// Stalled takes the seqs of reports that other homes have spread, and that wait for a leader. Their switches are told so. They
// would otherwise each send two copies and be sent three receipts, just as the next leader takes over.
func (g *Gateway) Stalled(reports map[ident.Switch]uint64) {
	select {
	case g.stalled <- reports:
	default: // It only saves copies.
	}
}

func (g *Gateway) tellStalled(reports map[ident.Switch]uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for sw, seq := range reports {
		for _, s := range g.sessionsOf(sw) {
			s.stall(seq)
		}
	}
}

func (s *session) stall(seq uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.awaited) == 0 && len(s.silence()) == 0 {
		s.notices = push(s.notices, &pb.HomeMessage{Kind: &pb.HomeMessage_Stalled{Stalled: seq}}, maxNotices)
		s.wakeWriter()
	}
}
