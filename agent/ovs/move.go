package ovs

import (
	"context"

	"github.com/cairn-sdn/cairn/agent/internal/layout"
	"github.com/cairn-sdn/cairn/agent/internal/move"
)

type (
	// Unmoved is what its file and the old agent's settings say of a switch that ran an earlier release.
	Unmoved = move.Switch
	// Move is what would be done to it. Its method Apply does that.
	Move = move.Move
)

// RefuseUnmoved fails if a switch still forwards by an earlier release's rules, and no move has begun.
func RefuseUnmoved(ctx context.Context, sw Switch, found *layout.Layout) error {
	return move.RefuseUnmoved(ctx, sw, found)
}

// PrepareMove is the dry run of a move to Cairn's own bridge. It changes nothing.
func PrepareMove(ctx context.Context, sw Unmoved) (*Move, error) { return move.Prepare(ctx, sw) }
