package main

import (
	"path/filepath"
	"strconv"
	"time"

	"github.com/cairn-sdn/cairn/lab/check/result"
)

// runColumns follow the figures, and say how far they can be trusted.
var runColumns = []string{
	"link-down p99", "failed reads", "clock skew", "passed", "program",
	"µs a report", "reports a second", "in the worst second", "harness cores", "harness lag p99",
}

func runCells(lab string, r *result.Result, skew *time.Duration, failure error) []string {
	var skewMS *float64
	if skew != nil {
		skewMS = new(skew.Seconds() * 1000)
	}
	var micros float64
	for _, c := range r.Controllers {
		micros = max(micros, c.MicrosPerReport)
	}
	return []string{
		number(&r.Latency.LinkDownP99, 0), strconv.Itoa(r.Reads.Failed), number(skewMS, 1), strconv.FormatBool(failure == nil), filepath.Base(lab),
		number(&micros, 1), number(&r.ReportsPerS.Mean, 0), number(&r.ReportsPerS.Least, 0),
		number(new(r.Harness.SwitchCores+r.Harness.ReaderCores), 1), number(&r.Harness.Lag.P99, 1),
	}
}
