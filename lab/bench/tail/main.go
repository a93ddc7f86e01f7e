// Command tail tells the stories of the last switches of a load, or of an outage's backlog.
package main

import (
	"fmt"
	"os"
	"slices"
	"strconv"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/lab/check/history"
)

type ev struct {
	at  int64
	s   string
	seq uint64
}

func main() {
	files, _ := history.Files(os.Args[1])
	n, _ := strconv.Atoi(os.Args[3])
	by := map[uint32][]ev{}
	var first, loaded, restart int64
	for _, f := range files {
		_ = f.Scan(func(r *history.Record) error {
			switch k := r.Kind.(type) {
			case *history.Record_Signed:
				e, _ := evidence.Parse(k.Signed.Entry)
				if first == 0 || r.Time < first {
					first = r.Time
				}
				sw := uint32(e.Report.Switch)
				by[sw] = append(by[sw], ev{r.Time, fmt.Sprintf("S%d(%dL,%dO)", e.Report.Seq, len(e.Report.Links), e.Report.NumObservations()), e.Report.Seq})
			case *history.Record_Sent:
				by[k.Sent.Switch] = append(by[k.Sent.Switch], ev{r.Time, fmt.Sprint(">", k.Sent.Member), 0})
			case *history.Record_Receipt:
				by[k.Receipt.Switch] = append(by[k.Receipt.Switch], ev{r.Time, fmt.Sprintf("R%d<%d", k.Receipt.Seq, k.Receipt.Member), k.Receipt.Seq})
			case *history.Record_Refusal:
				by[k.Refusal.Switch] = append(by[k.Refusal.Switch], ev{r.Time, fmt.Sprint("x", k.Refusal.Member), 0})
			case *history.Record_Milestone:
				if k.Milestone.Stage == history.Stage_STAGE_LOADED {
					loaded = max(loaded, r.Time)
				}
			case *history.Record_Fault:
				if k.Fault.Action == "restart" {
					restart = max(restart, r.Time)
				}
			}
			return nil
		})
	}
	type end struct {
		sw uint32
		i  int
		at int64
	}
	var ends []end
	for sw, l := range by {
		e, want := end{sw: sw}, uint64(0)
		for i, v := range l {
			if os.Args[2] == "load" && v.at <= loaded && v.s[0] == 'R' {
				e.i, e.at = i, v.at
			}
			if os.Args[2] == "drain" {
				if v.s[0] == 'S' && v.at < restart {
					want, e.at = v.seq, 0
				} else if v.s[0] == 'R' && e.at == 0 && v.seq >= want {
					e.i, e.at = i, v.at
				}
			}
		}
		if os.Args[2] == "load" || e.at > restart {
			ends = append(ends, e)
		}
	}
	if os.Args[2] == "drain" {
		first = restart
	}
	slices.SortFunc(ends, func(a, b end) int { return int(b.at - a.at) })
	for _, q := range []int{2, 10, 100, 1000} {
		fmt.Printf("1/%d %.1f ", q, float64(ends[len(ends)/q].at-first)/1e6)
	}
	fmt.Printf("of %d, loaded %.1f\n", len(ends), float64(loaded-first)/1e6)
	for k := range n {
		e, s, last := ends[k*k], "", int64(0)
		for _, v := range by[e.sw][max(0, e.i-40) : e.i+1] {
			if v.at-last > 50000 {
				s += fmt.Sprintf(" %.1f", float64(v.at-first)/1e6)
			}
			s, last = s+v.s, v.at
		}
		fmt.Println(e.sw, s[max(0, len(s)-190):])
	}
}
