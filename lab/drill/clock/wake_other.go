//go:build !linux

package clock

import "time"

// WakeIn does nothing, since Go's timers are coarse only on Linux.
func WakeIn(time.Duration) {}
