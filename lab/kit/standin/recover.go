package standin

import (
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// RecoverFrom starts a new epoch from a head, and gives up the versions after it. The servers hear of
// that with the next version.
func (c *Cluster) RecoverFrom(kept durable.Head) {
	next := kept.View.Plan().NextRoster()
	next.RecoveredFrom = kept.Header.Bytes()
	roster := must.Get(next.MarshalVT())
	v := must.Get(kept.View.Recover(roster))
	root := v.Root()
	order := &pb.Recovery{Version: v.Version(), Root: root[:], Time: v.Time()}
	for _, key := range c.Operators {
		signature := key.Sign(keys.Recovery, c.Plan.Cluster(), cert.RecoveryDigest(v.Plan().Roster().Hash, order))
		public := key.Public().Array()
		order.Signatures = append(order.Signatures, &pb.OperatorSignature{Key: public[:], Signature: signature})
	}
	c.Lineage = must.Get(c.Lineage.Follow(&pb.EpochChange{Roster: roster, Proof: &pb.EpochChange_Recovery{Recovery: order}}))
	c.Head = kept.Enter(c.Lineage)
}
