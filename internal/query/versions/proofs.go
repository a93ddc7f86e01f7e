package versions

import (
	"slices"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// Proofs returns, for each block of a run, the proof that it is final.
func Proofs(run *pb.CertifiedRun) []*pb.VersionProof {
	proofs := make([]*pb.VersionProof, len(run.Blocks))
	ancestors := make([][]byte, 0, len(run.Blocks))
	for i, b := range slices.Backward(run.Blocks) {
		if i < len(run.Blocks)-1 {
			ancestors = append(ancestors, b.Header)
		}
		proofs[i] = &pb.VersionProof{Certificate: run.Certificate, Ancestors: slices.Clip(ancestors)}
	}
	return proofs
}
