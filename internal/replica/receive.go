package replica

import (
	"errors"
	"slices"

	"github.com/cairn-sdn/cairn/internal/replica/consensus"
	"github.com/cairn-sdn/cairn/internal/replica/derive"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/replica/lag"
	"github.com/cairn-sdn/cairn/internal/replica/police"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func (r *Replica) receive(from ident.Member, m *pb.PeerMessage) {
	if from == r.self.ID || r.roster().Member(from) == nil {
		return
	}
	p := r.peers.of(from)
	if !r.admit(p, m) {
		return
	}
	r.peers.hear(p)
	if r.halted() && !heedsWhenHalted(m) {
		return
	}
	if err := r.dispatch(from, p, m); err != nil {
		r.peers.offence(from, err)
	}
}

// dispatch passes on a message that has been admitted.
func (r *Replica) dispatch(from ident.Member, p *peer, m *pb.PeerMessage) error {
	// Nothing of these is kept, or whoever takes them drops the padding of what is.
	switch k := m.GetKind().(type) {
	case *pb.PeerMessage_Ping:
		r.onPing(from, k.Ping)
		return nil
	case *pb.PeerMessage_Pong:
		if r.peers.onPong(from, p, k.Pong); p.Trip > 0 {
			r.catchingUp.follower.Measured(from, p.Trip)
		}
		return nil
	case *pb.PeerMessage_Stored:
		p.stored = durable.Place{Epoch: k.Stored.GetEpoch(), Height: k.Stored.GetHeight()}
		return nil
	case *pb.PeerMessage_Lane:
		if acks := k.Lane.GetAcks(); acks != nil {
			if !acks.Behind || r.awake-p.ackedAt > r.limits.Promise/2 {
				p.keptUpAt = r.awake
			}
			p.ackedAt = r.awake
		}
		r.followTerm()
		return r.lanes.Receive(r.awake, from, k.Lane)
	case *pb.PeerMessage_Block:
		return r.core.Receive(from, m)
	case *pb.PeerMessage_CatchupReply:
		r.catchingUp.follower.Receive(r.now, from, k.CatchupReply)
		return nil
	}
	switch m = cert.Bare(m); k := m.GetKind().(type) {
	case nil:
		return errors.New("unknown kind of message")
	case *pb.PeerMessage_Probe:
		p.voting = false // It has just started, and its last pong was of an earlier life.
		r.restart.onProbe(from, p, k.Probe)
	case *pb.PeerMessage_ProbeReply:
		return r.onProbeReply(from, k.ProbeReply)
	case *pb.PeerMessage_Certificate:
		return r.forks.onCertificate(from, k.Certificate)
	case *pb.PeerMessage_Later:
		r.witnesses.onLater(p, k.Later)
	case *pb.PeerMessage_Fork:
		return r.witnesses.onFork(p, k.Fork)
	case *pb.PeerMessage_EpochNews:
		r.recoveryOrder.onDecision(k.EpochNews.GetDecision())
		return r.onNews(k.EpochNews.GetChanges())
	case *pb.PeerMessage_CatchupRequest:
		r.catchingUp.serve(from, k.CatchupRequest)
	case *pb.PeerMessage_Fetch:
		size, err := r.core.Serve(from, k.Fetch)
		p.budget.Charge(r.awake, police.Serving(size))
		return err
	case *pb.PeerMessage_Handover:
		r.peers.keepVote(p, k.Handover.GetVote())
		return r.core.Receive(from, m)
	case *pb.PeerMessage_Vote:
		if r.peers.attend(&p.Health, k.Vote); k.Vote.GetKind() != cert.Complaint {
			r.peers.keepVote(p, k.Vote)
		} else if k.Vote.Epoch == r.roster().Epoch {
			// Whoever complains may only have missed the newest certificate, or the end of the term.
			r.core.Update(from, k.Vote.Term, true)
		}
		return r.core.Receive(from, m)
	default:
		return r.core.Receive(from, m)
	}
	return nil
}

func (r *Replica) ping() {
	r.status.CutOff = r.reviewBudgets()
	_, target := r.core.Target()
	_, lock := r.core.Lock()
	r.peers.settled, r.peers.settling = r.peers.settling, target
	nonce := r.random.Uint64()
	r.peers.freshness.Ask(r.now, r.awake, nonce, lock)
	ping := func(nonce uint64) *pb.PeerMessage {
		return &pb.PeerMessage{Kind: &pb.PeerMessage_Ping{Ping: &pb.Ping{Nonce: nonce, Term: r.core.Term(), Committed: wireMark(target)}}}
	}
	r.send(r.core.Others(), ping(nonce))
	var bulk []ident.Member
	if r.peers.lags, bulk = r.peers.meter.Ping(nonce, r.core.Others()); bulk != nil {
		r.out.Send = append(r.out.Send, Envelope{To: bulk, Message: ping(lag.BulkNonce(nonce)), Bulk: true})
	}
	r.monitor.measure()
}

// onPing brings a peer that has fallen behind up to date, and tells it this controller's lock.
func (r *Replica) onPing(from ident.Member, ping *pb.Ping) {
	switch theirs := markOf(ping.GetCommitted()); {
	case theirs.Epoch < r.roster().Epoch:
		r.showEpochs(from, theirs.Epoch)
	case theirs.Epoch == r.roster().Epoch:
		r.core.Update(from, ping.Term, r.peers.settled.After(theirs))
	}
	_, lock := r.core.Lock()
	pong := &pb.Pong{Nonce: ping.GetNonce(), Lock: wireMark(lock), Voting: r.core.Voting(), QuorumTrip: r.monitor.claim, Far: r.monitor.far}
	for _, id := range r.core.Others() {
		if !r.peers.getsVotesOf(r.peers.of(id)) {
			pong.Missed = append(pong.Missed, uint32(id))
		}
	}
	m := &pb.PeerMessage{Kind: &pb.PeerMessage_Pong{Pong: pong}}
	// A controller whose disk hangs cannot lead, and is passed over if it does not answer.
	if r.awake-r.disk.moved > r.limits.Heartbeat {
		r.disk.afterPendingSync(consensus.Message{To: []ident.Member{from}, Body: m})
	} else {
		r.sendTo(from, m)
	}
}

// admit is the one place that decides whether a peer's message is used. What the peer cannot pay for is dropped, and is no
// offence: the network can hold back any amount of an honest peer's messages, and deliver them at once.
func (r *Replica) admit(p *peer, m *pb.PeerMessage) bool {
	switch price, reserve := police.Price(m); {
	case r.peers.standing(p) == police.CutOff:
	case r.peers.standing(p) == police.Shunned:
		p.budget.Charge(r.awake, price)
		r.search(p, m.GetLane().GetBatch().GetBatch())
	case p.budget.Affords(r.awake, price+reserve):
		p.budget.Charge(r.awake, price)
		return true
	case reserve == 0:
		r.doubt(p.id, errUseless)
	}
	return false
}

// search looks into a shunned peer's batch, if there is one, so that a lesser offence is no shelter from conviction.
func (r *Replica) search(p *peer, b *pb.Batch) {
	if ident.Member(b.GetMember()) == p.id && !r.convicted(p.id) && r.charges.named(b) != nil {
		length := min(evidence.Work(len(b.Entries))*2*evidence.ReportWork, sampleLength)
		p.budget.Charge(r.awake, police.Checking(length))
		r.chain.checker.Add(r.arrived(derive.Sample(b, length)))
	}
}

// reviewBudgets returns the peers that the driver need not read. The controller may need one that has mended its ways, and no pardon can
// commit without it. So if the others that talk are no quorum, each debtor starts afresh, once in the time of the longest debt. And without a quorum
// none owes more than a fine.
func (r *Replica) reviewBudgets() (cutOff []ident.Member) {
	h := r.monitor.hearing()
	needed := 1+len(r.peers.that(func(p *peer) bool { return !r.peers.banned(p) && !h.Silent(&p.Contact) })) < r.roster().Quorum()
	for _, id := range r.core.Others() {
		p, limit := r.peers.of(id), police.MostDebt
		if needed && r.peers.banned(p) && r.awake >= p.nextAmnesty {
			p.budget, p.nextAmnesty = police.NewBudget(r.roster().F()), r.awake+police.MostDebt
		}
		if !r.now.Before(r.status.FreshUntil) {
			limit = police.Fine
		}
		if p.budget.Limit(r.awake, limit); r.peers.standing(p) == police.CutOff {
			cutOff = append(cutOff, id)
		}
	}
	return cutOff
}

func (r *Replica) onProbeReply(from ident.Member, reply *pb.ProbeReply) error {
	s := &r.restart
	// A peer in a later epoch leads the way there in answer to a ping, and is then asked again.
	if !s.probing() || reply.GetNonce() != s.nonce || reply.Epoch > r.roster().Epoch || slices.Contains(s.remembering, from) {
		return nil
	}
	yours := []*pb.Vote{reply.Yours}
	for _, c := range []*pb.Certificate{reply.Commit, reply.Lock} {
		if c == nil {
			continue
		}
		if err := r.forks.onCertificate(from, c); err != nil {
			return err
		}
		if h, err := cert.ParseHeader(c.Header); err == nil && len(c.Votes) <= cert.MaxMembers {
			yours = append(cert.Votes(c, &h), yours...)
		}
	}
	if reply.TermEnd != nil {
		if err := r.core.EndTerm(reply.TermEnd); err != nil {
			return err
		}
	}
	s.findForgotten(r.roster().Member(from).Name, yours)
	if !slices.Contains(s.answered, from) {
		s.answered = append(s.answered, from)
	}
	if reply.Remembers {
		if s.remembering = append(s.remembering, from); len(s.remembering) == r.roster().Quorum()-1 {
			s.quorate = r.awake
		}
	}
	_, s.shown = r.core.Target()
	return nil
}
