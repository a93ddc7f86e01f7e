//go:build linux

package main

import (
	"fmt"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/lab/check/history"
)

const round = 10_000_000

type awaited struct {
	evidence.Position
	signed int64
}

type period struct {
	waits                []int32
	reads, failed, stale int
	lag                  int64
	rss, disk            uint64
}

// timer follows each report from its signing to its receipt.
type timer struct {
	zero     int64
	awaiting map[uint32][]awaited
	periods  []*period
	printed  int
	died     int
}

func newTimer() *timer { return &timer{awaiting: map[uint32][]awaited{}} }

func (t *timer) at(time int64) *period {
	if t.zero == 0 || time < t.zero {
		return new(period)
	}
	for int64(len(t.periods)) <= (time-t.zero)/round {
		t.periods = append(t.periods, new(period))
	}
	return t.periods[(time-t.zero)/round]
}

func (t *timer) add(f history.File, r *history.Record, signed report) {
	switch kind := r.Kind.(type) {
	case *history.Record_Milestone:
		if kind.Milestone.Stage == history.Stage_STAGE_ZERO && t.zero == 0 {
			t.zero = r.Time
			fmt.Println("zero", t.zero, "\nof,at_s,reports,p50_ms,p99_ms,max_ms,reads,failed,stale,max_lag_ms,rss_mib,disk_mib")
		}
	case *history.Record_Signed:
		if f.Role == history.Switches {
			t.awaiting[signed.sw] = append(t.awaiting[signed.sw], awaited{signed.Position, r.Time})
		}
	case *history.Record_Receipt:
		c := kind.Receipt
		t.awaiting[c.Switch] = slices.DeleteFunc(t.awaiting[c.Switch], func(w awaited) bool {
			covered := w.Compare(evidence.Position{Boot: c.Boot, Seq: c.Seq}) <= 0
			if p := t.at(w.signed); covered {
				p.waits = append(p.waits, int32((r.Time-w.signed)/1000))
			}
			return covered
		})
	case *history.Record_Power:
		t.died += len(t.awaiting[kind.Power.Switch])
		delete(t.awaiting, kind.Power.Switch)
	case *history.Record_Read:
		p := t.at(kind.Read.Asked)
		if p.reads++; kind.Read.Error != "" {
			if p.failed++; p.failed == 1 {
				fmt.Println("failed read", (kind.Read.Asked-t.zero)/1000, kind.Read.Error)
			}
		} else if kind.Read.Stale {
			p.stale++
		}
	case *history.Record_Usage:
		if p := t.at(r.Time); f.Role == history.Controller {
			p.rss, p.disk = max(p.rss, kind.Usage.RssBytes), max(p.disk, kind.Usage.DiskBytes)
		} else {
			p.lag = max(p.lag, kind.Usage.LagMicros)
		}
	}
}

func (t *timer) print(until int64) {
	for ; t.printed < len(t.periods) && t.zero+int64(t.printed+1)*round < until; t.printed++ {
		t.row("round", t.printed, 1)
	}
}

func (t *timer) row(name string, from, n int) {
	var s period
	for _, p := range t.periods[from:min(from+n, len(t.periods))] {
		s = period{append(s.waits, p.waits...), s.reads + p.reads, s.failed + p.failed, s.stale + p.stale, max(s.lag, p.lag), max(s.rss, p.rss), max(s.disk, p.disk)}
	}
	if w := s.waits; len(w) > 0 {
		slices.Sort(w)
		fmt.Printf("%s,%d,%d,%d,%d,%d,%d,%d,%d,%d,%d,%d\n", name, from*10, len(w), w[len(w)/2], w[len(w)*99/100], w[len(w)-1], s.reads, s.failed, s.stale, s.lag/1000, s.rss>>20, s.disk>>20)
	}
}

func (t *timer) conclude() {
	for i := range t.periods {
		t.row("final", i, 1)
	}
	for i := 0; i < len(t.periods); i += 6 {
		t.row("minute", i, 6)
	}
	t.row("all", 0, len(t.periods))
	waiting := 0
	for _, w := range t.awaiting {
		waiting += len(w)
	}
	fmt.Println("without a receipt", waiting, "whose switch died first", t.died)
}
