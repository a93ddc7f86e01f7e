// Command stalls says what the long turns, syncs and jobs in execution traces were doing.
package main

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/exp/trace"
)

type region struct {
	kind, state string
	began, at   trace.Time
	spent       map[string]time.Duration
	gc          bool
}

func (r *region) to(t trace.Time, state string) {
	r.spent[r.state] += t.Sub(r.at)
	r.at, r.state = t, state
}

func where(s trace.Stack) string {
	for f := range s.Frames() {
		if strings.Contains(f.Func, "cairn") && !strings.Contains(f.Func, "/vfs") && !strings.Contains(f.Func, "yielding") && !strings.Contains(f.Func, "Yielding") {
			n := path.Base(strings.Split(f.Func, "[")[0])
			return n[strings.LastIndex(n, ".")+1:]
		}
	}
	return ""
}

func main() {
	type line struct {
		d time.Duration
		s string
	}
	var lines []line
	all, stw, gcs := map[string][]time.Duration{}, []time.Duration{}, []time.Duration{}
	wakes := map[string]int{}
	var span time.Duration
	for _, name := range os.Args[1:] {
		f, _ := os.Open(name)
		rd, err := trace.NewReader(f)
		if err != nil {
			continue
		}
		who := strings.Split(path.Base(name), "-")[1]
		open := map[trace.GoID]*region{}
		var zero, last, stwAt, gcAt, turnEnd trace.Time
		for {
			e, err := rd.ReadEvent()
			if err != nil {
				break
			}
			if last = e.Time(); zero == 0 {
				zero = last
			}
			r := open[e.Goroutine()]
			switch e.Kind() {
			case trace.EventRegionBegin:
				open[e.Goroutine()] = &region{e.Region().Type, "run", last, last, map[string]time.Duration{}, gcAt != 0}
				if d := last.Sub(turnEnd); e.Region().Type == "turn" && turnEnd != 0 && d > 8*time.Millisecond {
					lines = append(lines, line{d, fmt.Sprintf("%s %.2f gap %d gc=%v", who, turnEnd.Sub(zero).Seconds(), d.Milliseconds(), gcAt != 0)})
				}
			case trace.EventRegionEnd:
				if r == nil {
					break
				}
				delete(open, e.Goroutine())
				if r.to(last, ""); r.kind == "turn" {
					turnEnd = last
				}
				d := last.Sub(r.began)
				all[r.kind] = append(all[r.kind], d)
				s := fmt.Sprintf("%s %.2f %s %d", who, r.began.Sub(zero).Seconds(), r.kind, d.Milliseconds())
				if r.gc || gcAt != 0 {
					s += " GC"
				}
				if d > 5*time.Millisecond {
					for _, k := range slices.Sorted(maps.Keys(r.spent)) {
						if r.spent[k] > d/6 {
							s += fmt.Sprintf(" %s=%d", k, r.spent[k].Milliseconds())
						}
					}
					lines = append(lines, line{d, s})
				}
			case trace.EventRangeBegin, trace.EventRangeEnd:
				n, begin := e.Range().Name, e.Kind() == trace.EventRangeBegin
				switch {
				case strings.HasPrefix(n, "stop-the") && begin:
					stwAt = last
				case strings.HasPrefix(n, "stop-the"):
					stw = append(stw, last.Sub(stwAt))
				case strings.Contains(n, "concurrent mark") && begin:
					gcAt = last
				case strings.Contains(n, "concurrent mark") && gcAt != 0:
					gcs, gcAt = append(gcs, last.Sub(gcAt)), 0
				case r != nil && begin:
					r.to(last, n[strings.LastIndex(n, " ")+1:])
				case r != nil:
					r.to(last, "run")
				}
			case trace.EventStateTransition:
				st := e.StateTransition()
				if st.Resource.Kind != trace.ResourceGoroutine {
					break
				}
				_, to := st.Goroutine()
				if to == trace.GoWaiting || to == trace.GoRunnable && st.Reason != "" || to == trace.GoSyscall {
					wakes[to.String()[:1]+":"+where(st.Stack)]++
				}
				if r := open[st.Resource.Goroutine()]; r != nil {
					r.to(last, map[trace.GoState]string{trace.GoRunning: "run", trace.GoRunnable: "queue", trace.GoSyscall: "sys:" + where(st.Stack), trace.GoWaiting: strings.ReplaceAll(st.Reason, " ", "") + ":" + where(st.Stack)}[to])
				}
			}
		}
		span += last.Sub(zero)
	}
	all["stw"], all["mark"] = stw, gcs
	for _, k := range slices.Sorted(maps.Keys(all)) {
		if d := all[k]; len(d) > 0 {
			slices.Sort(d)
			var sum time.Duration
			for _, x := range d {
				sum += x
			}
			fmt.Printf("%s %.1f/s %.3fc us %d %d %d\n", k, float64(len(d))/span.Seconds(), sum.Seconds()/span.Seconds(), d[len(d)/2].Microseconds(), d[len(d)*99/100].Microseconds(), d[len(d)-1].Microseconds())
		}
	}
	for _, k := range slices.SortedFunc(maps.Keys(wakes), func(a, b string) int { return wakes[b] - wakes[a] })[:min(len(wakes), 18)] {
		fmt.Printf("%s=%.0f ", k, float64(wakes[k])/span.Seconds())
	}
	fmt.Println()
	slices.SortFunc(lines, func(a, b line) int { return cmp.Compare(b.d, a.d) })
	for _, l := range lines[:min(len(lines), 40)] {
		fmt.Println(l.s)
	}
}
