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
// An answer may be seconds old, as one to a HeadStart is. It need only be later than the start, which its nonce shows.
//
// A lost vote may have reached only one peer, so the rest get two heartbeats more to answer. Waiting longer
// while the others commit would gain nothing: when a lost vote can do harm, liars can stop them.
type restart struct {
	*shared
	disk       *disk
	peers      *peers
	catchingUp *catchingUp

	incarnation uint64
	// lost says why the promises cannot be relied on, or is empty.
	lost string
	// host is where the incarnation last began to vote, if the disk says, and here is where it runs now.
	host, here *pb.Host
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
func (s *restart) mustRejoin() string {
	if s.lost == "" && s.moved() {
		return movedWhy
	}
	return s.lost
}

// judgeDisk holds the disk to the watermark.
func (s *restart) judgeDisk(w durable.Watermark, state *durable.State) {
	if path := s.here.GetWatermark(); path != "" && path == s.host.GetWatermark() {
		w.Written = max(w.Written, s.core.Counter()) // It has voted nowhere else. A command has raised the counter.
	}
	age := w.Judge(state)
	if s.current = age == durable.Current; age == durable.Old && s.lost == "" {
		s.lose(fmt.Sprintf("its disk is old: it has cast vote %d since this machine started, and the disk knows of %d", w.Synced, s.core.Counter()))
	}
}

// watermark returns where the watermark belongs once all that has been stored is synced, or nil if it must stay.
func (s *restart) watermark() *durable.Watermark {
	if s.forgot == 0 && (!s.current || s.lost != "") {
		return nil
	}
	counter := max(s.core.Counter(), s.forgot)
	return &durable.Watermark{Epoch: s.roster().Epoch, Incarnation: s.incarnation, Synced: counter, Written: counter}
}

// answersNeeded returns how many peers must answer the probe. Of a certificate's other signers f may lie or have old disks too.
func (s *restart) answersNeeded() int {
	roster := s.roster()
	if s.current {
		return roster.Quorum() - 1
	}
	return answersAfterReboot(roster)
}

func answersAfterReboot(roster *cert.Roster) int {
	return max(roster.Quorum()-1, roster.N()-roster.Quorum()+roster.F()+1)
}

func (s *restart) quorumAnswered() bool { return len(s.remembering) >= s.roster().Quorum()-1 }

func (s *restart) startProbe() {
	s.nonce, s.answered, s.remembering, s.open = s.random.Uint64(), nil, nil, true
}

func (s *restart) probe() {
	if s.probing() {
		silent := slices.DeleteFunc(slices.Clone(s.core.Others()), func(m ident.Member) bool { return slices.Contains(s.remembering, m) })
		s.send(silent, probeMessage(s.nonce))
	}
}

func probeMessage(nonce uint64) *pb.PeerMessage {
	return &pb.PeerMessage{Kind: &pb.PeerMessage_Probe{Probe: &pb.Probe{Nonce: nonce}}}
}

// onProbe answers even while this controller's own probe is open, or all could wait for each other.
func (s *restart) onProbe(from ident.Member, p *peer, probe *pb.Probe) {
	reply := &pb.ProbeReply{Nonce: probe.GetNonce(), Epoch: s.roster().Epoch, Remembers: s.mustRejoin() == "", TermEnd: s.core.TermEnd()}
	reply.Lock, _ = s.core.Lock()
	reply.Commit, _ = s.core.Target()
	reply.Yours = p.newest
	s.sendTo(from, &pb.PeerMessage{Kind: &pb.PeerMessage_ProbeReply{ProbeReply: reply}})
}

// pastCounter reports whether an unverified vote claims to be one of this incarnation's that its disk does not know.
func (s *restart) pastCounter(e *pb.Endorsement) bool {
	return ident.Member(e.GetMember()) == s.self.ID && e.Stamp.GetIncarnation() == s.incarnation && e.Stamp.GetCounter() > s.core.Counter()
}

// findForgotten gives up the controller's promises if it did sign such a vote. One from before a recovery binds nobody: the
// operators may have gone on from an old disk, and whoever kept that vote could then stop the controller at each start.
// Only the first that looks forgotten is verified, since an honest holder has no false one before a true one.
func (s *restart) findForgotten(holder string, votes []*pb.Vote) {
	i := slices.IndexFunc(votes, func(v *pb.Vote) bool {
		return v.GetEpoch() >= s.roster().LastRecovery && s.pastCounter(&pb.Endorsement{Member: v.GetMember(), Stamp: v.GetStamp()})
	})
	if i >= 0 && s.lost == "" && cert.VerifyVote(s.self.Cluster, s.roster().Key(s.self.ID), votes[i]) == nil {
		s.forgot = votes[i].Stamp.Counter
		s.lose(fmt.Sprintf("its disk is old: %s holds its vote %d, and the disk knows of %d", holder, s.forgot, s.core.Counter()))
	}
}

func (s *restart) belowShown() bool { return s.shown.After(s.core.Base().Header.Mark()) }

func (s *restart) lose(why string) {
	s.lost = why
	s.core.Suspend()
	s.disk.storeMemory()
}

// askToRejoin asks for a new incarnation in place of the one that the head names, and takes it up once
// the head names that. By then the controller has caught up to the block that holds the request.
func (s *restart) askToRejoin(named uint64) {
	if s.rejoin != nil && s.rejoin.Rejoin.Incarnation == named {
		if !s.disk.unsaved {
			s.incarnation, s.lost, s.open, s.rejoin, s.forgot = named, "", false, nil, 0
			s.settleHere()
			s.disk.storeMemory()
		}
		return
	}
	// A request that waited at the peers for a quorum would outlive this run, and disown the right folder when that returns.
	if s.catchingUp.behind() || !s.peers.freshness.Advancing(s.head.Header.Mark(), s.roster().Quorum()) {
		return
	}
	if s.rejoin == nil || s.rejoin.Rejoin.Replaces != named {
		raw := evidence.SignRejoin(s.self.Cluster, s.self.Key, &pb.Rejoin{Member: uint32(s.self.ID), Replaces: named, Incarnation: s.random.Uint64()})
		s.rejoin, _ = evidence.Parse(raw) // It was just made.
	}
	// The home holds it already, unless another request took its place or there was no room.
	_ = s.home.Submit(s.awake, s.rejoin)
}
