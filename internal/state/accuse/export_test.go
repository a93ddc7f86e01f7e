package accuse

import (
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// BadBlock is BadBatch for a signed block. Leaders no longer sign any, but a view may hold such a proof for ever.
func BadBlock(parent Prover, b *pb.Block, index int) (*evidence.Entry, error) {
	return build(parent, true, &pb.BadEntryProof{Carrier: &pb.BadEntryProof_Block{Block: bareBlock(b)}}, b.Entries, []int{index})
}
