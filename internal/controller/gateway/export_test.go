package gateway

import (
	"context"

	"golang.org/x/time/rate"

	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
)

// Answer returns what a greeted switch 0 would be sent after a message, with no connection.
func Answer(ring *versions.Ring, payload []byte) []byte {
	g := New(Config{Ring: ring, Submit: func(*evidence.Entry) bool { return false }})
	s := &session{gateway: g, in: new(inlet), ctx: context.Background(), greeted: true, writing: true, limiter: rate.NewLimiter(rate.Inf, 0)}
	if _, err := s.receive(payload); err != nil {
		return nil
	}
	return s.appendOwed(nil)
}
