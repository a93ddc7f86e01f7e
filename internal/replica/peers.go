package replica

import (
	"slices"
	"time"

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
	*shared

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
	// bulkDown is the driver's last word.
	bulkDown []ident.Member
}

// peer is all that is known of one member, for the judging of leaders, standbys and operators alike.
type peer struct {
	pace.Health
	pace.Contact
	id    ident.Member
	heard time.Time
	// bulkAt is when it was last heard while its connection for bulk worked, or first heard after a silence.
	bulkAt time.Duration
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

func (ps *peers) of(id ident.Member) *peer {
	p := ps.known[id]
	if p == nil {
		p = &peer{id: id, bulkAt: ps.awake, Contact: pace.Contact{Spoke: ps.awake, Replied: ps.awake}, budget: police.NewBudget(ps.roster().F())}
		ps.known[id] = p
	}
	return p
}

func (ps *peers) that(test func(*peer) bool) []ident.Member {
	return slices.DeleteFunc(slices.Clone(ps.core.Others()), func(id ident.Member) bool { return !test(ps.of(id)) })
}

// hungUp notes that a peer's process has most likely ended. If it leads, there is nothing to wait for.
func (ps *peers) hungUp(from ident.Member) {
	if ps.roster().Member(from) == nil {
		return
	}
	ps.of(from).Gone = true
}

// attend counts only prepare votes, as a far controller often has a block's certificate before it could vote to commit.
func (ps *peers) attend(voter *pace.Health, v *pb.Vote) {
	if v.GetKind() == cert.Prepare {
		ps.attendance.Voted(voter, v.Height)
	}
}

// keepVote keeps a peer's newest vote, to show it if it restarts. A recovery from an old disk can set its counter back.
func (ps *peers) keepVote(p *peer, v *pb.Vote) {
	old, stamp := p.newest.GetStamp(), v.GetStamp()
	newer := stamp.GetIncarnation() != old.GetIncarnation() || stamp.GetCounter() > old.GetCounter() || v.GetEpoch() > p.newest.GetEpoch()
	if newer && cert.CheckVote(v) == nil && ident.Member(v.Member) == p.id {
		p.newest, ps.witnessed = v, true
	}
}

func (ps *peers) onPong(from ident.Member, p *peer, pong *pb.Pong) {
	ps.meter.Pong(from, pong.GetNonce())
	if trip, ok := ps.freshness.Answer(ps.now, ps.awake, from, pong.GetNonce(), markOf(pong.GetLock()), pong.GetVoting()); ok {
		p.Answered(trip, time.Duration(pong.GetQuorumTrip())*time.Microsecond)
		p.voting, p.far, p.Replied = pong.GetVoting(), pong.GetFar(), ps.awake
		p.missed = slices.Clone(pong.GetMissed()[:min(len(pong.GetMissed()), ps.roster().N())])
	}
}

func wireMark(m cert.Mark) *pb.Mark { return &pb.Mark{Epoch: m.Epoch, Term: m.Term, Height: m.Height} }

func markOf(m *pb.Mark) cert.Mark {
	return cert.Mark{Epoch: m.GetEpoch(), Term: m.GetTerm(), Height: m.GetHeight()}
}

func (ps *peers) lied(p *peer) bool {
	return ps.convicted(p.id) || ps.banned(p) || ps.awake < p.exposedUntil
}

func (ps *peers) sendBulk(to []ident.Member, m *pb.PeerMessage) {
	ps.meter.SentBulk(to)
	ps.out.Send = append(ps.out.Send, Envelope{To: to, Message: m, Bulk: true})
}

// takeAttendance notes the votes and commits of these effects, and reports whether the others commit without this controller.
func (ps *peers) takeAttendance() bool {
	a, own := &ps.attendance, &ps.own
	for _, e := range ps.out.Send {
		ps.attend(own, e.Message.GetVote())
	}
	if len(ps.out.Commits) > 0 {
		a.Final(ps.now, ps.head.Header.Version(), ps.limits.Promise)
	}
	if ps.status.Phase != Voting {
		a.Excuse(own)
	}
	return a.Absent(own)
}

func (ps *peers) getsVotesOf(p *peer) bool {
	return p.voting && !ps.attendance.Absent(&p.Health) && ps.heardLately(p) && !ps.halfConnected(p)
}

func (ps *peers) heardLately(p *peer) bool { return ps.now.Sub(p.heard) <= 2*ps.limits.Promise }

// halfConnected reports whether a peer has long been heard without its connection for bulk. It votes only while all batches are short.
func (ps *peers) halfConnected(p *peer) bool { return p.Spoke-p.bulkAt > 2*ps.limits.Promise }

func (ps *peers) describe() []Peer {
	list := make([]Peer, len(ps.core.Others()))
	for i, id := range ps.core.Others() {
		p := ps.of(id)
		list[i] = Peer{ID: id, Heard: p.heard, RoundTrip: p.Trip, Voting: ps.getsVotesOf(p), HalfConnected: ps.halfConnected(p) && ps.heardLately(p), Missed: p.missed}
	}
	return list
}
