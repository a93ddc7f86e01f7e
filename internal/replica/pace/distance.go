package pace

import (
	"maps"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// Distances tells a controller whether others are nearer to a quorum than it is, and so would commit sooner as leaders.
// It goes by the shortest round trips ever seen, which no load can lengthen. The zero value is empty.
type Distances struct {
	// shortest has the round trip to each peer, and claimed each peer's word on its own to a quorum.
	shortest, claimed map[ident.Member]time.Duration
}

// Add takes a peer's answer to a ping. Its claim is 0 if it makes none.
func (d *Distances) Add(peer ident.Member, trip, claim time.Duration) {
	if d.shortest == nil {
		d.shortest, d.claimed = map[ident.Member]time.Duration{}, map[ident.Member]time.Duration{}
	}
	lower(d.shortest, peer, trip)
	if claim > 0 {
		lower(d.claimed, peer, claim) // A liar cannot take it back, to have the verdict swing.
	}
}

func lower(times map[ident.Member]time.Duration, peer ident.Member, to time.Duration) {
	if old, known := times[peer]; !known || to < old {
		times[peer] = to
	}
}

// Claim returns the controller's own round trip to a quorum, or 0 if that is unknown.
func (d *Distances) Claim(quorum int) time.Duration { return nth(d.shortest, quorum-1) }

// Far reports whether some honest peer is nearer to a quorum by more than a margin, whatever f liars do. They can
// claim anything, so f+1 peers must say so. And they can answer late, so it counts f fewer of its own peers.
// The honest controller that is nearest to a quorum therefore never finds itself far.
func (d *Distances) Far(quorum, f int, margin time.Duration) bool {
	theirs := nth(d.claimed, f+1)
	return theirs > 0 && nth(d.shortest, quorum-1-f) > theirs+margin
}

// nth returns the nth shortest, counting from 1, or 0 if there are fewer.
func nth(times map[ident.Member]time.Duration, n int) time.Duration {
	if len(times) < n {
		return 0
	}
	return slices.Sorted(maps.Values(times))[n-1]
}
