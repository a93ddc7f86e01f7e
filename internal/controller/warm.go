package controller

import (
	"context"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
)

// warm builds, on one core, what the first burst and the first readers would otherwise wait for. A vote needs none of that,
// so it begins when the start is over, and readers are shown a version.
func (c *controller) warm(ctx context.Context) {
	if shown := c.ring.Changed(); c.ring.Latest() == nil {
		select {
		case <-shown:
		case <-ctx.Done():
			return
		}
	}
	p := c.ring.Plan()
	var current []*keys.Verifier[keys.Switch]
	for id := range ident.Switch(p.NumSwitches()) {
		if s := p.Switch(id); !s.Revoked {
			current = append(current, s.Key(s.Generation))
		}
	}
	keys.Warm(current)
	c.routers.Prepare(c.ring.Latest().View)
}
