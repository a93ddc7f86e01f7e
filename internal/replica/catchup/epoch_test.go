package catchup

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/lab/kit/known"
)

func TestAShortGapThatEndsAnEpochIsClosedByBlocks(t *testing.T) {
	c := chain.New(4, 2)
	c.Next(5, 5)
	have, f, now := c.Head, NewFollower(1, 0), time.Unix(1e9, 0)
	c.Remove(7)
	f.Want(now, c.Lineage.Roster(), c.Head.Header, nil)
	requests, pieces := f.Poll(now, have).Requests, 0
	if len(requests) == 0 {
		t.Fatal("the follower asks for nothing")
	}
	for _, r := range requests {
		if r.Request.GetPiece() != nil {
			pieces++
		}
	}
	known.Bug(t, "missed-epoch-costs-a-view", "transfers begun before any block was asked for", min(pieces, 1), 1)
}
