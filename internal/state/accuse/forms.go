package accuse

import (
	"fmt"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// forms checks the signatures of one version of the rules.
//
// Under the first rules a pardon left a controller its key. Nothing that was signed then may convict now, or it
// would convict such a controller again. So a new proof must be in the present forms, and a stored one may be in either.
type forms struct {
	vote   func(ident.Cluster, *keys.Verifier[keys.Controller], *pb.Vote) error
	header func(_ ident.Cluster, _ *keys.Verifier[keys.Controller], header, signature []byte) error
	batch  func(ident.Cluster, *keys.Verifier[keys.Controller], *pb.Batch, []ident.Hash) error
}

var (
	present = forms{verifyPresentVote, cert.VerifyHeader, cert.VerifyBatch}
	earlier = forms{cert.VerifyVote, cert.VerifyEarlierHeader, cert.VerifyEarlierBatch}
)

func verifyPresentVote(cluster ident.Cluster, key *keys.Verifier[keys.Controller], v *pb.Vote) error {
	if len(v.Roster) == 0 {
		return fmt.Errorf("the vote names no roster: %w", cert.ErrSignature)
	}
	return cert.VerifyVote(cluster, key, v)
}
