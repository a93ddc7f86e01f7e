package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// restart decides whether a controller may vote.
//
// Every start probes the peers, and takes the highest term and lock among them. Enough of them to make a quorum must answer,
// each with its own memory. If anyone shows a vote that the disk does not know, its promises are lost, and the
// controller votes again only as a new incarnation, once the others have committed its rejoin.
//
// A disk cannot show that it is current, and old disks would vouch for each other. So the watermark judges it, and if a reboot has
// taken that, more peers must answer: so many that they include a sound signer of each certificate that holds this controller's vote.
//
// A lost vote may have reached only one peer, so the rest get two heartbeats more to answer. Waiting longer
// while the others commit would gain nothing: when a lost vote can do harm, liars can stop them.
type restart struct {
	incarnation uint64
	// lost says why the promises cannot be relied on, or is empty.
	lost string
	// host is where the incarnation last began to vote, if the disk says.
	host *pb.Host
	// current is set once the disk is taken to hold every vote of its incarnation, unless it is lost. Only then is the watermark moved.
	current bool
	// forgot is the counter of a lost vote that somebody has shown. The watermark goes on showing it.
	forgot uint64
	// nonce names the open probe. Answered lists the peers that have answered it, and remembering those of them that have their memory.
	nonce                 uint64
	answered, remembering []ident.Member
	open                  bool
	// quorate is when enough had answered.
	quorate time.Duration
	// shown is the highest certified block in their answers. Only a head that has reached it can show
	// that the disk's incarnation has been replaced.
	shown cert.Mark
	// rejoin is the pending request for a new incarnation. It is never stored: a disk that knew it
	// could be restored after that incarnation had voted.
	rejoin *evidence.Entry
}

func (s *restart) probing() bool { return s.open && s.lost == "" }

// mustRejoin says why the controller may not vote as the incarnation that its disk holds, or is empty.
func (r *Replica) mustRejoin() string {
	if r.restart.lost == "" && r.moved() {
		return movedWhy
	}
	return r.restart.lost
}

// judgeDisk holds the disk to the watermark.
func (r *Replica) judgeDisk(w durable.Watermark, state *durable.State) {
	if path := r.host.GetWatermark(); path != "" && path == r.restart.host.GetWatermark() {
		w.Written = max(w.Written, r.core.Counter()) // It has voted nowhere else. A command has raised the counter.
	}
	age := w.Judge(state)
	if r.restart.current = age == durable.Current; age == durable.Old && r.restart.lost == "" {
		r.lose(fmt.Sprintf("its disk is old: it has cast vote %d since this machine started, and the disk knows of %d", w.Synced, r.core.Counter()))
	}
}

// watermark returns where the watermark belongs once all that has been stored is synced, or nil if it must stay.
func (r *Replica) watermark() *durable.Watermark {
	s := &r.restart
	if s.forgot == 0 && (!s.current || s.lost != "") {
		return nil
	}
	counter := max(r.core.Counter(), s.forgot)
	return &durable.Watermark{Epoch: r.roster().Epoch, Incarnation: s.incarnation, Synced: counter, Written: counter}
}

// answersNeeded returns how many peers must answer the probe. Of a certificate's other signers f may lie or have old disks too.
func (r *Replica) answersNeeded() int {
	roster := r.roster()
	if r.restart.current {
		return roster.Quorum() - 1
	}
	return answersAfterReboot(roster)
}

func answersAfterReboot(roster *cert.Roster) int {
	return max(roster.Quorum()-1, roster.N()-roster.Quorum()+roster.F()+1)
}

func (r *Replica) quorumAnswered() bool { return len(r.restart.remembering) >= r.roster().Quorum()-1 }

func (r *Replica) startProbe() {
	s := &r.restart
	s.nonce, s.answered, s.remembering, s.open = r.random.Uint64(), nil, nil, true
}

func (r *Replica) probe() {
	if s := &r.restart; s.probing() {
		silent := slices.DeleteFunc(slices.Clone(r.core.Others()), func(m ident.Member) bool { return slices.Contains(s.remembering, m) })
		r.send(silent, &pb.PeerMessage{Kind: &pb.PeerMessage_Probe{Probe: &pb.Probe{Nonce: s.nonce}}})
	}
}

// onProbe answers even while this controller's own probe is open, or all could wait for each other.
func (r *Replica) onProbe(from ident.Member, p *peer, probe *pb.Probe) {
	reply := &pb.ProbeReply{Nonce: probe.GetNonce(), Epoch: r.roster().Epoch, Remembers: r.mustRejoin() == "", TermEnd: r.core.TermEnd()}
	reply.Lock, _ = r.core.Lock()
	reply.Commit, _ = r.core.Target()
	reply.Yours = p.newest
	r.sendTo(from, &pb.PeerMessage{Kind: &pb.PeerMessage_ProbeReply{ProbeReply: reply}})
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
		if err := r.onCertificate(from, c); err != nil {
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
	r.findForgotten(r.roster().Member(from).Name, yours)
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

// pastCounter reports whether an unverified vote claims to be one of this incarnation's that its disk does not know.
func (r *Replica) pastCounter(e *pb.Endorsement) bool {
	return ident.Member(e.GetMember()) == r.self.ID && e.Stamp.GetIncarnation() == r.restart.incarnation && e.Stamp.GetCounter() > r.core.Counter()
}

// findForgotten gives up the controller's promises if it did sign such a vote. One from before a recovery binds nobody: the
// operators may have gone on from an old disk, and whoever kept that vote could then stop the controller at each start.
// Only the first that looks forgotten is verified, since an honest holder has no false one before a true one.
func (r *Replica) findForgotten(holder string, votes []*pb.Vote) {
	i := slices.IndexFunc(votes, func(v *pb.Vote) bool {
		return v.GetEpoch() >= r.roster().LastRecovery && r.pastCounter(&pb.Endorsement{Member: v.GetMember(), Stamp: v.GetStamp()})
	})
	if i >= 0 && r.restart.lost == "" && cert.VerifyVote(r.self.Cluster, r.roster().Key(r.self.ID), votes[i]) == nil {
		r.restart.forgot = votes[i].Stamp.Counter
		r.lose(fmt.Sprintf("its disk is old: %s holds its vote %d, and the disk knows of %d", holder, r.restart.forgot, r.core.Counter()))
	}
}

func (r *Replica) belowShown() bool { return r.restart.shown.After(r.core.Base().Header.Mark()) }

func (r *Replica) lose(why string) {
	r.restart.lost = why
	r.core.Suspend()
	r.storeMemory()
}

// advanceRestart lets the controller vote as soon as it may.
func (r *Replica) advanceRestart() {
	s := &r.restart
	if s.probing() && r.quorumAnswered() && len(s.answered) >= r.answersNeeded() {
		until := s.quorate + 2*r.limits.Pulse
		if s.open = len(s.remembering) < r.roster().N()-1 && r.awake < until; s.open {
			r.wakeWhen(until)
		}
	}
	if !r.member() || r.halted() || r.departed() || !r.core.Base().Checked() || r.disk.unsaved && r.mustRejoin() == "" {
		r.core.Suspend()
		return
	}
	named := r.head.View.Standing(r.self.ID).Incarnation
	if s.lost == "" && named != s.incarnation {
		r.lose("its disk is of an incarnation that the cluster does not name")
	}
	if r.mustRejoin() != "" {
		r.rejoin(named)
	}
	if r.mustRejoin() == "" && !s.open && !r.belowShown() && !r.core.Voting() && !r.meeting() && !r.canvassing() && !r.undecided() {
		r.settleHere()
		r.peers.freshness.Forget()
		r.core.Enfranchise(s.incarnation)
		if !s.current { // A sync sets the watermark. Votes wait for it, even those that are only sent again.
			s.current, r.disk.dirty, r.disk.sync = true, true, true
		}
		r.heartbeat = r.now
	}
}

// rejoin asks for a new incarnation in place of the one that the head names, and takes it up once
// the head names that. By then the controller has caught up to the block that holds the request.
func (r *Replica) rejoin(named uint64) {
	s := &r.restart
	if s.rejoin != nil && s.rejoin.Rejoin.Incarnation == named {
		if !r.disk.unsaved {
			s.incarnation, s.lost, s.open, s.rejoin, s.forgot = named, "", false, nil, 0
			r.settleHere()
			r.storeMemory()
		}
		return
	}
	// A request that waited at the peers for a quorum would outlive this run, and disown the right folder when that returns.
	if r.behind() || !r.peers.freshness.Advancing(r.head.Header.Mark(), r.roster().Quorum()) {
		return
	}
	if s.rejoin == nil || s.rejoin.Rejoin.Replaces != named {
		raw := evidence.SignRejoin(r.self.Cluster, r.self.Key, &pb.Rejoin{Member: uint32(r.self.ID), Replaces: named, Incarnation: r.random.Uint64()})
		s.rejoin, _ = evidence.Parse(raw) // It was just made.
	}
	// The home holds it already, unless another request took its place or there was no room.
	_ = r.home.Submit(r.awake, s.rejoin)
}
