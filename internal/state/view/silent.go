package view

import (
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
)

// LastReport returns the time of the block with a switch's newest report, or 0.
func (v *View) LastReport(sw ident.Switch) int64 { return v.progress.at(sw).time }

// Silent lists the unrevoked switches that have never reported, or not within the limit of silence.
// Unlike the absent ones, they include those that have fallen silent together.
func (v *View) Silent() (silent []ident.Switch) {
	for sw := range ident.Switch(v.plan.NumSwitches()) {
		if at := v.progress.at(sw); (at.Generation == 0 || fact.Silent(at.time, v.time)) && !v.plan.Switch(sw).Revoked {
			silent = append(silent, sw)
		}
	}
	return silent
}

// NumSilent counts the switches that Silent lists.
func (v *View) NumSilent() int { return len(v.Silent()) }
