package gateway

import (
	"bytes"
	"context"
	"testing"

	"golang.org/x/time/rate"

	"github.com/cairn-sdn/cairn/internal/controller/poll"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
)

func TestAMessagePaysForItsPartsBeforeItIsDecoded(t *testing.T) {
	ended, cancel := context.WithCancel(t.Context())
	cancel() // So the session goes no further than paying.
	paid := func(frame []byte) float64 {
		s := &session{ctx: ended, greeted: true, limiter: rate.NewLimiter(0, workBurst)}
		if _, err := s.receive(frame); err != nil || len(s.queries) > 0 {
			t.Fatalf("it has taken %d queries: %v", len(s.queries), err)
		}
		return workBurst - s.limiter.Tokens()
	}
	emptyQuery := []byte{3<<3 | 2, 0}
	parts := receipt.MaxSwitchMessage / len(emptyQuery)
	if one, all := paid(emptyQuery), paid(bytes.Repeat(emptyQuery, parts)); one > float64(poll.MessageWork) || all < float64(parts) {
		t.Errorf("one part pays %v, and %d pay %v", one, parts, all)
	}
}
