package client

import (
	"context"

	"github.com/cairn-sdn/cairn/internal/process/opaque"
	"github.com/cairn-sdn/cairn/internal/state/view"
)

type opaqueView = opaque.Box[*view.View]

// State is one version, less its flows, as Cairn's own tools take it.
type State struct{ opaqueView }

// State reads as much as Network does.
func (c *Client) State(ctx context.Context, options ...ReadOption) (state State, asOf AsOf, err error) {
	asOf, err = c.read(ctx, gatherOptions(options), func(ctx context.Context, h head) (stamp, error) {
		n := &provedNetwork{extent: withoutFlows}
		err := c.load(ctx, h, n)
		state = State{opaque.Wrap(n.view)}
		return n.stamp, err
	})
	return state, asOf, err
}
