package replica

import (
	"errors"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/consensus"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/replica/lag"
	"github.com/cairn-sdn/cairn/internal/replica/pace"
	"github.com/cairn-sdn/cairn/internal/replica/police"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// peers holds what a controller knows of the others.
type peers struct {
	known     map[ident.Member]*peer
	freshness pace.Freshness
	stalls    pace.Stalls
	// attendance also judges the controller's own votes, whose record is own.
	attendance pace.Attendance
	own        pace.Health
	// lags are the meter's readings at the last heartbeat.
	meter lag.Meter
	lags  lag.Lags
	// settled is a certificate that every peer in good touch has had time to apply, and settling the next.
	settled, settling cert.Mark
	// witnessed is set while a peer's newest vote has not been stored.
	witnessed bool
	// spoke is when the controller last said something to everyone.
	spoke time.Duration
}

// peer is all that is known of one member, for the judging of leaders, standbys and operators alike.
type peer struct {
	pace.Health
	pace.Contact
	id    ident.Member
	heard time.Time
	// missed has the members whose votes it says that it does not get.
	missed []uint32
	// voting and far are its own word.
	voting, far bool
	// budget pays for all that it has the controller do in vain, and finedConvicted says that it was convicted at its last offence.
	budget         *police.Budget
	finedConvicted bool
	// exposedUntil is when a proof against it that has not committed stops counting.
	exposedUntil time.Duration
	// nextAmnesty is when its debt may next be written off.
	nextAmnesty time.Duration
	// ackedAt is when it last sent acks, and all since keptUpAt have said that it is behind.
	ackedAt, keptUpAt time.Duration
	// stored is the head that it last claimed to have on disk.
	stored durable.Place
	// nextTestimony is when it may have another testimony judged, and nextHead when it is shown an old head again.
	nextTestimony, nextHead time.Duration
	// newest is its newest vote or handover, unverified: only the peer itself will ever check it.
	newest *pb.Vote
}

func (r *Replica) peer(id ident.Member) *peer {
	p := r.peers.known[id]
	if p == nil {
		p = &peer{id: id, Contact: pace.Contact{Spoke: r.awake, Replied: r.awake}, budget: police.NewBudget(r.roster().F())}
		r.peers.known[id] = p
	}
	return p
}

func (r *Replica) peersThat(test func(*peer) bool) []ident.Member {
	return slices.DeleteFunc(slices.Clone(r.core.Others()), func(id ident.Member) bool { return !test(r.peer(id)) })
}

func (r *Replica) receive(from ident.Member, m *pb.PeerMessage) {
	if from == r.self.ID || r.roster().Member(from) == nil {
		return
	}
	p := r.peer(from)
	if !r.admit(p, m) {
		return
	}
	r.hear(p)
	if r.halted() && !heedsWhenHalted(m) {
		return
	}
	if err := r.dispatch(from, p, m); err != nil {
		r.offence(from, err)
	}
}

// hungUp notes that a peer's process has most likely ended. If it leads, there is nothing to wait for.
func (r *Replica) hungUp(from ident.Member) {
	if r.roster().Member(from) == nil {
		return
	}
	r.peer(from).Gone = true
}

// dispatch passes on a message that has been admitted.
func (r *Replica) dispatch(from ident.Member, p *peer, m *pb.PeerMessage) error {
	// Nothing of these is kept, or whoever takes them drops the padding of what is.
	switch k := m.GetKind().(type) {
	case *pb.PeerMessage_Ping:
		r.onPing(from, k.Ping)
		return nil
	case *pb.PeerMessage_Pong:
		r.onPong(from, p, k.Pong)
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
		r.recovery.follower.Receive(r.now, from, k.CatchupReply)
		return nil
	}
	switch m = cert.Bare(m); k := m.GetKind().(type) {
	case nil:
		return errors.New("unknown kind of message")
	case *pb.PeerMessage_Probe:
		p.voting = false // It has just started, and its last pong was of an earlier life.
		r.onProbe(from, p, k.Probe)
	case *pb.PeerMessage_ProbeReply:
		return r.onProbeReply(from, k.ProbeReply)
	case *pb.PeerMessage_Certificate:
		return r.onCertificate(from, k.Certificate)
	case *pb.PeerMessage_Later:
		r.onLater(p, k.Later)
	case *pb.PeerMessage_Fork:
		return r.onFork(p, k.Fork)
	case *pb.PeerMessage_EpochNews:
		r.onDecision(k.EpochNews.GetDecision())
		return r.onNews(k.EpochNews.GetChanges())
	case *pb.PeerMessage_CatchupRequest:
		r.serve(from, k.CatchupRequest)
	case *pb.PeerMessage_Fetch:
		size, err := r.core.Serve(from, k.Fetch)
		p.budget.Charge(r.awake, police.Serving(size))
		return err
	case *pb.PeerMessage_Handover:
		r.witness(p, k.Handover.GetVote())
		return r.core.Receive(from, m)
	case *pb.PeerMessage_Vote:
		if r.attend(&p.Health, k.Vote); k.Vote.GetKind() != cert.Complaint {
			r.witness(p, k.Vote)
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

// attend counts only prepare votes, as a far controller often has a block's certificate before it could vote to commit.
func (r *Replica) attend(voter *pace.Health, v *pb.Vote) {
	if v.GetKind() == cert.Prepare {
		r.peers.attendance.Voted(voter, v.Height)
	}
}

// witness keeps a peer's newest vote, to show it if it restarts. A recovery from an old disk can set its counter back.
func (r *Replica) witness(p *peer, v *pb.Vote) {
	old, stamp := p.newest.GetStamp(), v.GetStamp()
	newer := stamp.GetIncarnation() != old.GetIncarnation() || stamp.GetCounter() > old.GetCounter() || v.GetEpoch() > p.newest.GetEpoch()
	if newer && cert.CheckVote(v) == nil && ident.Member(v.Member) == p.id {
		p.newest, r.peers.witnessed = v, true
	}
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
	r.measure()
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
		if !r.getsVotesOf(r.peer(id)) {
			pong.Missed = append(pong.Missed, uint32(id))
		}
	}
	m := &pb.PeerMessage{Kind: &pb.PeerMessage_Pong{Pong: pong}}
	// A controller whose disk hangs cannot lead, and is passed over if it does not answer.
	if r.awake-r.disk.moved > r.limits.Heartbeat {
		r.afterPendingSync(consensus.Message{To: []ident.Member{from}, Body: m})
	} else {
		r.sendTo(from, m)
	}
}

func (r *Replica) onPong(from ident.Member, p *peer, pong *pb.Pong) {
	r.peers.meter.Pong(from, pong.GetNonce())
	if trip, ok := r.peers.freshness.Answer(r.now, r.awake, from, pong.GetNonce(), markOf(pong.GetLock()), pong.GetVoting()); ok {
		p.Answered(trip, time.Duration(pong.GetQuorumTrip())*time.Microsecond)
		p.voting, p.far, p.Replied = pong.GetVoting(), pong.GetFar(), r.awake
		p.missed = slices.Clone(pong.GetMissed()[:min(len(pong.GetMissed()), r.roster().N())])
	}
}

func wireMark(m cert.Mark) *pb.Mark { return &pb.Mark{Epoch: m.Epoch, Term: m.Term, Height: m.Height} }

func markOf(m *pb.Mark) cert.Mark {
	return cert.Mark{Epoch: m.GetEpoch(), Term: m.GetTerm(), Height: m.GetHeight()}
}
