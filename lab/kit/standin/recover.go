package standin

import (
	"math"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// RecoverFrom starts a new epoch from a head, and gives up the versions after it. The servers hear of
// that with the next version.
func (c *Cluster) RecoverFrom(kept durable.Head) {
	next := kept.View.Plan().NextRoster()
	next.RecoveredFrom, next.Terms = kept.Header.Bytes(), &pb.RecoveryTerms{LossUntil: math.MaxInt64}
	change, _ := c.Order(kept.View, next)
	c.Lineage = must.Get(c.Lineage.Follow(change))
	c.Head = kept.Enter(c.Lineage)
}
