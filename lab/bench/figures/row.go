package main

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cairn-sdn/cairn/lab/check/result"
)

// Times are in ms unless a column says otherwise. Cores and MiB are of the controller that used most.
var columns = strings.Split("drill,p50,p99,worst window,gap,leader changes,cut to route,load (s),cores,MiB,updates per report,"+
	"lost,violations,convicted,catch-up (s),to stale,to resume,drain (s),cut to path,harness lag", ",")

func row(name string, r *result.Result) []string {
	var cores, mib float64
	for _, c := range r.Controllers {
		cores, mib = max(cores, c.CPUCores), max(mib, c.PeakRSSMiB)
	}
	var catchUp, toPath *float64
	if len(r.CatchUpS) > 0 {
		catchUp = new(slices.Max(r.CatchUpS))
	}
	if r.Services != nil {
		toPath = &r.Services.CutToPath.P99
	}
	var outage result.Outage
	if len(r.Outages) > 0 {
		outage = r.Outages[0]
	}
	l := &r.Latency
	return []string{
		name, number(&l.P50, 1), number(&l.P99, 0), number(&l.WorstWindowP99, 0), number(&r.LongestGapMS, 0), fmt.Sprint(r.LeaderChanges),
		number(&r.CutToRoute.P99, 0), number(&r.LoadS, 1), number(&cores, 2), number(&mib, 0), number(&r.Updates.PerReport, 2),
		fmt.Sprint(r.Updates.Lost), fmt.Sprint(len(r.Violations)), strings.Join(r.Convicted, " "), number(catchUp, 2),
		number(outage.ToStaleMS, 0), number(outage.ToResumeMS, 0), number(outage.DrainS, 1), number(toPath, 0), number(&r.Harness.MaxLagMS, 0),
	}
}

func number(x *float64, decimals int) string {
	if x == nil {
		return ""
	}
	return strconv.FormatFloat(*x, 'f', decimals, 64)
}
