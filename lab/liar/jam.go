package liar

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/cert"
	"github.com/cairn-sdn/cairn/internal/evidence"
	"github.com/cairn-sdn/cairn/internal/ident"
	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// jamReports is as many reports as a controller keeps of one switch, and jamSettle time for them to arrive.
	jamReports, jamSettle = 4 * evidence.Window, 25 * time.Millisecond
	// jamEvery is the time between two strikes at one leader.
	jamEvery = 500 * time.Millisecond
)

// jam uses a stolen key to have honest leaders deposed. It fills the leader's places for that switch with
// reports that follow a gap. Then it has all the others time the switch's next boot, which could commit
// at once, if the leader had a place for it. Each few leaders that fall double the deadline. A liar
// resigns its own term until the deadline is past the promise, and from then on leads slowly.
type jam struct {
	// term is the latest that it has struck at or resigned.
	term uint64
	next time.Time
	// boot is the latest that it has signed.
	boot  uint64
	baits delayLine
	held  []heldEvent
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
	if !s.leading() || !a.stretched(s) || !bringsReports(event) {
		return event
	}
	a.held = append(a.held, heldEvent{event, s.now.Add(s.out.Status.Deadline * 3 / 10)})
	s.acted(workload.Jam, "report")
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
		s.send(voteMessage(s.Signer.SignVote(&pb.Vote{Kind: cert.Complaint, Epoch: s.roster.Epoch, Term: status.Term})))
		s.acted(workload.Jam, "resignation")
	case !s.lies(status.Leader) && s.certified.Header.Term == status.Term && (a.term != status.Term || !s.now.Before(a.next)):
		a.strike(s)
	}
	a.baits.release(s)
}

func (a *jam) strike(s *scene) {
	at, leader := s.view.Position(s.loot.Switch), s.out.Status.Leader
	if at.Boot < a.boot && a.term == s.out.Status.Term || at.Boot == 0 {
		return
	}
	a.term, a.next, a.boot = s.out.Status.Term, s.now.Add(jamEvery), at.Boot+1
	gapped := s.counterfeit(jamReports, func(i uint64, r *pb.Report) { r.Boot, r.Seq = at.Boot, at.Seq+2+i })
	s.sendTo([]ident.Member{leader}, s.signBatch(s.view, false, gapped...))
	boot := s.counterfeit(1, func(_ uint64, r *pb.Report) { r.Boot, r.Nonce = a.boot, make([]byte, evidence.NonceSize) })
	others := slices.DeleteFunc(s.honest(), func(m ident.Member) bool { return m == leader })
	a.baits.hold(s.now.Add(jamSettle), replica.Envelope{To: others, Message: s.signBatch(s.view, true, boot...)})
	s.acted(workload.Jam, "boot")
}
