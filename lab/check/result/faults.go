package result

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/lab/check/ledger"
	"github.com/cairn-sdn/cairn/lab/workload"
)

// stretch is an outage. Its end is ledger.Never if it lasts to the end of the run.
type stretch struct {
	start, end time.Duration
	// witnesses are the honest controllers that ran throughout.
	witnesses map[string]bool
}

func (r *Result) measureFaults(rec *records, log *finalLog, updates []ledger.Update) {
	var faults []*history.Record
	liars, convicted := map[string]bool{}, map[string]bool{}
	for _, l := range rec.lives {
		faults = append(faults, l.faults...)
		for _, s := range l.statuses {
			for _, id := range s.GetStatus().Convicted {
				convicted[rec.names[ident.Member(id)]] = true
			}
		}
	}
	slices.SortStableFunc(faults, func(a, b *history.Record) int { return cmp.Compare(a.Time, b.Time) })

	r.CatchUpS, r.Outages = []float64{}, []Outage{}
	for _, record := range faults {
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
	for _, s := range rec.outages(faults) {
		r.Outages = append(r.Outages, rec.measureOutage(s, log, updates))
	}
}

// byNumber puts c2 before c10.
func byNumber(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b)) }

// firstVote returns the wait for a vote by the life of a controller that began after a restart.
func (rec *records) firstVote(name string, restart int64) (wait time.Duration, voted bool) {
	for _, l := range rec.lives {
		if l.Role != history.Controller || l.Name != name || l.stages[history.Stage_STAGE_STARTED] < restart {
			continue
		}
		for _, s := range l.statuses {
			if s.GetStatus().Voted {
				return rec.at(s.Time) - rec.at(restart), true
			}
		}
		break
	}
	return 0, false
}

// outages finds the stretches in which the faults leave no quorum of honest, connected controllers.
func (rec *records) outages(faults []*history.Record) []stretch {
	var all []stretch
	roster := rec.plan.Roster()
	conditions := map[string]*workload.Condition{}
	for _, m := range roster.Members {
		conditions[m.Name] = new(workload.Condition)
	}
	out := false
	for _, record := range faults {
		f := record.GetFault()
		if conditions[f.Controller] == nil {
			conditions[f.Controller] = new(workload.Condition)
		}
		conditions[f.Controller].Apply(workload.Action(f.Action))
		sound := 0
		for _, c := range conditions {
			if *c == (workload.Condition{}) {
				sound++
			}
		}
		switch was := out; {
		case !was && sound < roster.Quorum():
			out, all = true, append(all, stretch{start: rec.at(record.Time), end: ledger.Never, witnesses: map[string]bool{}})
			for name := range conditions {
				all[len(all)-1].witnesses[name] = true
			}
		case was && sound >= roster.Quorum():
			out, all[len(all)-1].end = false, rec.at(record.Time)
		}
		for name, c := range conditions {
			if out && (c.Down || c.Paused || c.Lying || c.Evicted) {
				delete(all[len(all)-1].witnesses, name)
			}
		}
	}
	return all
}

func (rec *records) measureOutage(s stretch, log *finalLog, updates []ledger.Update) Outage {
	o := Outage{StartS: seconds(s.start)}
	if at, stale := rec.lastFresh(s); stale {
		o.ToStaleMS = new(millis(at - s.start))
	}
	if s.end == ledger.Never {
		return o
	}
	o.EndS = new(seconds(s.end))
	if i := slices.IndexFunc(log.blocks, func(b *finalBlock) bool { return b.final >= s.end }); i >= 0 {
		o.ToResumeMS = new(millis(log.blocks[i].final - s.end))
	}
	drained := s.end
	for _, u := range between(updates, 0, s.end) {
		if u.Outcome == ledger.Lost {
			return o
		}
		if u.Done != ledger.Never {
			drained = max(drained, u.Done)
		}
	}
	o.DrainS = new(seconds(drained - s.end))
	return o
}

// lastFresh returns the last moment of an outage at which a witness took writes or a reader got a
// fresh answer, unless some witness was still fresh at its end.
func (rec *records) lastFresh(s stretch) (last time.Duration, stale bool) {
	last = s.start
	fresh := map[string]bool{}
	for _, l := range rec.lives {
		for _, record := range l.statuses {
			if at := rec.at(record.Time); s.witnesses[l.Name] && at < s.end {
				if fresh[l.Name] {
					last = max(last, at)
				}
				fresh[l.Name] = record.GetStatus().Fresh
			}
		}
		for _, read := range l.reads {
			if at := rec.at(read.answered); !read.failed && !read.stale && at < s.end {
				last = max(last, at)
			}
		}
	}
	return last, !slices.Contains(slices.Collect(maps.Values(fresh)), true)
}
