package main

import (
	"path/filepath"
	"strconv"
	"time"

	"github.com/cairn-sdn/cairn/lab/result"
)

// runColumns follow the figures, and say how far they can be trusted.
var runColumns = []string{"link-down p99", "failed reads", "clock skew", "passed", "program"}

func runCells(lab string, r *result.Result, skew *time.Duration, failure error) []string {
	var skewMS *float64
	if skew != nil {
		skewMS = new(skew.Seconds() * 1000)
	}
	return []string{number(&r.Latency.LinkDownP99, 0), strconv.Itoa(r.Reads.Failed), number(skewMS, 1), strconv.FormatBool(failure == nil), filepath.Base(lab)}
}
