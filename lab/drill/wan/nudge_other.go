//go:build !linux

package wan

import "time"

// nudge does nothing here, where Go's timers are exact enough.
type nudge struct{}

func newNudge() nudge { return nudge{} }

func (nudge) at(time.Time) {}

func (nudge) close() {}
