package backfill

import (
	"errors"
	"fmt"

	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/internal/replica/catchup"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// errUseless is of blocks that an honest source may send, and that do not help.
var errUseless = errors.New("the blocks do not fill the gap")

// parts gathers one source's run.
type parts struct {
	lineage *cert.Lineage
	gap     Span
	skip    bool

	blocks []*pb.Block
	last   cert.Header
	size   int
}

// extend adds a part. It returns the run once that is proved final, without whatever else its sender attached.
func (c *parts) extend(part *pb.CertifiedRun) (*pb.CertifiedRun, error) {
	named, isNamed := c.lineage.RecoveredFrom(c.gap.Epoch)
	if c.size += catchup.Weight(part.Blocks); c.size > catchup.MaxStretch || len(c.blocks)+len(part.Blocks) > catchup.MaxRunBlocks {
		return nil, errUseless
	}
	for _, b := range part.Blocks {
		if err := c.add(b); err != nil {
			return nil, err
		}
		if isNamed && c.last == named { // It may have been only locked, and the order stands for its certificate.
			return c.prove(cert.Ordered(named))
		}
	}
	if part.Certificate == nil {
		return nil, nil
	}
	return c.prove(cert.Bare(part.Certificate))
}

func (c *parts) add(b *pb.Block) error {
	h, err := cert.ParseHeader(b.GetHeader())
	switch {
	case err != nil:
		return err
	case c.blocks != nil && h.Parent != c.last.Hash():
		return fmt.Errorf("block %d does not follow the one before it", h.Height)
	case c.blocks == nil && (h.Epoch != c.gap.Epoch || h.Height <= c.gap.After || h.Height > c.gap.Last || !c.skip && h.Height != c.gap.After+1):
		return errUseless
	}
	c.blocks, c.last = append(c.blocks, &pb.Block{Header: b.Header, Entries: b.Entries, Opening: b.Opening}), h
	return durable.CheckBody(b, &h)
}

func (c *parts) prove(certificate *pb.Certificate) (*pb.CertifiedRun, error) {
	run := &pb.CertifiedRun{Blocks: c.blocks, Certificate: certificate}
	if top, err := cert.ParseHeader(certificate.Header); err != nil || top != c.last {
		return nil, errors.New("the certificate is not for the last block")
	}
	first, _ := cert.ParseHeader(run.Blocks[0].Header) // It has been checked.
	if named, _ := c.lineage.RecoveredFrom(first.Epoch); c.lineage.GivenUp(first) && c.last != named {
		return nil, errUseless // A lost quorum may have certified other blocks than those that a recovery folded in.
	}
	if _, _, err := c.lineage.VerifyWork(versions.Proofs(run)[0]); err != nil {
		return nil, err
	}
	return run, nil
}
