package mesh

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// Package lanes tests that they have no more batches together, in a cluster of any size.
func TestAnHonestHolderCanPassOnAllLyingLanes(t *testing.T) {
	const batchesASecond, ownASecond = 12_288, 2000
	in, frame := newInbox(), transport.AppendMessage(nil, batchOf(4096))
	allowance := float64(in.limiter.Limit())
	in.limiter.SetLimit(0)
	must.Pass(t, in.put(t.Context(), frame[transport.FrameHeaderSize:], Normal, place{}))
	if taken := int(allowance / (burst - in.limiter.Tokens())); taken < batchesASecond+ownASecond {
		t.Errorf("only %d messages a second are read", taken)
	}
}
