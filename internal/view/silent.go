package view

import (
	"iter"

	"github.com/cairn-sdn/cairn/internal/fact"
	"github.com/cairn-sdn/cairn/internal/ident"
)

// SilentOtherwiseAt yields the switches that, given their last reports, are silent at the view's time and
// not at another, or the reverse.
func (v *View) SilentOtherwiseAt(time int64) iter.Seq[ident.Switch] {
	return func(yield func(ident.Switch) bool) {
		for sw := range ident.Switch(v.plan.NumSwitches()) {
			if last := v.progress.at(sw).time; fact.Silent(last, time) != fact.Silent(last, v.time) && !yield(sw) {
				return
			}
		}
	}
}
