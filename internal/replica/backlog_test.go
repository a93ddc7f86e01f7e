package replica

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// However far the disks lag, the backlog stays short, goes on giving versions, marks each gap, and never
// confirms a version by what was known of a later one.
func TestABacklogBehindSlowDisks(t *testing.T) {
	const blocks = 20 * maxBacklog
	for _, lag := range []uint64{0, 2, maxBacklog - 1, 3 * maxBacklog} {
		var (
			b     backlog
			known confirmation
			given uint64
		)
		for height := uint64(1); height <= blocks; height++ {
			c := Commit{Head: durable.Head{Header: cert.Header{Height: height}}}
			if height%3 != 1 {
				c.Head.Certificate = new(pb.Certificate)
			}
			b.add(time.Time{}, c)
			limit := durable.Place{Height: height - min(height, lag)}
			known = b.confirm(confirmation{at: time.Unix(int64(height), 0)}, known, limit)
			shown, backed := b.show(limit), b.take(limit)
			for _, c := range backed {
				if at := c.Head.Header.Height; at > limit.Height || at != given+1 && !c.CaughtUp {
					t.Fatalf("lag %d: version %d follows %d, with %d on disk", lag, at, given, limit.Height)
				}
				given = c.Head.Header.Height
			}
			if len(b) > maxBacklog || len(shown) != len(backed) || known.at.Unix() > int64(given) || len(backed) > 0 && given%3 == 1 {
				t.Fatalf("lag %d: %d wait, %d are shown and %d backed, up to %d, which is confirmed as %d", lag, len(b), len(shown), len(backed), given, known.at.Unix())
			}
		}
		if given+2*lag+1 < blocks {
			t.Errorf("lag %d: the last version given is %d of %d", lag, given, blocks)
		}
	}
}
