// Package elapsed measures the time that leases are judged by, and waits for time to pass.
package elapsed

import "time"

// Between returns the time from one reading to another, by whichever clock has moved more. The monotonic
// clock stands still while a machine is suspended, and the wall clock can be set back.
func Between(from, to time.Time) time.Duration {
	return max(to.Sub(from), to.Round(0).Sub(from.Round(0)))
}
