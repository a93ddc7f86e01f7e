package replica

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
)

func TestASpineSettlesOnlyTheHeightsAtWhichItWouldSeeAFork(t *testing.T) {
	const length = 2 * spineLength
	var s spine
	head := cert.Header{Term: 1}
	for range length {
		head = cert.Header{Term: 1, Height: head.Height + 1, Parent: head.Hash()}
		s.add(&certified{header: head})
	}
	for height := uint64(1); height <= length; height++ {
		other := &certified{header: cert.Header{Term: 1, Height: height, Time: 1}}
		if seen := s.rival(other) != nil; s.settles(other) && !seen || height > length-spineLength/2 && !s.settles(other) {
			t.Fatalf("at height %d: seen %v, settled %v", height, seen, s.settles(other))
		}
	}
}
