package liar

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// jamReports is as many reports as a controller keeps of one switch.
	jamReports = 4 * evidence.Window
	// jamEvery is the time between two strikes at one leader.
	jamEvery = 100 * time.Millisecond
)

// jam uses a stolen key to have honest leaders deposed. It gives the leader many reports of that switch that
// follow a gap. Then it has all the others time a batch that it keeps from the leader, with the switch's
// next boot. Each few leaders that fall double the deadline. A liar
// resigns its own term until the deadline is past the promise, and from then on leads slowly.
type jam struct {
	// term is the latest that it has struck at or resigned.
	term uint64
	next time.Time
	held []heldEvent
}

type heldEvent struct {
	replica.Event
	due time.Time
}

func (*jam) stretched(s *scene) bool {
	promise, _ := s.view.Plan().Promise()
	return s.out.Status.Deadline > 2*promise
}

func (a *jam) hear(s *scene, event replica.Event) replica.Event {
	if !s.leading() || !a.stretched(s) || !bringsAcks(event) {
		return event
	}
	a.held = append(a.held, heldEvent{event, s.now.Add(s.out.Status.Deadline * 3 / 10)})
	s.acted(workload.Jam, "ack")
	return nil
}

func (a *jam) speak(s *scene) {
	for ; len(a.held) > 0 && (!s.leading() || !a.held[0].due.After(s.now)); a.held = a.held[1:] {
		s.belated = append(s.belated, a.held[0].Event)
		s.wakeBy(s.now)
	}
	status := &s.out.Status
	switch {
	case s.loot == nil:
	case s.leading() && !a.stretched(s) && a.term != status.Term:
		a.term = status.Term
		s.send(voteMessage(s.Signer.SignVote(&pb.Vote{Kind: cert.Complaint, Epoch: s.roster.Epoch, Roster: s.roster.Hash[:], Term: status.Term})))
		s.acted(workload.Jam, "resignation")
	case !s.lies(status.Leader) && s.certified.Header.Term == status.Term && (a.term != status.Term || !s.now.Before(a.next)):
		a.strike(s)
	}
}

func (a *jam) strike(s *scene) {
	at, leader := s.view.Position(s.loot.Switch), s.out.Status.Leader
	if at.Boot == 0 || !s.hasRoom(lanes.BlockLength) {
		return
	}
	a.term, a.next = s.out.Status.Term, s.now.Add(jamEvery)
	gapped := s.counterfeit(jamReports, func(i uint64, r *pb.Report) { r.Boot, r.Seq = at.Boot, at.Seq+2+i })
	s.extend(append(s.fewest(), leader), s.signBatch(s.view, gapped...))
	boot := s.counterfeit(1, func(_ uint64, r *pb.Report) { r.Boot, r.Nonce = at.Boot+1, make([]byte, evidence.NonceSize) })
	others := slices.DeleteFunc(s.honest(), func(m ident.Member) bool { return m == leader })
	s.extend(others, s.signBatch(s.view, boot...))
	s.acted(workload.Jam, "boot")
}
