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
// has returnWithin to come back. Short breaks, however many, put a mark off only until lostAfter. A mark
// lasts until the switch's next report.

// These are in microseconds, as block time is.
const (
	callEvery = int64(5 * time.Second / time.Microsecond)
	// shortGap is longer than the time between two calls can be while a pacemaker is heard, and longGap
	// while any switch is.
	shortGap     = int64(20 * time.Second / time.Microsecond)
	longGap      = int64(65 * time.Second / time.Microsecond)
	returnWithin = int64(150 * time.Second / time.Microsecond)
	// lostAfter leaves room for the time between two reports, one short break, and the return.
	lostAfter = 2*longGap + returnWithin
)

// Overdue reports whether a switch is absent, and had used up its time to return at the newest roll call.
func (s *state) Overdue(sw ident.Switch) bool {
	at := s.progress.at(sw)
	return at.absent && overdue(s.rollCall, at.time, s.rollCall.Last)
}

// Absent reports whether a roll call or a recovery has marked a switch since its newest report.
func (s *state) Absent(sw ident.Switch) bool { return s.progress.at(sw).absent }

// hear takes in that a report is in a block of that time.
func (ed *Editor) hear(r *evidence.Report, now int64) {
	if ed.Absent(r.Switch) {
		ed.mark(r.Switch, false)
	}
	call := &ed.rollCall
	if ed.rules == evidence.Rules1 && call.Gap == 0 && !r.Paced {
		ed.hearUnpaced(r, now)
		return
	}
	switch gap := apart(now, call.Last); {
	case call.Gap == 0 || gap > longGap:
		call.Since, call.Steady = now, now
	case gap > call.Gap:
		call.Since = now
	case now-call.Last < callEvery:
		return
	}
	ed.callRoll(now)
	call.Last, call.Gap = now, ed.expectedGap(now)
	ed.putRollCall()
}

func (ed *Editor) putRollCall() {
	ed.key, ed.value = fact.RollCallKey(), ed.rollCall.Append(ed.value[:0])
	ed.put()
}

func apart(a, b int64) int64 { return max(a-b, b-a) }

func (ed *Editor) expectedGap(now int64) int64 {
	for sw := range ident.Switch(min(ed.plan.NumSwitches(), fact.Pacemakers)) {
		if at := ed.progress.at(sw); at.Generation > 0 && apart(now, at.time) <= shortGap {
			return shortGap
		}
	}
	return longGap
}

func (ed *Editor) callRoll(now int64) {
	for sw := range ident.Switch(ed.plan.NumSwitches()) {
		if at := ed.progress.at(sw); at.Generation > 0 && !at.absent && overdue(ed.rollCall, at.time, now) {
			ed.mark(sw, true)
		}
	}
}

// overdue reports whether a switch that was last heard at that time is absent now.
func overdue(call fact.RollCall, heard, now int64) bool {
	if call.Since <= heard && heard <= now {
		return fact.Silent(heard, now)
	}
	lasted := func(limit, from int64) bool { return now-from > limit && apart(now, heard) > limit }
	return lasted(returnWithin, call.Since) || lasted(lostAfter, call.Steady)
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
	s.rollCall = fact.Read(s.tree, func(r *fact.Reader) fact.RollCall {
		call, _ := r.RollCall()
		return call
	})
}
