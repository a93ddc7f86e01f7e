package liar

import (
	"maps"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/cert"
	"github.com/cairn-sdn/cairn/internal/ident"
	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// A run is more blocks than a controller fetches without going into catch-up.
	runBlocks, runEvery = 140, 65 * time.Millisecond
	// runsAhead bounds the runs that have no certificate.
	runsAhead = 3
	// The victims' pings are answered late, since they take that round trip off a report's wait.
	// After outrunWarmUp they have come to expect it.
	latePong, outrunWarmUp = 400 * time.Millisecond, 600 * time.Millisecond
)

// outrun, as leader, sends long runs of empty blocks to a bare quorum, and only their certificates to
// the other controllers. Those are then for ever catching up, and no term ends without one of them.
// It keeps its commit votes to itself, so that nobody else can make a certificate. Its replica would
// propose no such blocks, and is frozen until the term ends.
type outrun struct {
	began time.Time
	pongs delayLine
	// tip is its newest block, and counter that of its replica's newest vote.
	tip     cert.Header
	counter uint64

	running bool
	next    time.Time
	heard   []replica.Received
	open    map[ident.Hash]*run
	// withheld is the newest certificate, which the voters get one run later than the victims.
	withheld *pb.Certificate
}

// run is the block that is to be certified for a run, and the commit votes for it.
type run struct {
	header cert.Header
	votes  []*pb.Vote
}

func (a *outrun) hear(s *scene, event replica.Event) replica.Event {
	if !a.running {
		return event
	}
	switch e := event.(type) {
	case replica.Submitted:
	case replica.Received:
		m := e.Message
		if m.GetTermEnd().GetTerm() >= a.tip.Term || m.GetPing().GetTerm() > a.tip.Term || m.GetPing().GetCommitted().GetEpoch() > a.tip.Epoch {
			a.running, s.frozen = false, false
			a.began = s.now // Its replica must learn of the new term before it runs again.
			return event
		}
		a.heard = append(a.heard, e)
	default:
		s.belated = append(s.belated, event)
	}
	return nil
}

func (a *outrun) speak(s *scene) {
	honest := s.honest()
	victims := honest[max(0, len(honest)-(s.roster.N()-s.roster.Quorum())):]
	if !a.running {
		a.prepare(s)
	}
	if s.frozen = a.running; a.running {
		var voters []ident.Member
		for _, m := range s.roster.Members {
			if m.ID != s.Signer.ID && !slices.Contains(victims, m.ID) {
				voters = append(voters, m.ID)
			}
		}
		a.answer(s, voters, victims)
		if s.every(runEvery, &a.next) && len(a.open) < runsAhead {
			a.propose(s, voters, victims)
		}
	}
	s.rewrite(func(e replica.Envelope) []replica.Envelope {
		if e.Message.GetPong() == nil || len(e.To) != 1 || !slices.Contains(victims, e.To[0]) {
			return []replica.Envelope{e}
		}
		a.pongs.hold(s.now.Add(latePong), e)
		s.acted(workload.Outrun, "pong")
		return nil
	})
	a.pongs.release(s)
}

// prepare follows the replica, and takes over from it after one of its proposals.
func (a *outrun) prepare(s *scene) {
	if a.began.IsZero() {
		a.began = s.now
	}
	proposed := false
	for _, record := range s.out.Store {
		a.counter = max(a.counter, record.GetVote().GetStamp().GetCounter())
		if h, ok := s.proposal(blockMessage(record.GetBlock())); ok {
			a.tip, proposed = h, true
		}
	}
	if proposed && a.tip.NextRoster.IsZero() && s.now.Sub(a.began) >= outrunWarmUp {
		a.running, a.heard, a.open, a.withheld = true, nil, map[ident.Hash]*run{}, nil
	}
}

func (a *outrun) propose(s *scene, voters, victims []ident.Member) {
	var block *pb.PeerMessage
	for i := range runBlocks {
		h := a.tip
		h.Parent, h.ParentRoot, h.Height, h.Opening = h.Hash(), h.Root, h.Height+1, ident.Hash{}
		h.Time, h.Entries = max(h.Time, s.now.UnixMicro()), cert.ListHash(nil)
		a.tip, block = h, s.signBlock(h, nil, nil)
		s.sendTo(voters, block)
		if i == runBlocks-2 {
			s.sendTo(voters, voteMessage(a.vote(s, cert.Prepare)))
			a.open[h.Hash()] = &run{h, []*pb.Vote{a.vote(s, cert.Commit)}}
		}
	}
	s.sendTo(victims, block) // So that they find the leader at work whenever they have caught up.
	s.acted(workload.Outrun, "run")
}

func (a *outrun) vote(s *scene, kind pb.VoteKind) *pb.Vote {
	h, hash := &a.tip, a.tip.Hash()
	return s.Signer.SignVote(&pb.Vote{
		Kind: kind, Epoch: h.Epoch, Term: h.Term, Height: h.Height, Block: hash[:],
		Stamp: &pb.Stamp{Incarnation: h.Incarnation, Pardon: h.Pardon, Counter: a.counter},
	})
}

// answer does what little the frozen replica's peers need of it.
func (a *outrun) answer(s *scene, voters, victims []ident.Member) {
	for _, e := range a.heard {
		if ping := e.Message.GetPing(); ping != nil {
			s.sendTo([]ident.Member{e.From}, &pb.PeerMessage{Kind: &pb.PeerMessage_Pong{Pong: &pb.Pong{Nonce: ping.Nonce, Voting: true}}})
		}
		v := e.Message.GetVote()
		hash, _ := ident.HashOf(v.GetBlock()) // No run has the zero hash.
		r := a.open[hash]
		if r == nil || v.Kind != cert.Commit || slices.ContainsFunc(r.votes, func(w *pb.Vote) bool { return w.Member == v.Member }) {
			continue
		}
		if r.votes = append(r.votes, v); len(r.votes) < s.roster.Quorum() {
			continue
		}
		if a.withheld != nil {
			s.sendTo(voters, certificateMessage(a.withheld))
		}
		a.withheld = &pb.Certificate{Kind: cert.Commit, Header: r.header.Bytes(), Votes: cert.Endorsements(r.votes)}
		s.sendTo(victims, certificateMessage(a.withheld))
		s.acted(workload.Outrun, "certificate")
		maps.DeleteFunc(a.open, func(_ ident.Hash, o *run) bool { return o.header.Height <= r.header.Height })
	}
	a.heard = nil
}
