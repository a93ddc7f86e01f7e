package result

import (
	"fmt"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/lab/check/history"
)

// Copies is how the readers' local copies and linearizable reads fared.
type Copies struct {
	// LoadS runs from a copy's start until it has listed the whole network.
	LoadS []float64 `json:"load_s"`
	// Lag runs from a version's first commit at any controller until a copy's watcher has its changes.
	// It covers the versions that committed after that copy was loaded.
	Lag      Spread `json:"lag_ms"`
	Versions int    `json:"versions"`
	// Failures counts the loads that failed, and the watches that had to start again.
	Failures     int   `json:"failures"`
	Linearizable Reads `json:"linearizable_reads"`
}

func (r *Result) measureCopies(rec *records, span time.Duration) {
	committed := map[uint64]int64{}
	for hash, at := range rec.commits {
		if h, err := cert.ParseHeader(rec.blocks[hash].GetHeader()); err == nil {
			keepFirst(committed, h.Version(), at)
		}
	}
	var c Copies
	var lags []time.Duration
	for _, l := range rec.lives {
		if l.Name == history.MirrorReader {
			continue
		}
		loaded := map[uint32]int64{}
		for _, record := range l.copied {
			switch copied, at := record.GetCopied(), committed[record.GetCopied().Version]; {
			case copied.Error != "":
				c.Failures++
			case copied.Asked != 0:
				c.LoadS, loaded[copied.Reader] = append(c.LoadS, seconds(rec.at(record.Time)-rec.at(copied.Asked))), record.Time
			case at > loaded[copied.Reader] && rec.at(at) <= span:
				lags = append(lags, rec.at(record.Time)-rec.at(at))
			}
		}
	}
	if c.Failures+len(c.LoadS) > 0 {
		c.Lag, c.Versions, c.Linearizable = spread(lags), len(lags), countReads(rec, span, true)
		r.Copies = &c
	}
}

func (c *Copies) headline() string {
	return fmt.Sprintf("copies       loaded in %v s, %d failures; lag p50 %.1f ms, p99 %.1f ms; linearizable reads p50 %.1f ms, p99 %.1f ms, %d failed",
		c.LoadS, c.Failures, c.Lag.P50, c.Lag.P99, c.Linearizable.Latency.P50, c.Linearizable.Latency.P99, c.Linearizable.Failed)
}
