//go:build !linux

package transport

import "time"

func socketRoundTrip(uintptr) time.Duration { return 0 }
