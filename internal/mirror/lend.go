package mirror

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/mirror/archive"
	"github.com/cairn-sdn/cairn/internal/replica/catchup"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// No block leads to an archive's oldest view, or to one after a gap. If that is damaged beyond its parity, only
// another archive can give it. Archives do not know each other, so the controllers pass the requests on, and the asker checks each reply.

// lendEase is how many times as long as a view took to rebuild the same controller then waits for another.
const lendEase = 20

var errNoLender = errors.New("no block leads to it, and no other archive that is running has it")

// lender answers one controller's requests.
type lender struct {
	archive *archive.Archive
	rested  time.Time
}

func (l *lender) answer(ctx context.Context, lineage *cert.Lineage, request *pb.CatchupRequest) *pb.CatchupReply {
	reply, _ := l.archive.Answer(lineage, request) // The scrub reports what cannot be read.
	began := time.Now()
	if request.GetHeader() == nil && request.GetPiece() == nil || began.Before(l.rested) {
		return reply
	}
	v, err := l.archive.Version(ctx, lineage, request.Height)
	if l.rested = time.Now().Add(lendEase * time.Since(began)); err != nil {
		return reply
	}
	if request.GetHeader() != nil {
		reply.Kind = &pb.CatchupReply_Proof{Proof: v.Proof}
	} else if piece, err := v.View.Tree().Piece(request.GetPiece().Part); err == nil {
		reply.Kind = &pb.CatchupReply_Piece{Piece: piece}
	}
	return reply
}

// borrow fetches a past version from other archives: its proof, and the pieces in which it differs from the newest.
func (f *filler) borrow(ctx context.Context, version uint64) (head durable.Head, err error) {
	controllers := slices.Collect(maps.Values(f.follower.Controllers()))
	ask := func(request *pb.CatchupRequest, take func(*pb.CatchupReply) error) error {
		for range 2 * len(controllers) {
			controllers = append(controllers[1:], controllers[0]) // So a slow one holds up only its share.
			limited, cancel := context.WithTimeout(ctx, exchangeTimeout)
			answer, err := controllers[0].Exchange(limited, &pb.KeptMessage{Claims: []*pb.ArchiveClaim{f.claimed.Load()}, Request: request})
			if cancel(); err == nil && take(answer.Reply) == nil {
				return nil
			}
		}
		return errNoLender
	}
	newest := f.ring.Latest()
	if newest == nil || f.claimed.Load() == nil {
		return head, errNoLender
	}
	if err := ask(&pb.CatchupRequest{Height: version, Kind: &pb.CatchupRequest_Header{Header: new(pb.HeaderRequest)}}, func(reply *pb.CatchupReply) (err error) {
		proof := reply.GetProof()
		if head.Header, err = f.lineage.VerifyVersion(proof); err != nil || head.Header.Version() != version {
			return errNoLender
		}
		if len(proof.Ancestors) == 0 && len(proof.Certificate.Votes) > 0 {
			head.Certificate = cert.Bare(proof.Certificate)
		}
		return nil
	}); err != nil {
		return head, err
	}
	head.View, err = catchup.Assemble(head.Header, newest.View.Tree(), ask)
	return head, err
}
