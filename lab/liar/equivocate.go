package liar

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// equivocate splits the honest members in two. As leader it gives one half a rival of each cut,
// which is valid too. Whoever leads, it gives that half votes for a rival. One member in turn gets
// both votes, since a split that nobody sees whole is no more than a missing vote.
type equivocate struct {
	deaf
	witness int
}

func (a *equivocate) speak(s *scene) {
	honest := s.honest()
	misled := honest[:len(honest)/2]
	if len(misled) == 0 {
		return
	}
	s.rewrite(func(e replica.Envelope) []replica.Envelope {
		truth, lie := e, e
		truth.To, lie.To = nil, nil
		for _, m := range e.To {
			if slices.Contains(misled, m) {
				lie.To = append(lie.To, m)
			} else {
				truth.To = append(truth.To, m)
			}
		}
		switch v := e.Message.GetVote(); {
		case len(lie.To) > 0 && s.isProposal(e.Message):
			rival := proto.CloneOf(s.cutIn(e.Message).Wire)
			rival.Time++
			lie.Message = s.signCut(rival)
			s.acted(workload.Equivocate, "cut")
		case len(lie.To) > 0 && (v.GetKind() == cert.Prepare || v.GetKind() == cert.Commit):
			lie.Message = a.rivalVote(s, v)
			a.witness++
			truth.To = append(truth.To, lie.To[a.witness%len(lie.To)])
			s.acted(workload.Equivocate, "vote")
		default:
			return []replica.Envelope{e}
		}
		return []replica.Envelope{truth, lie}
	})
}

func (a *equivocate) rivalVote(s *scene, v *pb.Vote) *pb.PeerMessage {
	rival := ident.Sum(v.Block)
	v = proto.CloneOf(v)
	v.Block = rival[:]
	return voteMessage(s.Signer.SignVote(v))
}
