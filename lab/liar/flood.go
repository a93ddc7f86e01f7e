package liar

import (
	"math"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A flood offers 16,000 messages and over 100 MB a second to each peer, which is more than a peer
// will read.
const (
	floodEvery, gentleEvery = time.Millisecond, 25 * time.Millisecond
	floodBurst, gentleBurst = 16, 2
	floodCount, gentleCount = evidence.MaxBlockEntries / 2, 16
	// floodRenew is how often the junk is made again, so that it stays too recent to ignore.
	floodRenew = 200 * time.Millisecond
)

// flood sends junk that is costly to find out, terms from the far future, and huge counts. Nothing in
// it is a provable lie, so only the receivers' limits stand against it.
type flood struct {
	deaf
	next, renew time.Time
	junk        []*pb.PeerMessage
	sent        int
}

func (a *flood) speak(s *scene) {
	every, burst, count := floodEvery, floodBurst, floodCount
	if s.Gentle {
		every, burst, count = gentleEvery, gentleBurst, gentleCount
	}
	if s.every(floodRenew, &a.renew) {
		a.junk = slices.Concat(s.junkProofs(count), s.junkRequests(), s.junkLanes(count))
	}
	if !s.every(every, &a.next) {
		return
	}
	for range burst {
		s.send(a.junk[a.sent%len(a.junk)])
		a.sent++
		s.acted(workload.Flood, "message")
	}
}

// junkProofs returns votes and certificates. Their signatures are well formed, so that each costs a
// full check.
func (s *scene) junkProofs(count int) []*pb.PeerMessage {
	term, epoch, far := s.out.Status.Term, s.roster.Epoch, s.out.Status.Term+1+s.rand.Uint64N(math.MaxInt64)
	h := cert.Header{Epoch: epoch, Term: term, Height: s.view.Version() + 400, Proposer: s.roster.Leader(term)}
	hash, signature := h.Hash(), s.Signer.SignHeader(nil)
	var quorum []*pb.Endorsement
	for _, m := range s.roster.Members[:s.roster.Quorum()] {
		quorum = append(quorum, &pb.Endorsement{Member: uint32(m.ID), Stamp: s.stamp(s.view), Signature: signature})
	}
	future := h
	future.Term, future.Proposer = far, s.Signer.ID
	return []*pb.PeerMessage{
		certificateMessage(&pb.Certificate{Kind: cert.Commit, Roster: s.roster.Hash[:], Header: h.Bytes(), Votes: quorum}),
		certificateMessage(&pb.Certificate{Kind: cert.Prepare, Roster: s.roster.Hash[:], Header: future.Bytes(), Votes: slices.Repeat(quorum[:1], count)}),
		{Kind: &pb.PeerMessage_TermEnd{TermEnd: &pb.TermEnd{Epoch: epoch, Roster: s.roster.Hash[:], Term: far, Votes: quorum}}},
		voteMessage(s.Signer.SignVote(&pb.Vote{Kind: cert.Complaint, Epoch: epoch, Roster: s.roster.Hash[:], Term: far})),
		voteMessage(s.Signer.SignVote(&pb.Vote{Kind: cert.Prepare, Epoch: epoch, Roster: s.roster.Hash[:], Term: far, Height: far, Block: hash[:], Stamp: s.stamp(s.view)})),
		voteMessage(&pb.Vote{Kind: cert.Complaint, Member: uint32(s.Signer.ID), Epoch: epoch, Roster: s.roster.Hash[:], Term: term + 1, Signature: signature}),
		s.signCut(&pb.Cut{Epoch: epoch, Term: far, Height: far}),
	}
}

// junkRequests returns small questions with large answers.
func (s *scene) junkRequests() []*pb.PeerMessage {
	root, newest := s.view.Root(), s.certified.Header.Hash()
	run := &pb.CatchupRequest_Run{Run: &pb.RunRequest{}}
	piece := &pb.CatchupRequest_Piece{Piece: &pb.PieceRequest{Root: root[:]}}
	return []*pb.PeerMessage{
		{Kind: &pb.PeerMessage_Fetch{Fetch: &pb.Fetch{Block: newest[:]}}},
		{Kind: &pb.PeerMessage_Probe{Probe: &pb.Probe{Nonce: s.rand.Uint64()}}},
		{Kind: &pb.PeerMessage_Ping{Ping: &pb.Ping{Nonce: s.rand.Uint64(), Committed: &pb.Mark{}}}},
		{Kind: &pb.PeerMessage_CatchupRequest{CatchupRequest: &pb.CatchupRequest{Epoch: s.roster.Epoch, Height: s.view.Version() * 9 / 10, Kind: run}}},
		{Kind: &pb.PeerMessage_CatchupRequest{CatchupRequest: &pb.CatchupRequest{Epoch: s.roster.Epoch, Height: s.view.Version(), Kind: piece}}},
	}
}

// junkLanes returns a long batch of unsigned reports, under a root that nobody knows, and acks and
// fetches of batches that do not exist.
func (s *scene) junkLanes(count int) []*pb.PeerMessage {
	if s.view.Plan().NumSwitches() == 0 || len(s.lane.branch) == 0 {
		return nil
	}
	unknown := ident.Sum(nil)
	b := &pb.Batch{Version: s.view.Version(), Root: unknown[:], Stamp: s.stamp(s.view), Entries: s.forgeries(count, 1)}
	s.Signer.SignBatch(b, cert.EntryIDs(b.Entries))
	id := lanes.ID{Owner: s.Signer.ID, From: s.lane.branch[0], Length: lanes.BlockLength, Digest: lanes.Digest(b, lanes.BlockLength)}
	var ids []lanes.ID
	for range count {
		ids = append(ids, lanes.ID{Owner: s.roster.Leader(1 + s.rand.Uint64N(math.MaxUint32)), From: lanes.Position{Count: s.rand.Uint64N(math.MaxInt64)}, Length: lanes.MinLength})
	}
	epoch, term := s.roster.Epoch, s.term()
	return []*pb.PeerMessage{lanes.BatchMessage(epoch, term, id, b), lanes.AcksMessage(epoch, term, ids, nil, false), lanes.FetchMessage(epoch, term, ids)}
}
