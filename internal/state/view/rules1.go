package view

import (
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
)

// This file holds what only evidence.Rules1 did. It serves to replay stored blocks to the roots that they were certified with.

// hearUnpaced is the roll call until a report held a paced heartbeat. It began with the first plain one, saw only
// long breaks, and allowed every switch returnWithin.
func (ed *Editor) hearUnpaced(r *evidence.Report, now int64) {
	call := &ed.rollCall
	switch begun := *call != (fact.RollCall{}); {
	case !begun && !r.Heartbeat:
		return
	case !begun || apart(now, call.Last) > longGap:
		call.Since = now
	case now-call.Last < callEvery:
		return
	}
	for sw := range ident.Switch(ed.plan.NumSwitches()) {
		if at := ed.progress.at(sw); at.Generation > 0 && !at.absent && now-call.Since > returnWithin && apart(now, at.time) > returnWithin {
			ed.mark(sw, true)
		}
	}
	call.Last = now
	ed.putRollCall()
}
