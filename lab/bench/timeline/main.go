// Command timeline prints what a drill's history shows of the switches' traffic, step by step. It is for loads, outages and overloads.
package main

import (
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/lab/check/history"
)

// step counts what happened in one step of time.
type step struct {
	signed, bulk, bytes, sent, refused, batched, receipts int
	cpu                                                   map[history.Role]time.Duration
	notes                                                 []string
}

type timeline struct {
	length time.Duration
	steps  map[int64]*step
}

func (t *timeline) at(micros int64) *step {
	i := micros / t.length.Microseconds()
	if t.steps[i] == nil {
		t.steps[i] = &step{cpu: map[history.Role]time.Duration{}}
	}
	return t.steps[i]
}

func (t *timeline) read(f history.File) error {
	var cpu int64
	var fresh bool
	return f.Scan(func(r *history.Record) error {
		switch s := t.at(r.Time); kind := r.Kind.(type) {
		case *history.Record_Signed:
			if s.signed, s.bytes = s.signed+1, s.bytes+len(kind.Signed.Entry); len(kind.Signed.Entry) > reporter.MaxSmall {
				s.bulk++
			}
		case *history.Record_Sent:
			s.sent++
		case *history.Record_Refusal:
			s.refused++
		case *history.Record_Batch:
			s.batched += len(kind.Batch.Ids) / len(ident.Hash{})
		case *history.Record_Receipt:
			s.receipts++
		case *history.Record_Usage:
			s.cpu[f.Role] += time.Duration(kind.Usage.CpuMicros-cpu) * time.Microsecond
			cpu = kind.Usage.CpuMicros
		case *history.Record_Status:
			if kind.Status.Fresh != fresh {
				fresh = kind.Status.Fresh
				s.notes = append(s.notes, map[bool]string{true: "+", false: "-"}[fresh]+f.Name)
			}
		case *history.Record_Fault:
			s.notes = append(s.notes, kind.Fault.Action)
		}
		return nil
	})
}

func (t *timeline) print() error {
	w := tabwriter.NewWriter(os.Stdout, 0, 0, 1, ' ', tabwriter.AlignRight)
	_, _ = fmt.Fprintln(w, "s\tsigned\tbulk\tKiB\tsent\trefused\tbatched\treceipts\tcontrollers\tswitches\t")
	order := slices.Sorted(maps.Keys(t.steps))
	for _, i := range order {
		s, cores := t.steps[i], func(role history.Role) float64 { return t.steps[i].cpu[role].Seconds() / max(t.length.Seconds(), 1) }
		_, _ = fmt.Fprintf(w, "%v\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t%.1f\t%.1f\t %v\n", (time.Duration(i-order[0]) * t.length).Seconds(),
			s.signed, s.bulk, s.bytes>>10, s.sent, s.refused, s.batched, s.receipts, cores(history.Controller), cores(history.Switches), slices.Compact(s.notes))
	}
	return w.Flush()
}

func run(dir string, length time.Duration) error {
	files, err := history.Files(dir)
	if err != nil {
		return err
	}
	t := &timeline{length, map[int64]*step{}}
	for _, f := range files {
		if err := t.read(f); err != nil {
			return err
		}
	}
	return t.print()
}

func main() {
	length := flag.Duration("step", time.Second, "the time that each row covers")
	if flag.Parse(); flag.NArg() != 1 || *length < time.Millisecond {
		log.Fatal("usage: timeline [-step 1s] OUT/history")
	}
	if err := run(flag.Arg(0), *length); err != nil {
		log.Fatal(err)
	}
}
