package replica

import (
	"cmp"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/catchup"
	"github.com/cairn-sdn/cairn/internal/replica/consensus"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// maxUnfinal is how many blocks a controller may make on its way to a target before catching up would be quicker.
const maxUnfinal = 3 * consensus.Reach

// catchingUp is catch-up, in both directions, and the wait for an epoch's last blocks.
type catchingUp struct {
	*shared

	server   *catchup.Server
	follower *catchup.Follower
	// wanted is the follower's target.
	wanted cert.Mark
	// moved is when the head last moved, or had nowhere to move to.
	moved time.Duration
	// next is the verified lineage of an epoch that has begun elsewhere, to be entered at the latest at nextBy.
	next   *cert.Lineage
	nextBy time.Duration
	// void says why the order that leads to the lineage refused was not followed. Those who follow it offer it again and again.
	void    error
	refused *cert.Lineage
}

// behind reports whether the controller is too far back to follow the log block by block.
func (c *catchingUp) behind() bool { return c.follower.Active() || !c.core.Base().Checked() }

// hurrying reports whether a checkpoint had better wait, because the controller has just started and is catching up.
// The driver asks again.
func (c *catchingUp) hurrying() bool { return c.behind() && c.awake < 3*startPatience }

// catchUp drives the follower. The core fetches a few missing blocks by itself; the follower takes
// over when there are many, or the core gets nowhere.
func (r *Replica) catchUp() {
	c := &r.catchingUp
	base := r.core.Base()
	certificate, target := r.core.Target()
	// A controller that has blocks to check is slow, not stuck.
	if base.Checked() && (target.Height <= base.Header.Height || r.chain.busy()) {
		c.moved = r.awake
	}
	// At a high rate each of the follower's steps takes long. If that moved its target, it would chase the head for ever.
	patience := 3 * r.limits.Heartbeat
	if c.follower.Active() {
		patience = 2 * r.limits.Promise
	}
	// The head moves only when the target is reached, so the gap that matters is that above the blocks already made.
	made := base.Header.Height
	if newest := r.core.Newest(); newest != nil {
		made = min(newest.Header.Height, made+maxUnfinal)
	}
	far := !base.Checked() || target.Height > made+consensus.Reach || r.awake-c.moved > patience
	if end := r.catchingUp.missedEnd(); end != nil {
		c.follower.WantFrom(r.now, r.roster(), r.lineage.At(end.header.Epoch), end.header, end.Certificate)
	} else if far && (target != c.wanted || !c.follower.Active()) {
		header := base.Header
		if certificate != nil {
			header, _ = cert.ParseHeader(certificate.Header) // It has been verified.
		}
		c.wanted = target
		c.follower.Want(r.now, r.roster(), header, certificate)
	}
	if c.follower.Active() {
		r.follow(c.follower.Poll(r.now, r.head))
	}
	r.haltIfTooOld(c.follower.Progress().Err)
	r.core.PauseFetching(c.follower.Active())
}

// missedEnd returns the last block of the epoch before this one, if the head is of that epoch and blocks may yet lead there.
// They cannot cross to the next epoch, so any later target takes a transfer.
func (c *catchingUp) missedEnd() *certified {
	epoch := c.head.Header.Epoch
	if epoch+1 != c.roster().Epoch || c.follower.Leaping() {
		return nil
	}
	if end := readCommit(c.lineage.End(epoch)); end != nil && !c.wanted.After(end.header.Mark()) {
		return end
	}
	return nil
}

func (r *Replica) follow(out catchup.Output) {
	for _, request := range out.Requests {
		r.forks.showHead(r.peers.of(request.To))
		r.sendTo(request.To, catchupMessage(request.Request))
	}
	for _, job := range out.Jobs {
		r.start(Normal, func() finished {
			result := job()
			return func(r *Replica) { r.catchingUp.follower.Done(r.now, result) }
		})
	}
	for _, o := range out.Offences {
		r.peers.offence(o.Member, o.Err)
	}
	r.wakeAt(out.Wake)
	if out.Advance != nil {
		r.advance(out.Advance)
	}
}

func catchupMessage(request *pb.CatchupRequest) *pb.PeerMessage {
	return &pb.PeerMessage{Kind: &pb.PeerMessage_CatchupRequest{CatchupRequest: request}}
}

// advance adopts a version that the follower has checked against its certificate.
func (r *Replica) advance(a *catchup.Advance) {
	head := a.Head
	r.haltIfTooOld(head.View.Rules().Within(r.chain.checker.Rules))
	ended := head.Header.Epoch != r.roster().Epoch
	if ended && (a.Blocks == nil || r.catchingUp.missedEnd() == nil) || r.halted() {
		return
	}
	for _, b := range a.Blocks {
		r.disk.store(&pb.Record{Kind: &pb.Record_Block{Block: b}})
	}
	if a.Blocks != nil {
		r.disk.store(&pb.Record{Kind: &pb.Record_Commit{Commit: head.Certificate}})
	} else {
		r.disk.unsaved, r.disk.saving = true, false
		r.core.Suspend()
	}
	commit := Commit{Head: head, Blocks: a.Blocks, CaughtUp: true}
	if ended {
		r.publish(commit)
		if commit = (Commit{Head: head.Enter(r.lineage), CaughtUp: true}); commit.Head.Header == head.Header {
			return
		}
	}
	r.core.Rebase(commit.Head.Header, commit.Head.Certificate, emptyBlock(commit.Head.View))
	r.publish(commit)
	r.reached()
}

// serve answers a peer that is catching up, behind this controller's own votes.
func (c *catchingUp) serve(to ident.Member, request *pb.CatchupRequest) {
	job := c.server.Serve(c.now, to, request)
	if job == nil {
		return
	}
	c.start(Normal, func() finished {
		m := &pb.PeerMessage{Kind: &pb.PeerMessage_CatchupReply{CatchupReply: job()}}
		return func(r *Replica) { r.peers.sendBulk([]ident.Member{to}, m) }
	})
}

func (c *catchingUp) newestKnown() *cert.Lineage { return cmp.Or(c.next, c.lineage) }
