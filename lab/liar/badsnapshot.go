package liar

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	overclaim = 1_000_000
	trickle   = 400 * time.Millisecond
)

// badSnapshot claims to be far ahead, and answers a peer that is catching up with pieces and blocks
// that are damaged, misplaced, or right but late.
type badSnapshot struct {
	deaf
	previous *pb.CatchupReply
	held     delayLine
}

func (a *badSnapshot) speak(s *scene) {
	s.rewrite(func(e replica.Envelope) []replica.Envelope {
		switch e.Message.Kind.(type) {
		case *pb.PeerMessage_Ping, *pb.PeerMessage_Pong, *pb.PeerMessage_ProbeReply:
			e.Message = proto.CloneOf(e.Message)
			if inflate(e.Message) {
				s.acted(workload.BadSnapshot, "height")
			}
		case *pb.PeerMessage_CatchupReply:
			reply := e.Message.GetCatchupReply()
			if reply.GetPiece() == nil && len(reply.GetRun().GetBlocks()) == 0 {
				break
			}
			wrong := a.spoil(s, reply)
			s.acted(workload.BadSnapshot, "reply")
			if wrong == nil {
				a.held.hold(s.now.Add(trickle), e)
				return nil
			}
			e.Message = &pb.PeerMessage{Kind: &pb.PeerMessage_CatchupReply{CatchupReply: wrong}}
		}
		return []replica.Envelope{e}
	})
	a.held.release(s)
}

func inflate(m *pb.PeerMessage) bool {
	for _, mark := range []*pb.Mark{m.GetPing().GetCommitted(), m.GetPong().GetLock()} {
		if mark != nil {
			mark.Height += overclaim
			return true
		}
	}
	c := m.GetProbeReply().GetCommit()
	h, err := cert.ParseHeader(c.GetHeader())
	if err == nil {
		h.Height += overclaim
		c.Header = h.Bytes()
	}
	return err == nil
}

// spoil returns a wrong reply, or nil if this one is to trickle.
func (a *badSnapshot) spoil(s *scene, reply *pb.CatchupReply) *pb.CatchupReply {
	previous := a.previous
	a.previous = reply
	switch way := s.rand.IntN(3); {
	case way == 0:
		return nil
	case way == 1 && previous != nil:
		return &pb.CatchupReply{Id: reply.Id, Kind: previous.Kind}
	}
	wrong := proto.CloneOf(reply)
	target := wrong.GetPiece()
	if blocks := wrong.GetRun().GetBlocks(); len(blocks) > 0 {
		b := blocks[s.rand.IntN(len(blocks))]
		if target = b.Header; len(b.Entries) > 0 {
			target = b.Entries[0]
		}
	}
	if len(target) > 0 {
		target[s.rand.IntN(len(target))] ^= 1
	}
	return wrong
}
