package main

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"
)

// trial is one rate, offered once.
type trial struct {
	Kind    kind `json:"kind"`
	Rate    int  `json:"rate"`
	Offered int  `json:"offered"`
	// Answered is less than Offered if the trial ended early, and 0 if the cluster got stuck.
	Answered int     `json:"answered"`
	P50      float64 `json:"p50_ms"`
	P99      float64 `json:"p99_ms"`
	Max      float64 `json:"max_ms"`
	Resent   int     `json:"resent"`
	Refused  int     `json:"refused"`
	// Terms is how far Cairn's term rose.
	Terms uint64 `json:"terms,omitempty"`
	// NodeCores is the mean of the nodes, and HarnessCores the sum of the fleets and the proxy.
	NodeCores    float64 `json:"node_cores"`
	HarnessCores float64 `json:"harness_cores"`
	Lag          float64 `json:"harness_max_lag_ms"`
}

func (t trial) held() bool { return t.Answered == t.Offered && t.P99 <= ms(promise) }

func (t trial) String() string {
	var terms string
	if t.Terms > 0 {
		terms = fmt.Sprint("  terms +", t.Terms)
	}
	return fmt.Sprintf("%-10s %6d/s  p50 %6.1f  p99 %6.1f  max %6.1f ms  sent %3d%%  cores: node %.2f, harness %.1f, %.0f ms late%s",
		t.Kind, t.Rate, t.P50, t.P99, t.Max, 100*t.Answered/t.Offered, t.NodeCores, t.HarnessCores, t.Lag, terms)
}

// figures are what systems are compared by.
type figures struct {
	MaxRate      int     `json:"max_rate"`
	P99          float64 `json:"p99_ms"`
	TwoFaultsP99 float64 `json:"two_faults_p99_ms"`
}

func (f figures) String() string {
	return fmt.Sprintf("max_rate %6d  p99_ms %6.1f  two_faults_p99_ms %6.1f", f.MaxRate, f.P99, f.TwoFaultsP99)
}

type run struct {
	figures
	Trials []trial `json:"trials"`
}

// summary gives the median of each figure over the runs.
type summary struct {
	figures
	Runs []run `json:"runs"`
}

func summarise(runs []run) summary {
	return summary{figures{
		MaxRate:      median(runs, func(r run) int { return r.MaxRate }),
		P99:          median(runs, func(r run) float64 { return r.P99 }),
		TwoFaultsP99: median(runs, func(r run) float64 { return r.TwoFaultsP99 }),
	}, runs}
}

func median[T cmp.Ordered](runs []run, figure func(run) T) T {
	var values []T
	for _, r := range runs {
		values = append(values, figure(r))
	}
	slices.Sort(values)
	return rank(values, 50)
}

// rank returns a percentile of sorted values, by nearest rank.
func rank[T any](sorted []T, percent int) T { return sorted[(len(sorted)*percent+99)/100-1] }

func ms(d time.Duration) float64 { return rounded(float64(d) / float64(time.Millisecond)) }

func rounded(x float64) float64 { return math.Round(100*x) / 100 }
