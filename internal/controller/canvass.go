package controller

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/mesh"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// canvassEvery lets a controller ask several times before its first vote.
const canvassEvery = replica.CanvassTime / 6

// canvass asks the old controllers what they know, for as long as the epoch is a recovery order that has no block. It asks the
// new ones too, whose certificate shows that it has. Each is asked by itself, so that a silent one holds up no other.
func (c *controller) canvass(ctx context.Context, network transport.Network) error {
	lineage := c.lineage.Load()
	before := lineage.BeforeOrder()
	if before == nil {
		return nil
	}
	unbegun := func() bool { return c.lineage.Load().Roster() == lineage.Roster() && c.status.Load().Newest == nil }
	var asking sync.WaitGroup
	newcomers := slices.DeleteFunc(slices.Clone(lineage.Roster().Members), func(m cert.Member) bool { return before.Roster().Member(m.ID) != nil })
	for _, m := range slices.Concat(before.Roster().Members, newcomers) {
		asking.Go(func() {
			for wait := time.Duration(0); m.ID != c.signer.ID && elapsed.Pause(ctx, wait) && unbegun(); wait = canvassEvery {
				if t := mesh.Canvass(ctx, c.identity, network.Dial, m, lineage); t != nil {
					c.testified(t)
				}
			}
		})
	}
	asking.Wait()
	return nil
}

// testified takes what a controller or a switch knows of the membership that this epoch's order ends.
func (c *controller) testified(t *pb.Testimony) {
	if len(t.Changes) > 0 {
		c.events.post(replica.Testified{Testimony: t})
	}
	c.witnessed(t.Newest)
}
