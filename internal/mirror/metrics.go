package mirror

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/cairn-sdn/cairn/internal/query/versions"
)

type metrics struct {
	registry               *prometheus.Registry
	blocks, entries, leaps prometheus.Counter
	missing                prometheus.Gauge
	offences               *prometheus.CounterVec
}

func newMetrics(ring *versions.Ring) *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	auto := promauto.With(prometheus.WrapRegistererWithPrefix("cairn_mirror_", registry))
	gauge := func(name, help string, read func() float64) {
		auto.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, read)
	}
	ofLatest := func(name, help string, read func(*versions.Version) float64) {
		gauge(name, help, func() float64 {
			if v := ring.Latest(); v != nil {
				return read(v)
			}
			return 0
		})
	}
	counter := func(name, help string) prometheus.Counter {
		return auto.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	gauge("fresh", "1 if answers are fresh.", func() float64 {
		if fresh, _ := ring.Fresh(); fresh {
			return 1
		}
		return 0
	})
	gauge("age_seconds", "The age of the newest version.", func() float64 {
		_, age := ring.Fresh()
		return age.Seconds()
	})
	gauge("epoch", "The newest known epoch.", func() float64 { return float64(ring.Lineage().Roster().Epoch) })
	ofLatest("version", "The newest version.", func(v *versions.Version) float64 { return float64(v.View.Version()) })
	ofLatest("quarantined_links", "Links that are up against the plan.", func(v *versions.Version) float64 { return float64(v.View.NumQuarantined()) })
	ofLatest("silent_switches", "Unrevoked switches that have not reported for 90 s, or ever.", func(v *versions.Version) float64 { return float64(v.View.NumSilent()) })
	return &metrics{
		registry: registry,
		blocks:   counter("blocks_total", "Blocks that were checked and applied."),
		entries:  counter("entries_total", "Reports and other entries that were checked and applied."),
		leaps:    counter("leaps_total", "Times that the view was fetched without its blocks."),
		missing:  auto.NewGauge(prometheus.GaugeOpts{Name: "missing_versions", Help: "Versions that the archive lacks, and is asking for."}),
		offences: auto.NewCounterVec(prometheus.CounterOpts{Name: "offences_total", Help: "False answers, by controller."}, []string{"from"}),
	}
}
