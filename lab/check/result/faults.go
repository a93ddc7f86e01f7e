package result

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/lab/check/ledger"
	"github.com/cairn-sdn/cairn/lab/workload"
)

func (r *Result) measureFaults(rec *records, log *finalLog, updates []ledger.Update) {
	liars, convicted := map[string]bool{}, map[string]bool{}
	for _, l := range rec.lives {
		for _, s := range l.statuses {
			for _, id := range s.GetStatus().Convicted {
				convicted[rec.names[ident.Member(id)]] = true
			}
		}
	}

	r.CatchUpS, r.Outages = []float64{}, []Outage{}
	for _, record := range rec.faults() {
		f := record.GetFault()
		r.Marks = append(r.Marks, Mark{At: rec.at(record.Time), Fault: true, Text: strings.TrimSpace(fmt.Sprint(f.Action, " ", f.Controller, " ", f.Arg))})
		switch workload.Action(f.Action) {
		case workload.Kill:
			if f.Arg == history.Crashed {
				r.Violations = append(r.Violations, fmt.Sprintf("%s exited by itself at %g s", f.Controller, seconds(rec.at(record.Time))))
			}
		case workload.StartLie:
			liars[f.Controller] = true
		case workload.Restart:
			if wait, voted := rec.firstVote(f.Controller, record.Time); voted {
				r.CatchUpS = append(r.CatchUpS, seconds(wait))
			}
		}
	}
	slices.SortStableFunc(r.Marks, func(a, b Mark) int { return cmp.Compare(a.At, b.At) })
	r.Liars, r.Convicted = slices.AppendSeq([]string{}, maps.Keys(liars)), slices.AppendSeq([]string{}, maps.Keys(convicted))
	slices.SortFunc(r.Liars, byNumber)
	slices.SortFunc(r.Convicted, byNumber)
	for _, s := range rec.outages((*cert.Roster).Quorum) {
		r.Outages = append(r.Outages, rec.measureOutage(s, log, updates))
	}
}

// byNumber puts c2 before c10.
func byNumber(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b)) }

// faults returns the records of all faults, in order of time.
func (rec *records) faults() []*history.Record {
	var faults []*history.Record
	for _, l := range rec.lives {
		faults = append(faults, l.faults...)
	}
	slices.SortStableFunc(faults, func(a, b *history.Record) int { return cmp.Compare(a.Time, b.Time) })
	return faults
}

// lifeAfter returns the life of a controller that began after a restart, or nil.
func (rec *records) lifeAfter(name string, restart int64) *life {
	for _, l := range rec.lives {
		if l.Role == history.Controller && l.Name == name && l.stages[history.Stage_STAGE_STARTED] >= restart {
			return l
		}
	}
	return nil
}

// firstVote returns the wait for a vote by that life.
func (rec *records) firstVote(name string, restart int64) (wait time.Duration, voted bool) {
	if l := rec.lifeAfter(name, restart); l != nil {
		for _, s := range l.statuses {
			if s.GetStatus().Voted {
				return rec.at(s.Time) - rec.at(restart), true
			}
		}
	}
	return 0, false
}

// checkAim finds the rows that were meant for one controller, and hit several because their supervisors saw other leaders.
func (r *Result) checkAim(rec *records, schedule []workload.Fault) {
	hit := map[int][]string{}
	for _, record := range rec.faults() {
		if f := record.GetFault(); f.Row > 0 && int(f.Row) <= len(schedule) && f.Action == string(schedule[f.Row-1].Action) {
			hit[int(f.Row)] = append(hit[int(f.Row)], f.Controller)
		}
	}
	for i, f := range schedule {
		if names := hit[i+1]; f.Target.FollowsTerm() && len(names) > 1 {
			r.Violations = append(r.Violations, fmt.Sprintf("the lab did not play its schedule: fault %d, aimed at %s, hit %v", i+1, f.Target, names))
		}
	}
}
