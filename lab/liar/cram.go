package liar

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// These are about as many of the smallest reports as cuts may enclose: 20,000 a second, with a few batches in waiting.
const cramEvery, cramCount, cramAhead = time.Millisecond, 25, 24

// cram has a lying leader fill its cuts. While a fellow leads, it gives that one alone short batches of a stolen key's reports,
// or else of its own rejoins. The leader encloses them, and heeds nobody who is behind. So the voters must check them
// all, in the very block that waits for them, though they never acked one.
type cram struct {
	next  time.Time
	stock stock
	// chain leads from the newest cut's position to the tip, in that term. The replica's own batches never leave.
	chain []lanes.Position
	term  uint64
}

func (*cram) hear(s *scene, event replica.Event) replica.Event {
	e, _ := event.(replica.Received)
	if lane := s.inTerm(e.Message); s.leading() && lane.GetAcks().GetBehind() {
		acks := &pb.LaneMessage_Acks{Acks: &pb.Acks{Held: lane.GetAcks().Held, Echoed: lane.GetAcks().Echoed}}
		e.Message = &pb.PeerMessage{Kind: &pb.PeerMessage_Lane{Lane: &pb.LaneMessage{Epoch: lane.Epoch, Term: lane.Term, Kind: acks}}}
		return e
	}
	return event
}

func (a *cram) speak(s *scene) {
	every, count, leader := cramEvery, cramCount, s.out.Status.Leader
	if s.Gentle {
		every, count = gentleEvery, gentleBurst
	}
	if s.leading() || !s.lies(leader) || len(s.lane.branch) == 0 {
		return
	}
	s.withhold(func(m *pb.PeerMessage) bool {
		id, ok := s.batchID(m)
		return ok && id.Owner == s.Signer.ID
	})
	if i := slices.Index(a.chain, s.lane.branch[0]); i >= 0 && a.term == s.term() {
		a.chain = a.chain[i:]
	} else {
		a.chain, a.term = []lanes.Position{s.lane.branch[0]}, s.term()
	}
	if !s.every(every, &a.next) || len(a.chain) > cramAhead {
		return
	}
	source, how := a.stock.rejoins, "rejoin"
	if s.loot != nil {
		source, how = a.stock.reports, "report"
	}
	b := s.signBatch(s.view, source(s, count)...)
	id := lanes.ID{Owner: s.Signer.ID, From: a.chain[len(a.chain)-1], Length: b.length, Digest: lanes.Digest(b.Batch, b.length)}
	a.chain = append(a.chain, id.To())
	epoch, term := s.roster.Epoch, s.term()
	s.sendTo([]ident.Member{leader}, lanes.SealedBatchMessage(epoch, term, id, b.Batch, lanes.Seal(s.Signer, epoch, term, id)))
	s.acted(workload.Cram, how)
}
