package backfill

import (
	"errors"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A claim names about claimGaps gaps at most, and one with over maxClaimGaps is refused.
const claimGaps, maxClaimGaps = 64, 1024

// Claimant is an archive, as it signs.
type Claimant struct {
	Key     keys.Private[keys.Reader]
	Cluster ident.Cluster
	// Archive tells apart those that share a key.
	Archive uint64
}

// Claim returns an archive's signed word that it lacks the gaps, and all after its newest block. The zero place and
// number retire all of the key's archives.
func (a Claimant) Claim(now time.Time, newest durable.Place, gaps Spans) *pb.ArchiveClaim {
	c := &pb.ArchiveClaim{Key: a.Key.Public().Bytes(), Archive: a.Archive, Time: now.UnixMicro(), Epoch: newest.Epoch, Height: newest.Height}
	for _, gap := range gaps.Coarsen(claimGaps) {
		c.Gaps = append(c.Gaps, &pb.BlockSpan{Epoch: gap.Epoch, After: gap.After, Last: gap.Last})
	}
	c.Signature = a.Key.Sign(keys.Claim, a.Cluster, digestOf(c))
	return c
}

func digestOf(c *pb.ArchiveClaim) ident.Hash {
	raw, _ := (&pb.ArchiveClaim{Archive: c.Archive, Time: c.Time, Epoch: c.Epoch, Height: c.Height, Gaps: c.Gaps}).MarshalVT() // It never fails.
	return ident.Sum(raw)
}

// VerifyClaim checks that a claim is its key's own, and returns it without whatever else its sender attached.
func VerifyClaim(cluster ident.Cluster, c *pb.ArchiveClaim) (*pb.ArchiveClaim, error) {
	key, err := keys.NewPublic[keys.Reader](c.Key)
	if err != nil {
		return nil, err
	}
	if len(c.Gaps) > maxClaimGaps {
		return nil, errors.New("an archive's claim has too many gaps")
	}
	if c = cert.Bare(c); !key.Verify(keys.Claim, cluster, digestOf(c), c.Signature) {
		return nil, errors.New("an archive's claim has a false signature")
	}
	return c, nil
}

// Lacks returns the blocks that a claim says its archive lacks, in the epochs that a lineage knows.
func Lacks(c *pb.ArchiveClaim, l *cert.Lineage) Spans {
	if c.Epoch == 0 {
		return nil
	}
	spans := []Span{{c.Epoch, c.Height, Endless}}
	for _, epoch := range epochsOf(l) {
		if epoch > c.Epoch {
			spans = append(spans, Span{epoch, 0, Endless})
		}
	}
	for _, gap := range c.Gaps {
		spans = append(spans, Span{gap.Epoch, gap.After, gap.Last})
	}
	return Union(spans...)
}
