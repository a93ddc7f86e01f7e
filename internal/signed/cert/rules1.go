package cert

import (
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// This file checks signatures in the forms of the first rules. Only stored proofs of lies hold them.

// VerifyEarlierHeader is VerifyHeader for that form.
func VerifyEarlierHeader(cluster ident.Cluster, key *keys.Verifier[keys.Controller], header, sig []byte) error {
	return verdict(key.Verify(keys.Proposal, cluster, ident.Sum(header), sig))
}

// VerifyEarlierBatch is VerifyBatch for that form.
func VerifyEarlierBatch(cluster ident.Cluster, key *keys.Verifier[keys.Controller], b *pb.Batch, ids []ident.Hash) error {
	var overdue uint64
	if b.Overdue {
		overdue = 1
	}
	return verdict(key.Verify(keys.Forward, cluster, batchDigest(b, ids, overdue), b.Signature))
}
