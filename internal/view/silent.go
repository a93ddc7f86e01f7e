package view

import "github.com/cairn-sdn/cairn/internal/ident"

// LastReport returns the time of the block with a switch's newest report, or 0.
func (v *View) LastReport(sw ident.Switch) int64 { return v.progress.at(sw).time }
