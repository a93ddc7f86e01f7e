package gateway

import (
	"context"
	"errors"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/delivery"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/ping"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// pingAgain is the pause before an order is repeated. It, or its result, may be lost.
const pingAgain = 300 * time.Millisecond

type pingKey struct {
	sw    ident.Switch
	order ident.Hash
}

// Ping has a switch send a probe, and returns what it says of that, unchecked.
func (g *Gateway) Ping(ctx context.Context, sw ident.Switch, order *pb.PingOrder) (*pb.PingResult, error) {
	key, result := pingKey{sw, ping.Digest(order)}, make(chan *pb.PingResult, 1)
	g.pings.Store(key, result)
	defer g.pings.CompareAndDelete(key, result)
	for {
		out := outputs.Get().(*delivery.Output)
		reached := g.core.Ping(time.Now(), sw, order, out)
		if g.carryOut(out); !reached {
			return nil, errors.New("the switch does not report to this controller")
		}
		select {
		case r := <-result:
			return r, nil
		case <-time.After(pingAgain):
		case <-ctx.Done():
			return nil, errors.New("the switch does not answer")
		}
	}
}

func (g *Gateway) pinged(sw ident.Switch, results []*pb.PingResult) {
	for _, r := range results {
		if waiting, is := g.pings.LoadAndDelete(pingKey{sw, ping.Digest(r.GetOrder())}); is {
			waiting.(chan *pb.PingResult) <- r
		}
	}
}
