package keeper

import (
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/cairn-sdn/cairn/internal/storage/blocklog"
)

// report is what the last review found.
type report struct {
	blocklog.Usage
	archives []claimant
}

// claimant is an archive's claim, and the plan's name for its key.
type claimant struct {
	name string
	blocklog.Claim
}

// Describe names nothing in advance, as archives come and go.
func (*Keeper) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (k *Keeper) Collect(out chan<- prometheus.Metric) {
	emit := func(kind prometheus.ValueType, labels prometheus.Labels, name, help string, value float64) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, labels), kind, value)
	}
	r := k.report.Load()
	emit(prometheus.GaugeValue, nil, "cairn_kept_blocks_bytes", "The blocks that are kept on disk for mirrors.", float64(r.Bytes))
	emit(prometheus.GaugeValue, nil, "cairn_kept_blocks_limit_bytes", "The most disk that the blocks kept for mirrors may take.", float64(r.Limit))
	emit(prometheus.CounterValue, nil, "cairn_kept_blocks_dropped_bytes_total", "Blocks that were deleted though an archive lacked them.", float64(r.Dropped))
	for i, a := range r.archives {
		labels := prometheus.Labels{"archive": a.name, "id": fmt.Sprintf("%x-%x", a.Key[:8], a.Archive)} // Names need not be unique.
		emit(prometheus.GaugeValue, labels, "cairn_archive_backlog_bytes", "The kept blocks that the archive lacks.", float64(r.Backlog[i]))
		emit(prometheus.GaugeValue, labels, "cairn_archive_silent_seconds", "The time since the archive last said which blocks it has.", time.Since(a.Came).Seconds())
	}
}
