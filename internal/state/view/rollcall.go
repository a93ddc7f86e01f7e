package view

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/costs"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
)

// The roll call marks the switches that have stayed silent while others were heard. Only reports drive
// it, so it stands still while no switch reaches the controllers, and after such a break every switch
// has the whole limit of silence to come back. A mark lasts until the switch's next report.
//
// It begins with the first report that holds a pb.Heartbeat. Blocks from before that observation
// existed hold none, and so replay to the roots that they were certified with.

const (
	callEvery = 5 * time.Second
	// breakAfter is longer than the time between two calls can be while even one switch is heard.
	breakAfter = time.Minute + callEvery
)

// Absent reports whether a roll call has found a switch silent since its newest report.
func (s *state) Absent(sw ident.Switch) bool { return s.progress.at(sw).absent }

// hear takes in that a report is in a block of that time.
func (ed *Editor) hear(r *evidence.Report, now int64) {
	if ed.Absent(r.Switch) {
		ed.mark(r.Switch, false)
	}
	call := &ed.rollCall
	switch since := now - call.Last; {
	case !ed.callsRoll && !r.Heartbeat:
		return
	case !ed.callsRoll || max(since, -since) > breakAfter.Microseconds():
		ed.callsRoll, call.Since = true, now
	case since < callEvery.Microseconds():
		return
	case now-call.Since > fact.SilentAfter.Microseconds():
		ed.callRoll(now)
	}
	call.Last = now
	ed.key, ed.value = fact.RollCallKey(), call.Append(ed.value[:0])
	ed.put()
}

func (ed *Editor) callRoll(now int64) {
	for sw := range ident.Switch(ed.plan.NumSwitches()) {
		if at := ed.progress.at(sw); at.Generation > 0 && !at.absent && fact.Silent(at.time, now) {
			ed.mark(sw, true)
		}
	}
}

func (ed *Editor) mark(sw ident.Switch, absent bool) {
	at := ed.progress.at(sw)
	at.absent = absent
	ed.setProgress(sw, at)
	if absent {
		ed.batch.Put(fact.AbsentKey(sw), fact.AbsentValue())
	} else {
		ed.batch.Delete(fact.AbsentKey(sw))
	}
	if ed.changed(); ed.keepsLinks() {
		ed.vouchFor(sw, ed.costs)
	}
}

// vouchFor notes which of a switch's planned links have two absent ends.
func (s *state) vouchFor(sw ident.Switch, table *costs.Editor) {
	for _, id := range s.plan.LinksOf(sw) {
		l := s.plan.Link(id)
		table.SetUnvouched(id, s.Absent(l.A) && s.Absent(l.B))
	}
}

// noteUnvouched notes every unvouched link in a new table.
func (s *state) noteUnvouched(table *costs.Editor) {
	for key := range s.tree.Scan(merkle.Prefix(fact.AbsentPrefix())) {
		sw, _ := fact.AbsentSwitch(key)
		s.vouchFor(sw, table)
	}
}

func (s *state) deriveRollCall() {
	s.callsRoll = fact.Read(s.tree, func(r *fact.Reader) (begun bool) {
		s.rollCall, begun = r.RollCall()
		return begun
	})
}
