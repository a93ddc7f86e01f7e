package controller_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/cairn-sdn/cairn/internal/controller"
	"github.com/cairn-sdn/cairn/internal/controller/gateway"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// interrupted ends its run with an error that it is handed.
type interrupted struct {
	controller.Gateway
	by <-chan error
}

func (g interrupted) Serve(ctx context.Context, _ gateway.Sockets) error {
	select {
	case <-ctx.Done():
		return nil
	case err := <-g.by:
		return err
	}
}

type overheard struct {
	transport.Network
	dialled func(address string)
}

func (n overheard) Dial(ctx context.Context, address string) (net.Conn, error) {
	n.dialled(address)
	return n.Network.Dial(ctx, address)
}

// A controller calls its peers before it has read its folder, so its calls show which roster it began with.
func TestAfterAChoreAControllerBeginsInItsNewestEpoch(t *testing.T) {
	c := newCluster(t, 5)
	chores, roster := make(chan error), c.Plan.NextRoster()
	removed := c.Plan.Roster().Members[4].PeerAddress
	var done, strayed atomic.Bool
	c.start("c2", "c3", "c4", "c5")
	c.startWith("c1", func(p *controller.Parts) {
		standard := p.Gateway
		p.Gateway = func(config gateway.Config) controller.Gateway { return interrupted{standard(config), chores} }
		p.Network = overheard{p.Network, func(address string) {
			if done.Load() && address == removed {
				strayed.Store(true)
			}
		}}
	})
	roster.Members = roster.Members[:4]
	c.Change(&pb.PlanEdit{Roster: must.Get(roster.MarshalVT())})
	inNewEpoch := func(s *pb.ServerStatus) bool { return s.Epoch == 2 && !s.Stale }
	c.AwaitStatus("c1", inNewEpoch)
	c.stop("c5")

	chores <- controller.Chore(func() error {
		done.Store(true)
		return nil
	})
	must.Await(t, "the chore is done", done.Load)
	if c.AwaitStatus("c1", inNewEpoch); strayed.Load() {
		t.Error("it called a controller of the epoch in which its process began")
	}
}
