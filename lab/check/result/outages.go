package result

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/lab/check/ledger"
	"github.com/cairn-sdn/cairn/lab/workload"
)

// stretch is an outage. Its end is ledger.Never if it lasts to the end of the run.
type stretch struct {
	start, end time.Duration
	// running is the end too, unless that is an order to restart. It is then when the process had started.
	running time.Duration
	// witnesses are the honest controllers that ran throughout.
	witnesses map[string]bool
}

// turn is a fault, or the start of an epoch.
type turn struct {
	time   int64
	fault  *history.Fault
	roster *cert.Roster
}

func (rec *records) turns() []turn {
	var turns []turn
	for _, record := range rec.faults() {
		turns = append(turns, turn{time: record.Time, fault: record.GetFault()})
	}
	for epoch, roster := range rec.rosters {
		turns = append(turns, turn{time: rec.epochs[epoch], roster: roster})
	}
	slices.SortStableFunc(turns, func(a, b turn) int { return cmp.Compare(a.time, b.time) })
	return turns
}

// outages finds the stretches in which the faults leave fewer honest, connected members than are needed.
func (rec *records) outages(needed func(*cert.Roster) int) []stretch {
	var all []stretch
	roster := rec.plan.Roster()
	conditions := map[string]workload.Condition{}
	for _, m := range roster.Members {
		conditions[m.Name] = workload.Condition{}
	}
	out := false
	for _, t := range rec.turns() {
		action := workload.Action(t.fault.GetAction())
		if t.fault != nil {
			c := conditions[t.fault.Controller]
			c.Apply(action)
			conditions[t.fault.Controller] = c
		} else if t.roster.Epoch > roster.Epoch {
			roster = t.roster
		}
		sound := 0
		for name, c := range conditions {
			if c == (workload.Condition{}) && roster.Named(name) != nil {
				sound++
			}
		}
		switch was := out; {
		case !was && sound < needed(roster):
			out, all = true, append(all, stretch{start: rec.at(t.time), end: ledger.Never, running: ledger.Never, witnesses: map[string]bool{}})
			for name := range conditions {
				all[len(all)-1].witnesses[name] = true
			}
		case was && sound >= needed(roster):
			s := &all[len(all)-1]
			if out, s.end, s.running = false, rec.at(t.time), rec.at(t.time); action == workload.Restart {
				if l := rec.lifeAfter(t.fault.Controller, t.time); l != nil {
					s.running = rec.at(l.stages[history.Stage_STAGE_STARTED])
				}
			}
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
