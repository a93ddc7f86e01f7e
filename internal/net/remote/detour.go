package remote

import (
	"context"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Straighter is [cert.Lineage.Straighter], with the server as the other party.
func (s *Server) Straighter(ctx context.Context, taken *cert.Lineage) *cert.Lineage {
	return taken.Straighter(func(since uint64) []*pb.EpochChange {
		head, _ := s.Head(ctx, &pb.HeadRequest{Epoch: since}) // A failure brings no changes.
		return head.GetChanges()
	})
}
