package controller

import (
	"cmp"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/query/health"
	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// observe notes what a message shows of its sender's health. Only prepare votes count, as a far controller
// often has a block's certificate before it could vote to commit.
func (c *controller) observe(from ident.Member, m *pb.PeerMessage) {
	if v := m.GetVote(); v.GetKind() == cert.Prepare {
		c.attendance.Voted(from, v.Height)
	}
}

// attend returns the replica's status, with nobody counted as voting whose votes do not arrive.
func (c *controller) attend(now time.Time, e *replica.Effects) replica.Status {
	s, self := e.Status, c.signer.ID
	promise, _ := c.ring.Plan().Promise()
	for _, envelope := range e.Send {
		c.observe(self, envelope.Message)
	}
	if n := len(e.Commits); n > 0 {
		c.attendance.Final(now, e.Commits[n-1].Head.Header.Version(), promise)
	}
	switch {
	case s.Phase != replica.Voting:
		c.attendance.Excuse(self)
	case c.disk.BusyFor(now) > health.Patience(promise):
		s.Phase, s.Why = health.Stalled, "its disk does not finish a write"
	case c.attendance.Absent(self):
		s.Phase, s.Why = health.Stalled, cmp.Or(s.Why, "its votes are late: it is cut off from the leader, or its disk or its processor is too slow")
	}
	missing := func(p replica.Peer) bool {
		return p.Voting && (c.attendance.Absent(p.ID) || now.Sub(p.Heard) > 2*promise)
	}
	if slices.ContainsFunc(s.Peers, missing) {
		s.Peers = slices.Clone(s.Peers)
		for i, p := range s.Peers {
			s.Peers[i].Voting = p.Voting && !missing(p)
		}
	}
	return s
}
