package catchup

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/lab/kit/chain"
)

// BenchmarkFullSize catches up with 12,000 switches and 2M flows, from nothing
// and from 50,000 updates back. The time is all the work of the follower and its
// servers, one job after another. The waits of a 20 ms round trip are given apart.
func BenchmarkFullSize(b *testing.B) {
	const load, storm = 100, 500
	h := &history{Chain: chain.New(12000, 1)}
	h.founding = h.Head
	for range load {
		h.steps = append(h.steps, h.Next(400, 50))
	}
	for range storm {
		h.steps = append(h.steps, h.Next(100, 1))
	}
	for _, c := range []struct {
		name       string
		have, kept int
	}{{"wiped", 0, load}, {"behind/runs", load, load}, {"behind/pieces", load, load + storm}} {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				w := h.world(b, c.kept, load+storm)
				start := w.now
				w.have = w.head(c.have)
				w.catchUp(time.Minute)
				b.ReportMetric(float64(w.now.Sub(start).Milliseconds()), "waiting-ms")
				b.ReportMetric(float64(w.pieceBytes)/1e6, "piece-MB")
			}
		})
	}
}
