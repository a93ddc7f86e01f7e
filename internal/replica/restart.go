package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// restart decides whether a controller may vote.
//
// A disk cannot show that it is current, so every start probes the peers. If enough of them to make
// a quorum answer, each with its own memory, and none holds a vote that the disk does not know, the
// controller has the highest term and lock among them and may vote. Otherwise its promises are lost,
// and it votes again only as a new incarnation, once the others have committed its rejoin.
//
// A lost vote may have reached only one peer, so the rest get two heartbeats more to answer. Waiting longer
// while the others commit would gain nothing: when a lost vote can do harm, liars can stop them.
type restart struct {
	incarnation uint64
	// lost says why the promises cannot be relied on, or is empty.
	lost string
	// nonce names the open probe, and answered lists the peers with memory that have answered it.
	nonce    uint64
	answered []ident.Member
	open     bool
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

func (r *Replica) startProbe() {
	r.restart.nonce, r.restart.answered, r.restart.open = r.random.Uint64(), nil, true
}

func (r *Replica) probe() {
	if s := &r.restart; s.probing() {
		silent := slices.DeleteFunc(slices.Clone(r.core.Others()), func(m ident.Member) bool { return slices.Contains(s.answered, m) })
		r.send(silent, &pb.PeerMessage{Kind: &pb.PeerMessage_Probe{Probe: &pb.Probe{Nonce: s.nonce}}})
	}
}

// onProbe answers even while this controller's own probe is open, or all could wait for each other.
func (r *Replica) onProbe(from ident.Member, p *peer, probe *pb.Probe) {
	reply := &pb.ProbeReply{Nonce: probe.GetNonce(), Epoch: r.roster().Epoch, Remembers: r.restart.lost == "", TermEnd: r.core.TermEnd()}
	reply.Lock, _ = r.core.Lock()
	reply.Commit, _ = r.core.Target()
	reply.Yours = p.newest
	r.sendTo(from, &pb.PeerMessage{Kind: &pb.PeerMessage_ProbeReply{ProbeReply: reply}})
}

func (r *Replica) onProbeReply(from ident.Member, reply *pb.ProbeReply) error {
	s := &r.restart
	// A peer in a later epoch leads the way there in answer to a ping, and is then asked again.
	if !s.probing() || reply.GetNonce() != s.nonce || reply.Epoch > r.roster().Epoch || slices.Contains(s.answered, from) {
		return nil
	}
	yours := []*pb.Vote{reply.Yours}
	for _, c := range []*pb.Certificate{reply.Commit, reply.Lock} {
		if c == nil {
			continue
		}
		if err := r.core.Learn(c); err != nil {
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
	if i := slices.IndexFunc(yours, r.forgotten); i >= 0 {
		r.lose(fmt.Sprintf("its disk is old: %s holds its vote %d, and the disk knows of %d",
			r.roster().Member(from).Name, yours[i].Stamp.Counter, r.core.Counter()))
	} else if reply.Remembers {
		s.answered = append(s.answered, from)
		if len(s.answered) == r.roster().Quorum()-1 {
			s.quorate = r.awake
		}
		_, s.shown = r.core.Target()
	}
	return nil
}

// forgotten reports whether this incarnation signed a vote that its disk does not know.
func (r *Replica) forgotten(v *pb.Vote) bool {
	return ident.Member(v.GetMember()) == r.self.ID && v.Stamp.GetIncarnation() == r.restart.incarnation &&
		v.Stamp.GetCounter() > r.core.Counter() && cert.VerifyVote(r.self.Cluster, r.roster().Key(r.self.ID), v) == nil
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
	if n := len(s.answered); s.probing() && n >= r.roster().Quorum()-1 {
		until := s.quorate + 2*r.limits.Pulse
		if s.open = n < r.roster().N()-1 && r.awake < until; s.open {
			r.wakeWhen(until)
		}
	}
	if !r.member() || !r.core.Base().Checked() || r.disk.unsaved && s.lost == "" {
		r.core.Suspend()
		return
	}
	named := r.head.View.Standing(r.self.ID).Incarnation
	if s.lost == "" && named != s.incarnation {
		r.lose("its disk is of an incarnation that the cluster does not name")
	}
	if s.lost != "" {
		r.rejoin(named)
	}
	if s.lost == "" && !s.open && !r.belowShown() && !r.core.Voting() {
		r.peers.freshness.Forget()
		r.core.Enfranchise(s.incarnation)
		r.heartbeat = r.now
	}
}

// rejoin asks for a new incarnation in place of the one that the head names, and takes it up once
// the head names that. By then the controller has caught up to the block that holds the request.
func (r *Replica) rejoin(named uint64) {
	s := &r.restart
	if s.rejoin != nil && s.rejoin.Rejoin.Incarnation == named {
		if !r.disk.unsaved {
			s.incarnation, s.lost, s.open, s.rejoin = named, "", false, nil
			r.storeMemory()
		}
		return
	}
	if r.behind() || r.now.Sub(r.chain.committed) > r.limits.Promise {
		return
	}
	if s.rejoin == nil || s.rejoin.Rejoin.Replaces != named {
		raw := evidence.SignRejoin(r.self.Cluster, r.self.Key, &pb.Rejoin{Member: uint32(r.self.ID), Replaces: named, Incarnation: r.random.Uint64()})
		s.rejoin, _ = evidence.Parse(raw) // It was just made.
	}
	// The home holds it already, unless another request took its place or there was no room.
	_ = r.home.Submit(r.awake, s.rejoin)
}
