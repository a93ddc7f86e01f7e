//go:build !linux

package workers

import "time"

func nap(d time.Duration) { time.Sleep(d) }
