package chain

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
)

// Pause certifies an empty block that comes so much later than the last.
func (c *Chain) Pause(d time.Duration) Step {
	parent := c.Head.Header.Hash()
	c.Head.Header.Time += d.Microseconds()
	step, h, roster := c.Commit(), &c.Head.Header, c.Lineage.Roster()
	h.Parent = parent
	c.Head.Certificate = Certify(c.Cluster, roster, cert.Commit, h)
	step.Block.Header, step.Block.Signature = h.Bytes(), c.Signer(h.Proposer).SignHeader(h.Bytes())
	return Step{step.Block, Certify(c.Cluster, roster, cert.Prepare, h), c.Head}
}
