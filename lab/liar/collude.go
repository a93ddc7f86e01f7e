package liar

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// collude is part of every lie: a liar never helps to end its own term, or a fellow's, and it acks
// whatever a fellow puts in its lane.
type collude struct{ vouched []lanes.ID }

func (s *scene) againstLiar(m *pb.PeerMessage) bool {
	v := m.GetVote()
	return v.GetKind() == cert.Complaint && s.lies(s.roster.Leader(v.Term))
}

// hear hides complaints from the replica, which would complete a quorum with one of its own.
func (a *collude) hear(s *scene, e replica.Event) replica.Event {
	r, _ := e.(replica.Received)
	if s.againstLiar(r.Message) {
		s.complaints++
		return nil
	}
	if s.lies(r.From) {
		a.vouched = append(a.vouched, slices.DeleteFunc(s.acked(r.Message), func(id lanes.ID) bool { return id.Owner != r.From })...)
	}
	return e
}

func (a *collude) speak(s *scene) {
	s.withhold(s.againstLiar)
	s.ack(a.vouched...)
	a.vouched = nil
}
