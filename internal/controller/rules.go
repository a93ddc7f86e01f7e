package controller

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/dispatch"
	"github.com/cairn-sdn/cairn/internal/controller/mesh"
	"github.com/cairn-sdn/cairn/internal/controller/paths"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// newDispatcher connects the services' rules to the ring, the peers and the switches.
func (c *controller) newDispatcher() *dispatch.Dispatcher {
	return dispatch.New(dispatch.Config{
		Ring: c.ring, Routers: &c.routers, Signer: c.signer, Share: c.shareSignature, Decide: c.gateway.Decide,
		Slow:    c.strain.slowAt.get,
		Offence: func(m ident.Member, err error) { c.tally.record(c.nameOf(m), err) },
		Derived: func(took time.Duration, s paths.Summary) {
			c.metrics.round.Observe(took.Seconds())
			c.metrics.wrongGates.Set(float64(s.WrongGates))
		},
	})
}

func (c *controller) shareSignature(seal *pb.DecisionSeal) {
	var peers []ident.Member
	for _, m := range c.ring.Lineage().Roster().Members {
		if m.ID != c.signer.ID {
			peers = append(peers, m.ID)
		}
	}
	c.mesh.Send(time.Now(), peers, mesh.Normal, &pb.PeerMessage{Kind: &pb.PeerMessage_DecisionSeal{DecisionSeal: seal}})
	c.mesh.Flush()
}
