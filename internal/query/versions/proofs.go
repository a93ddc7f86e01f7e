package versions

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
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

// Of returns a head as a version with no block. Its proof is its certificate, or the order of the recovery that made it.
// It is nil if there is neither, or a recovery has given it up.
func Of(head durable.Head, l *cert.Lineage) *Version {
	if l.IsOrdered(head.Header) {
		head.Certificate = cert.Ordered(head.Header)
	}
	if head.Certificate == nil || l.GivenUp(head.Header) {
		return nil
	}
	return &Version{View: head.View, Header: head.Header, Proof: &pb.VersionProof{Certificate: head.Certificate}}
}
