package web

import (
	"fmt"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/cairn-sdn/cairn/internal/process/logqueue"
)

// MonitoringConnections bounds the connections to an address that serves only metrics and health checks.
const MonitoringConnections = 32

// Monitoring serves a registry's metrics, with those that every server has, and the two health checks.
func Monitoring(registry prometheus.Gatherer, healthy, ready Check) *http.ServeMux {
	common := prometheus.NewRegistry()
	common.MustRegister(prometheus.NewCounterFunc(
		prometheus.CounterOpts{Name: "cairn_log_lines_dropped_total", Help: "Lines that the reader of standard error did not take."},
		func() float64 { return float64(logqueue.Dropped()) }))
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(prometheus.Gatherers{registry, common}, promhttp.HandlerOpts{MaxRequestsInFlight: 4}))
	mux.Handle("GET /healthz", healthy)
	mux.Handle("GET /readyz", ready)
	return mux
}

// Check is a health check. It answers "ok", or 503 and the error.
type Check func() error

func (f Check) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	if err := f(); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ok")
}
