package liar

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// ownLane follows the liar's lane, so that actors can add batches to it. The replica's rivals of those
// are withheld, and it puts them back once it sees that they have lost.
type ownLane struct {
	// at is the newest cut's place.
	at cert.Mark
	// branch leads from that cut's position to the tip. It is empty until the term's first cut is seen.
	branch []lanes.Position
	// sent lists the batches that the replica has sent, until a cut passes them.
	sent []lanes.ID
}

// batch is a signed batch, with the length that it declares.
type batch struct {
	*pb.Batch
	length evidence.Work
}

// follow looks at a message that the replica sends, or gets from the leader. It also notes a new term.
func (s *scene) follow(m *pb.PeerMessage) {
	l := &s.lane
	if l.at.Epoch != s.roster.Epoch || l.at.Term != s.term() {
		*l = ownLane{at: cert.Mark{Epoch: s.roster.Epoch, Term: s.term()}}
	}
	if id, ok := s.batchID(m); ok && id.Owner == s.Signer.ID && !slices.Contains(l.sent, id) {
		l.sent = append(l.sent, id)
	}
	defer l.grow()
	own := slices.IndexFunc(s.roster.Members, func(m cert.Member) bool { return m.ID == s.Signer.ID })
	cut := s.cutIn(m)
	if cut == nil || own < 0 || cut.Wire.Height <= l.at.Height {
		return
	}
	l.at.Height = cut.Wire.Height
	l.sent = slices.DeleteFunc(l.sent, func(id lanes.ID) bool { return id.From.Count < cut.To[own].Count })
	if i := slices.Index(l.branch, cut.To[own]); i >= 0 {
		l.branch = l.branch[i:]
	} else {
		l.branch = []lanes.Position{cut.To[own]}
	}
}

// grow has the branch take in what the replica has sent from its tip. A lie that forked from before those would always lose.
func (l *ownLane) grow() {
	for i := 0; i < len(l.sent) && len(l.branch) > 0; i++ {
		if l.sent[i].From == l.branch[len(l.branch)-1] {
			l.branch = append(l.branch, l.sent[i].To())
		}
	}
}

// forks reports whether a message puts a rival beside one of the branch's batches.
func (s *scene) forks(m *pb.PeerMessage) bool {
	id, ok := s.batchID(m)
	i := slices.Index(s.lane.branch, id.From)
	return ok && id.Owner == s.Signer.ID && i >= 0 && i+1 < len(s.lane.branch) && s.lane.branch[i+1] != id.To()
}

// inTerm returns the part of a message that is about the present term's lanes, or nil.
func (s *scene) inTerm(m *pb.PeerMessage) *pb.LaneMessage {
	if l := m.GetLane(); l.GetEpoch() == s.roster.Epoch && l.GetTerm() == s.term() {
		return l
	}
	return nil
}

func (s *scene) batchID(m *pb.PeerMessage) (lanes.ID, bool) {
	ids, _ := lanes.ParseIDs(s.inTerm(m).GetBatch().GetId()) // A malformed id is none.
	if len(ids) != 1 {
		return lanes.ID{}, false
	}
	return ids[0], true
}

// acked returns the ids that a message acks.
func (s *scene) acked(m *pb.PeerMessage) []lanes.ID {
	acks := s.inTerm(m).GetAcks()
	ids, _ := lanes.ParseIDs(slices.Concat(acks.GetHeld(), acks.GetEchoed())) // The replica deals with malformed ones.
	return ids
}

// signBatch returns a properly signed batch that claims to have checked the entries against v.
func (s *scene) signBatch(v *view.View, entries ...[]byte) batch {
	root, length := v.Root(), evidence.Work(0)
	for _, raw := range entries {
		if e, err := evidence.Parse(raw); err == nil {
			length += lanes.Length(e)
		}
	}
	b := &pb.Batch{Version: v.Version(), Root: root[:], Stamp: s.stamp(v), Entries: entries}
	return batch{s.Signer.SignBatch(b, cert.EntryIDs(entries)), min(max(length, lanes.MinLength), lanes.BlockLength)}
}

// hasRoom reports whether that much more fits in the lane's window.
func (s *scene) hasRoom(length evidence.Work) bool {
	b := s.lane.branch
	return len(b) > 0 && len(b) <= lanes.WindowBatches && b[len(b)-1].End-b[0].End+uint64(length) <= uint64(lanes.Window) //nolint:gosec // A length is positive.
}

// extend adds a batch to the lane if there is room, sends it to some members, and acks it to all.
func (s *scene) extend(to []ident.Member, b batch) bool {
	if !s.hasRoom(b.length) {
		return false
	}
	l := &s.lane
	id := s.place(to, l.branch[len(l.branch)-1], b)
	l.branch = append(l.branch, id.To())
	s.ack(id)
	return true
}

// place sends a batch as the one that follows a position.
func (s *scene) place(to []ident.Member, after lanes.Position, b batch) lanes.ID {
	id := lanes.ID{Owner: s.Signer.ID, From: after, Length: b.length, Digest: lanes.Digest(b.Batch, b.length)}
	s.sendTo(to, lanes.BatchMessage(s.roster.Epoch, s.term(), id, b.Batch))
	return id
}

// ack tells everyone that the liar holds some batches.
func (s *scene) ack(ids ...lanes.ID) {
	if len(ids) > 0 {
		s.sendTo(s.others(), lanes.AcksMessage(s.roster.Epoch, s.term(), ids, nil, false))
	}
}

// fewest returns just enough honest members that, with the liars' acks, everyone will echo theirs.
func (s *scene) fewest() []ident.Member {
	honest := s.honest()
	liars := s.roster.N() - len(honest)
	return honest[max(len(honest)-max(s.roster.F()+1-liars, 1), 0):]
}
