package catchup

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/lab/kit/known"
)

func TestAShortGapThatEndsAnEpochIsClosedByBlocks(t *testing.T) {
	// askedFor lists the kinds of a follower's first requests, once the cluster has gone on.
	askedFor := func(goOn func(*chain.Chain)) string {
		c := chain.New(4, 2)
		c.Next(5, 5)
		have, f, now := c.Head, NewFollower(1, 0), time.Unix(1e9, 0)
		goOn(c)
		f.Want(now, c.Lineage.Roster(), c.Head.Header, c.Head.Certificate)
		var kinds []string
		for _, r := range f.Poll(now, have).Requests {
			kinds = append(kinds, fmt.Sprintf("%T", r.Request.Kind))
		}
		return strings.Join(slices.Compact(kinds), " ")
	}
	const blocks, pieces = "*pb.CatchupRequest_Run", "*pb.CatchupRequest_Piece"
	if got := askedFor(func(c *chain.Chain) { c.Next(1, 1) }); got != blocks {
		t.Fatalf("within an epoch it asks for %q", got)
	}
	known.Wrong(t, "missed-epoch-costs-a-view", askedFor(func(c *chain.Chain) { c.Remove(7) }), blocks, pieces)
}
