package catchup

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/backoff"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/replica/lag"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// minStall is how long a way of catching up may gain nothing before a transfer
// of the newest target replaces it. It doubles each time that this happens.
const (
	minStall = 2 * time.Second
	maxStall = time.Minute
)

// Follower catches up with a target. Call Poll after any other method, and at
// Output.Wake.
type Follower struct {
	// PreferBlocks makes it take blocks for as long as peers hold them, even when
	// pieces would be quicker. An archive needs that.
	PreferBlocks bool
	// Patience is how long it then waits for the peers that have not said that they lack the blocks,
	// once enough others have.
	Patience time.Duration
	// EachView makes it give the view after each block, which costs a hash for each.
	EachView bool
	// SkipLinks makes it give views without their derived links, which then cost nothing to keep in step.
	SkipLinks bool

	self    ident.Member
	roster  *cert.Roster // of the target's epoch
	servers *cert.Roster
	peers   []*peer
	target  durable.Head // without its view
	have    cert.Header
	active  bool

	runs     runs
	transfer *transfer // nil while runs are fetched
	gained   time.Time // when it last got anything, or changed its way
	stall    time.Duration
	reached  *Advance // checked, and not yet handed over
	failure  error
	lastID   uint64
	local    int // bytes that have come from its own site
	out      Output
}

// Output is what a Follower needs done.
type Output struct {
	Requests []Request
	// Jobs may run at once on any goroutines. Each result must be given to Done.
	Jobs     []func() Result
	Advance  *Advance
	Offences []Offence
	// Wake is when to poll again if nothing happens sooner, or zero for never.
	Wake time.Time
}

// Request is a message for a peer. It may be lost.
type Request struct {
	To      ident.Member
	Request *pb.CatchupRequest
}

// Advance is a newer final version, checked and whole.
type Advance struct {
	// Blocks lead from the head given to Poll to this one. They are nil after a
	// transfer of pieces.
	Blocks []*pb.Block
	// Views has the view after each of the blocks, if EachView is set.
	Views []*view.View
	Head  durable.Head
}

// Offence is a wrong answer.
type Offence struct {
	Member ident.Member
	Err    error
}

// Result is the outcome of a job.
type Result struct {
	apply func(f *Follower, now time.Time)
}

// NewFollower returns an idle follower. A mirror, which is no member, passes 0 as self. Requests count
// up from random, or a late answer to an earlier process would pass for a wrong answer to this one.
func NewFollower(self ident.Member, random uint64) *Follower {
	return &Follower{self: self, lastID: random}
}

// Want sets the target, unless a later one is set. The caller has verified c,
// which is nil if the target is an anchor. The roster is of the target's epoch.
func (f *Follower) Want(now time.Time, roster *cert.Roster, target cert.Header, c *pb.Certificate) {
	f.WantFrom(now, roster, roster, target, c)
}

// WantFrom is Want, with the members of a later epoch as the peers to ask.
func (f *Follower) WantFrom(now time.Time, servers, roster *cert.Roster, target cert.Header, c *pb.Certificate) {
	if f.roster != nil && durable.Compare(&target, &f.target.Header) < 0 {
		return
	}
	if f.roster == nil || f.roster.Epoch != roster.Epoch || f.servers.Epoch != servers.Epoch {
		f.roster = roster
		f.meet(servers)
	}
	if !f.active {
		f.active, f.stall = true, minStall
		if now.Sub(f.gained) > minStall { // The links may have changed since the last catch-up.
			for _, p := range f.peers {
				p.window = newWindow(p.window.remote)
			}
		}
		f.restart(now)
	}
	f.target = durable.Head{Header: target, Certificate: c}
}

// meet takes on an epoch's peers, and drops all that was under way in the last.
func (f *Follower) meet(roster *cert.Roster) {
	f.servers, f.peers, f.active, f.reached = roster, nil, false, nil
	self := roster.Member(f.self)
	for i := range roster.Members {
		// Each follower starts with another peer.
		if m := &roster.Members[(i+int(f.self))%roster.N()]; m.ID != f.self {
			f.peers = append(f.peers, newPeer(m.ID, m.Site, self == nil || m.Site != self.Site))
		}
	}
}

// restart abandons the present way of catching up. Its answers and results are ignored.
func (f *Follower) restart(now time.Time) {
	f.transfer, f.runs, f.gained = nil, runs{}, now
	for _, p := range f.peers {
		p.open, p.rest, p.saysGone, p.lacked, p.stretch = nil, time.Time{}, false, false, stretch{}
	}
}

// outageLag is more than a queue sheds in one heartbeat. Where it ends at once the peer was out of reach, and what it was asked is lost.
const outageLag = 4

// SetLags gives the peers' lags, in heartbeats of that length. A peer that lags has that much longer to answer, and is
// that much later asked for what another has yet to send. Poll after it, at each heartbeat.
func (f *Follower) SetLags(lags lag.Lags, heartbeat time.Duration) {
	slack := func(l lag.Lag) time.Duration { return time.Duration(l.Patience()-1) * heartbeat }
	for _, p := range f.peers {
		before := p.slack
		if p.slack = slack(lags[p.id]); p.slack == 0 && before >= slack(outageLag) {
			p.abandon()
		}
	}
}

// Active reports whether the follower was short of its target when last polled,
// or has been given one since.
func (f *Follower) Active() bool { return f.active }

// Receive takes a peer's reply. One that was not asked for is ignored.
func (f *Follower) Receive(now time.Time, from ident.Member, reply *pb.CatchupReply) {
	i := slices.IndexFunc(f.peers, func(p *peer) bool { return p.id == from })
	if i < 0 {
		return
	}
	p := f.peers[i]
	r := p.answered(reply.GetId())
	if r == nil {
		return
	}
	size := reply.SizeVT()
	if !p.window.remote {
		f.local += size
	}
	p.restUntil(now.Add(p.window.answered(size, f.local-r.local, now.Sub(r.sent))))
	switch {
	case reply.GetLack() == gone, reply.GetLack() == notYet:
		p.lacks(now, r, reply.GetLack())
	case r.part != nil && reply.GetPiece() != nil:
		f.receivePiece(p, r, reply.GetPiece())
	case r.part == nil && reply.GetRun() != nil:
		f.receiveRun(now, p, r, reply.GetRun())
	default:
		p.close(r)
		f.blame(now, p, errors.New("it is not of the kind asked for"))
	}
}

// Done takes the result of a job.
func (f *Follower) Done(now time.Time, r Result) { r.apply(f, now) }

func (f *Follower) blame(now time.Time, p *peer, err error) {
	if p.id == f.self { // Its own Stock does not follow its head.
		return
	}
	p.shunned = now.Add(liarRest)
	f.out.Offences = append(f.out.Offences, Offence{p.id, fmt.Errorf("a wrong answer in catch-up: %w", err)})
}

// Poll returns what to do next, given the newest final version that the caller
// holds. The caller adopts any Advance before it polls again. Without a view it gets only blocks, and without a header nothing yet.
func (f *Follower) Poll(now time.Time, have durable.Head) Output {
	if a := f.reached; a != nil && durable.Compare(&a.Head.Header, &have.Header) > 0 {
		if a.Blocks != nil {
			a.Blocks = above(a.Blocks, a.Head.Header.Height, have.Header.Height)
			a.Views = a.Views[max(0, len(a.Views)-len(a.Blocks)):]
		}
		f.out.Advance, have = a, a.Head
	}
	f.reached, f.have = nil, have.Header
	if f.active && durable.Compare(&f.have, &f.target.Header) >= 0 {
		f.active, f.failure = false, nil
		f.restart(now)
	}
	if f.active {
		f.pursue(now, have)
	}
	out := f.out
	f.out = Output{}
	return out
}

func (f *Follower) pursue(now time.Time, have durable.Head) {
	for _, p := range f.peers {
		p.expire(now)
	}
	if have.View != nil || have.Header.Epoch == 0 {
		f.chooseWay(now, have)
	}
	if f.transfer != nil {
		f.fetchPieces(now, have)
	} else {
		f.fetchRuns(now, have)
	}
	f.wakeAt(now, f.gained.Add(f.stall))
	for _, p := range f.peers {
		f.wakeAt(now, p.readyAt(now))
		for _, r := range p.open {
			f.wakeAt(now, r.sent.Add(p.timeout+p.slack))
		}
	}
}

// chooseWay starts a transfer of the newest target if the present way leads nowhere.
func (f *Follower) chooseWay(now time.Time, have durable.Head) {
	t := f.transfer
	if t != nil && durable.Compare(&f.have, &t.head.Header) >= 0 {
		f.restart(now)
		t = nil
	}
	if f.runs.applying != nil || t != nil && t.building {
		f.gained = now
		return
	}
	stalled := now.Sub(f.gained) >= f.stall
	// As many may be silent as a quorum can spare, which for some sizes is one more than may lie.
	stuck := stalled || f.left(func(p *peer) bool { return p.lacked }) <= f.servers.N()-f.servers.Quorum()
	if t == nil && f.PreferBlocks {
		stuck = f.blocksAreGone(now)
	}
	if t == nil && (stuck || f.have.Epoch != f.target.Header.Epoch || f.runs.failed) ||
		t != nil && stuck && t.head.Header.Root != f.target.Header.Root {
		if stalled {
			f.stall = backoff.Doubling{Longest: maxStall}.Next(f.stall)
		}
		f.restart(now)
		f.transfer = newTransfer(f.target, have)
	}
}

// left counts the peers that are not ruled out.
func (f *Follower) left(ruledOut func(*peer) bool) (n int) {
	for _, p := range f.peers {
		if !ruledOut(p) {
			n++
		}
	}
	return n
}

func (f *Follower) wakeAt(now, t time.Time) {
	if t.After(now) && (f.out.Wake.IsZero() || t.Before(f.out.Wake)) {
		f.out.Wake = t
	}
}

// ask sends a request about the block at a place, and holds a place for its answer.
func (f *Follower) ask(now time.Time, p *peer, at durable.Place, r *request, message *pb.CatchupRequest) {
	f.lastID++
	message.Id, message.Epoch, message.Height = f.lastID, at.Epoch, at.Height
	r.id, r.sent, r.local = f.lastID, now, f.local
	p.pace.AllowN(now, 1)
	p.open = append(p.open, r)
	f.out.Requests = append(f.out.Requests, Request{p.id, message})
}

// Progress is how far a follower has come.
type Progress struct {
	// Have and Target are versions.
	Have, Target uint64
	// Done and Total are bytes of the view during a transfer of pieces, and otherwise 0.
	Done, Total int64
	// Err is the last failure that no peer can be blamed for.
	Err error
}

// Progress says how far the follower has come.
func (f *Follower) Progress() Progress {
	p := Progress{Have: f.have.Version(), Target: f.target.Header.Version(), Err: f.failure}
	if f.transfer != nil {
		p.Done, p.Total = f.transfer.assembler.Progress()
	}
	return p
}

// String describes the progress for an operator.
func (p Progress) String() string {
	s := fmt.Sprintf("at version %d of %d", p.Have, p.Target)
	if p.Total > 0 {
		s += fmt.Sprintf(", with %d%% of a %.1f MiB view", 100*p.Done/p.Total, float64(p.Total)/(1<<20))
	}
	if p.Err != nil {
		s += fmt.Sprintf(" (%v)", p.Err)
	}
	return s
}
