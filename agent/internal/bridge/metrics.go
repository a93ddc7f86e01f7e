package bridge

import (
	"context"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/cairn-sdn/cairn/agent/internal/counters"
	"github.com/cairn-sdn/cairn/agent/internal/layout"
	"github.com/cairn-sdn/cairn/internal/net/web"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// serveMetrics must come before the worker's first pass. It serves until the function that it returns is called.
func (w *worker) serveMetrics(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	w.program.counters = counters.New(w.ports.counted, counters.File{Path: w.file.path + ".counts", LastRun: w.file.lastRun, Run: w.file.run, Log: w.Log}, func() (*openflow.Conn, error) {
		return w.Switch.Daemon.Connect(ctx, layout.Bridge, func(openflow.Event) {}, func(*openflow.Conn) error { return nil })
	})
	registry, mux, done := prometheus.NewRegistry(), http.NewServeMux(), make(chan struct{})
	registry.MustRegister(w.program.counters, collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 2}))
	go func() {
		defer close(done)
		if err := web.Serve(ctx, web.NewServer(mux, web.MonitoringConnections, w.Log), w.Metrics); err != nil {
			w.Log.Error("metrics are no longer served", "error", err)
		}
	}()
	return func() { cancel(); <-done; w.program.counters.Save() }
}

func (ps *ports) counted() (all []counters.Port) {
	if here := ps.look(); here.Layout != nil {
		for name, p := range here.Ports {
			all = append(all, counters.Port{Name: name, Role: string(p.Role), Number: p.Number, Up: here.present[name]})
		}
	}
	return all
}
