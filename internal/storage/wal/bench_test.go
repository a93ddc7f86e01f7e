package wal

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// BenchmarkSync times a 3 KB append and sync on the real disk, while segments
// are prepared and trimmed in the background.
func BenchmarkSync(b *testing.B) {
	l := must.Get(Create(vfs.OS{}, b.TempDir(), 1, DefaultSegmentSize))
	var upkeep sync.WaitGroup
	var waits []time.Duration
	var prepared Segment
	record := make([]byte, 3000)
	for b.Loop() {
		if now := l.Current(); now != prepared {
			prepared = now
			upkeep.Go(func() {
				if err := errors.Join(l.Prepare(), l.Trim(now)); err != nil {
					b.Error(err)
				}
			})
		}
		start := time.Now()
		l.Append(record)
		must.Pass(b, l.Sync())
		waits = append(waits, time.Since(start))
	}
	upkeep.Wait()
	must.Pass(b, l.Close())
	slices.Sort(waits)
	b.ReportMetric(float64(waits[len(waits)*99/100].Microseconds()), "p99-µs")
	b.ReportMetric(float64(waits[len(waits)-1].Microseconds()), "max-µs")
}
