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
// A request to rejoin can outlive its run, and be locked when the right folder is back. No later block is then open to that folder's
// incarnation, and the new one may not start on a mere lock. But the watermark shows that the new one has never voted. So the folder takes
// it as a second name: one voter with one memory, which signs with whichever the view at its lock names.
// No other folder may. It would not know what the replaced incarnation has promised, or which terms that has opened since the request.
//
// A lost vote may have reached only one peer, so the rest get two heartbeats more to answer. Waiting longer
// while the others commit would gain nothing: when a lost vote can do harm, liars can stop them.
type restart struct {
	*shared
	disk       *disk
	peers      *peers
	catchingUp *catchingUp

	// incarnation is the one that it signs as, and alias the disk's other one, or 0.
	incarnation, alias uint64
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
	// asked is the new incarnation that this run or an earlier one has asked for in place of replaces, or 0. Only the watermark
	// keeps it: a disk that knew it could be restored after that incarnation had voted.
	asked, replaces uint64
	// entitled is set if this run may take that up: it has asked itself, or has started with the memory of the one that is replaced.
	entitled bool
	// rejoin is this run's request. It waits for the sync that is numbered noted.
	rejoin *evidence.Entry
	noted  uint64
	// mark is the watermark as the driver has it.
	mark durable.Watermark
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
	s.mark, s.asked, s.replaces = w, w.Asked, w.Replaces
	if path := s.here.GetWatermark(); path != "" && path == s.host.GetWatermark() {
		w.Written = max(w.Written, s.core.Counter()) // It has voted nowhere else. A command has raised the counter.
	}
	age := w.Judge(state)
	if s.current = age == durable.Current; age == durable.Old && s.lost == "" {
		s.lose(fmt.Sprintf("its disk is old: it has cast vote %d since this machine started, and the disk knows of %d", w.Synced, s.core.Counter()))
	}
	s.entitled = s.mustRejoin() == "" && s.holds(w.Replaces)
}

// watermark returns where the watermark belongs once all that has been stored is synced, or nil if it must stay.
func (s *restart) watermark() *durable.Watermark {
	switch counter := max(s.core.Counter(), s.forgot); {
	case s.forgot != 0 || s.current && s.lost == "":
		s.mark = durable.Watermark{Epoch: s.roster().Epoch, Incarnation: s.incarnation, Synced: counter, Written: counter}
		if s.alias != 0 && s.alias == s.named() { // A copy from before the request knows only this one.
			s.mark.Incarnation = s.alias
		}
	case s.mark.Asked == s.asked:
		return nil
	}
	s.mark.Asked, s.mark.Replaces = s.asked, s.replaces
	return new(s.mark)
}

// named returns the incarnation that the head names.
func (s *restart) named() uint64 { return s.head.View.Standing(s.self.ID).Incarnation }

// holds reports whether the disk is of an incarnation.
func (s *restart) holds(incarnation uint64) bool {
	return incarnation == s.incarnation || incarnation != 0 && incarnation == s.alias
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
	return ident.Member(e.GetMember()) == s.self.ID && s.holds(e.Stamp.GetIncarnation()) && e.Stamp.GetCounter() > s.core.Counter()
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
	if s.entitled && s.asked != 0 && s.asked == named {
		if !s.disk.unsaved {
			// An earlier run's request may have been overtaken by a later one, so the probe goes on.
			s.lost, s.open, s.forgot = "", s.open && s.rejoin == nil, 0
			s.incarnation, s.alias, s.asked, s.rejoin = named, 0, 0, nil
			s.settleHere()
			s.disk.storeMemory()
		}
		return
	}
	// A request that waited at the peers for a quorum would outlive this machine's boot, and disown the right folder when that returns.
	if s.catchingUp.behind() || !s.peers.freshness.Advancing(s.head.Header.Mark(), s.roster().Quorum()) {
		return
	}
	if s.rejoin == nil || s.rejoin.Rejoin.Replaces != named {
		s.asked, s.replaces, s.entitled = s.random.Uint64(), named, true
		s.disk.sync, s.noted = true, s.disk.asked+1
		raw := evidence.SignRejoin(s.self.Cluster, s.self.Key, &pb.Rejoin{Member: uint32(s.self.ID), Replaces: named, Incarnation: s.asked})
		s.rejoin, _ = evidence.Parse(raw) // It was just made.
	}
	if s.disk.done >= s.noted {
		_ = s.home.Submit(s.awake, s.rejoin) // The home holds it already, unless another request took its place or there was no room.
	}
}

// followLock lets a controller that votes sign as the incarnation that its lock calls for, if that is its own.
// The disk keeps only the present one's last prepare vote, so that must bind it no more.
func (s *restart) followLock(named uint64) {
	if s.asked == 0 && s.alias == 0 || !s.core.Voting() || s.core.Bound() {
		return
	}
	switch wanted := s.core.Expected(); {
	case wanted == 0 || wanted == s.incarnation:
		return
	case wanted == s.alias:
		s.incarnation, s.alias = wanted, s.incarnation
	case wanted == s.asked && s.entitled:
		s.incarnation, s.alias, s.asked, s.rejoin = wanted, named, 0, nil
	default:
		return
	}
	s.disk.storeMemory()
	s.core.Enfranchise(s.incarnation)
}
