package reporter

import (
	"math/rand/v2"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// shared is what every part of a Machine may use: its settings, the membership, the time, and the effects so far.
type shared struct {
	config       Config
	observer     Observer
	lineage      *cert.Lineage
	entropy      *rand.ChaCha8
	random       *rand.Rand
	started, now time.Time
	out          Effects
}

func (s *shared) fenceKind() pb.FenceKind {
	switch {
	case s.config.Numbers:
		return pb.FenceKind_FENCE_KIND_SEGMENTS
	case s.config.Tokens:
		return pb.FenceKind_FENCE_KIND_TOKENS
	case s.config.Fences:
		return pb.FenceKind_FENCE_KIND_PORTS
	}
	return pb.FenceKind_FENCE_KIND_UNSPECIFIED
}

// after returns a time between half of d and one and a half times d from now.
func (s *shared) after(d time.Duration) time.Time {
	return s.now.Add(d/2 + time.Duration(s.random.Int64N(int64(d))))
}

// due reports whether t is set and has come.
func (s *shared) due(t time.Time) bool { return !t.IsZero() && !s.now.Before(t) }

// atMostEvery reports whether d has passed since *last, and if so sets that to now.
func (s *shared) atMostEvery(d time.Duration, last *time.Time) bool {
	if s.now.Sub(*last) < d {
		return false
	}
	*last = s.now
	return true
}
