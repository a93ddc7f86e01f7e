package sim

import (
	"fmt"
	"strings"

	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Kinds is a set of kinds of message.
type Kinds uint32

// The kinds of message. Requests go with their answers.
const (
	Cuts Kinds = 1 << iota
	Prepares
	Commits
	Complaints
	Handovers
	Acks
	Blocks
	Certificates
	TermEnds
	EpochChanges
	Fetches
	Batches
	Pings
	Probes
	Transfers
	Stores

	AllKinds = Stores<<1 - 1
)

// KindOf returns a message's kind, or no kind.
func KindOf(m *pb.PeerMessage) Kinds {
	switch k := m.GetKind().(type) {
	case *pb.PeerMessage_Block:
		return Blocks
	case *pb.PeerMessage_Vote:
		return voteKinds[k.Vote.GetKind()]
	case *pb.PeerMessage_Handover:
		return Handovers
	case *pb.PeerMessage_Certificate:
		return Certificates
	case *pb.PeerMessage_TermEnd:
		return TermEnds
	case *pb.PeerMessage_EpochNews:
		return EpochChanges
	case *pb.PeerMessage_Fetch:
		return Fetches
	case *pb.PeerMessage_Lane:
		return kindOfLane(k.Lane)
	case *pb.PeerMessage_Ping, *pb.PeerMessage_Pong:
		return Pings
	case *pb.PeerMessage_Probe, *pb.PeerMessage_ProbeReply:
		return Probes
	case *pb.PeerMessage_CatchupRequest, *pb.PeerMessage_CatchupReply:
		return Transfers
	case *pb.PeerMessage_Stored:
		return Stores
	}
	return 0
}

func kindOfLane(m *pb.LaneMessage) Kinds {
	switch m.GetKind().(type) {
	case *pb.LaneMessage_Batch:
		return Batches
	case *pb.LaneMessage_Acks:
		return Acks
	case *pb.LaneMessage_Cut, *pb.LaneMessage_Rival:
		return Cuts
	case *pb.LaneMessage_Fetch:
		return Fetches
	}
	return 0
}

var voteKinds = map[pb.VoteKind]Kinds{cert.Prepare: Prepares, cert.Commit: Commits, cert.Complaint: Complaints}

// stamped returns the vote or handover in a message, or nil. A complaint is neither.
func stamped(m *pb.PeerMessage) *pb.Vote {
	if KindOf(m)&(Prepares|Commits) != 0 {
		return m.GetVote()
	}
	return m.GetHandover().GetVote()
}

func cutMark(c *pb.Cut) cert.Mark { return cert.Mark{Epoch: c.Epoch, Term: c.Term, Height: c.Height} }

func childOf(parent *lanes.Cut, time int64, batches ...*pb.CutBatch) *pb.Cut {
	p := parent.Wire
	return &pb.Cut{
		Epoch: p.Epoch, Term: p.Term, Height: p.Height + 1, Parent: parent.Hash[:], Time: max(time, p.Time), Stamp: p.Stamp,
		From: lanes.WirePositions(parent.To), Batches: batches,
	}
}

func signedCut(s cert.Signer, c *pb.Cut) *pb.PeerMessage {
	return lanes.CutMessage(c.Epoch, c.Term, lanes.SignCut(s, c))
}

func voteMessage(v *pb.Vote) *pb.PeerMessage {
	return &pb.PeerMessage{Kind: &pb.PeerMessage_Vote{Vote: v}}
}

// Describe returns a short account of a message, for transcripts.
func Describe(m *pb.PeerMessage) string {
	kind := func(k pb.VoteKind) string { return strings.ToLower(strings.TrimPrefix(k.String(), "VOTE_KIND_")) }
	block := func(header []byte) string {
		h, _ := cert.ParseHeader(header)
		return fmt.Sprintf("%d/%d %.6s", h.Term, h.Height, h.Hash())
	}
	switch k := m.GetKind().(type) {
	case *pb.PeerMessage_Block:
		return fmt.Sprintf("block %s with %d entries", block(k.Block.GetHeader()), len(k.Block.GetEntries()))
	case *pb.PeerMessage_Vote:
		return fmt.Sprintf("%s %d/%d %.3x", kind(k.Vote.GetKind()), k.Vote.GetTerm(), k.Vote.GetHeight(), k.Vote.GetBlock())
	case *pb.PeerMessage_Handover:
		v := k.Handover.GetVote()
		return fmt.Sprintf("handover for term %d of lock %d/%d", v.GetTerm(), v.GetLockTerm(), v.GetHeight())
	case *pb.PeerMessage_Certificate:
		return fmt.Sprintf("%s certificate %s", kind(k.Certificate.GetKind()), block(k.Certificate.GetHeader()))
	case *pb.PeerMessage_TermEnd:
		return fmt.Sprintf("end of term %d", k.TermEnd.GetTerm())
	case *pb.PeerMessage_Fetch:
		return fmt.Sprintf("fetch %.3x above %d", k.Fetch.GetBlock(), k.Fetch.GetAbove())
	case *pb.PeerMessage_Lane:
		return describeLane(k.Lane)
	}
	return strings.ToLower(strings.TrimPrefix(fmt.Sprintf("%T", m.GetKind()), "*pb.PeerMessage_"))
}

func describeLane(m *pb.LaneMessage) string {
	ids := func(raw []byte) (names []string) {
		list, _ := lanes.ParseIDs(raw)
		for _, id := range list {
			names = append(names, fmt.Sprintf("c%d#%d:%.4s", id.Owner, id.From.Count+1, id.Digest))
		}
		return names
	}
	cut := func(what string, signed *pb.SignedCut) string {
		var c pb.Cut
		_ = c.UnmarshalVTUnsafe(signed.GetCut()) // What does not decode shows as empty.
		return fmt.Sprintf("%s %d/%d %.6s of %d batches", what, c.Term, c.Height, ident.Sum(signed.GetCut()), len(c.Batches))
	}
	switch k := m.GetKind().(type) {
	case *pb.LaneMessage_Batch:
		return fmt.Sprintf("batch %v in term %d with %d entries", ids(k.Batch.GetId()), m.Term, len(k.Batch.GetBatch().GetEntries()))
	case *pb.LaneMessage_Acks:
		return fmt.Sprintf("acks in term %d, held %v, echoed %v", m.Term, ids(k.Acks.GetHeld()), ids(k.Acks.GetEchoed()))
	case *pb.LaneMessage_Cut:
		return cut("cut", k.Cut)
	case *pb.LaneMessage_Rival:
		return cut("rival", k.Rival)
	case *pb.LaneMessage_Fetch:
		return fmt.Sprintf("want %v", ids(k.Fetch))
	}
	return "lane"
}
