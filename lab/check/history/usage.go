package history

import (
	"context"
	"time"

	"github.com/prometheus/procfs"

	"github.com/cairn-sdn/cairn/lab/kit/cputime"
)

// RecordUsage samples this process each second until ctx ends. Fill, unless nil, adds what only
// the caller knows. Memory is left at 0 on systems without /proc.
func (w *Writer) RecordUsage(ctx context.Context, fill func(*Usage)) {
	tick := time.NewTicker(time.Second)
	defer tick.Stop()
	for w != nil {
		usage := &Usage{CpuMicros: cputime.Used().Microseconds()}
		// Getrusage's own peak would include that of the parent, which survives exec.
		if self, err := procfs.Self(); err == nil {
			status, _ := self.NewStatus()
			usage.PeakRssBytes, usage.RssBytes = status.VmHWM, status.VmRSS
		}
		if fill != nil {
			fill(usage)
		}
		w.Add(&Record_Usage{usage})
		select {
		case <-tick.C:
		case <-ctx.Done():
			return
		}
	}
}
