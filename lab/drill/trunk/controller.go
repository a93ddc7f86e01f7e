package trunk

import (
	"context"
	"math"

	"github.com/cairn-sdn/cairn/internal/controller"
	"github.com/cairn-sdn/cairn/internal/controller/gateway"
)

// Adapt makes a controller expect its switches to come through a Dialer.
func Adapt(parts *controller.Parts) {
	newGateway := parts.Gateway
	parts.Gateway = func(c gateway.Config) controller.Gateway {
		c.Connections = math.MaxInt32 // a stream takes no file
		return sharedGateway{newGateway(c)}
	}
}

type sharedGateway struct{ controller.Gateway }

func (g sharedGateway) Serve(ctx context.Context, s gateway.Sockets) error {
	s.Streams = listen(s.Streams)
	return g.Gateway.Serve(ctx, s)
}
