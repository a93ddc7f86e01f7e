package replica

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/catchup"
	"github.com/cairn-sdn/cairn/internal/replica/consensus"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// recovery is catch-up, in both directions, and the wait for an epoch's last blocks.
type recovery struct {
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
func (r *Replica) behind() bool { return r.recovery.follower.Active() || !r.core.Base().Checked() }

// catchUp drives the follower. The core fetches a few missing blocks by itself; the follower takes
// over when there are many, or the core gets nowhere.
func (r *Replica) catchUp() {
	c := &r.recovery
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
	far := !base.Checked() || target.Height > base.Header.Height+consensus.Reach || r.awake-c.moved > patience
	if end := r.missedEnd(); end != nil {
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
func (r *Replica) missedEnd() *certified {
	c, epoch := &r.recovery, r.head.Header.Epoch
	if epoch+1 != r.roster().Epoch || c.follower.Leaping() {
		return nil
	}
	if end := readCommit(r.lineage.End(epoch)); end != nil && !c.wanted.After(end.header.Mark()) {
		return end
	}
	return nil
}

func (r *Replica) follow(out catchup.Output) {
	for _, request := range out.Requests {
		r.showHead(r.peer(request.To))
		r.sendTo(request.To, &pb.PeerMessage{Kind: &pb.PeerMessage_CatchupRequest{CatchupRequest: request.Request}})
	}
	for _, job := range out.Jobs {
		r.start(Normal, func() finished {
			result := job()
			return func(r *Replica) { r.recovery.follower.Done(r.now, result) }
		})
	}
	for _, o := range out.Offences {
		r.offence(o.Member, o.Err)
	}
	r.wakeAt(out.Wake)
	if out.Advance != nil {
		r.advance(out.Advance)
	}
}

// advance adopts a version that the follower has checked against its certificate.
func (r *Replica) advance(a *catchup.Advance) {
	head := a.Head
	r.haltIfTooOld(head.View.Rules().Within(r.chain.checker.Rules))
	ended := head.Header.Epoch != r.roster().Epoch
	if ended && (a.Blocks == nil || r.missedEnd() == nil) || r.halted() {
		return
	}
	for _, b := range a.Blocks {
		r.store(&pb.Record{Kind: &pb.Record_Block{Block: b}})
	}
	if a.Blocks != nil {
		r.store(&pb.Record{Kind: &pb.Record_Commit{Commit: head.Certificate}})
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
func (r *Replica) serve(to ident.Member, request *pb.CatchupRequest) {
	job := r.recovery.server.Serve(r.now, to, request)
	if job == nil {
		return
	}
	r.start(Normal, func() finished {
		m := &pb.PeerMessage{Kind: &pb.PeerMessage_CatchupReply{CatchupReply: job()}}
		return func(r *Replica) { r.sendBulk([]ident.Member{to}, m) }
	})
}
