// Package cputime measures work by a clock that other processes do not move.
package cputime

import (
	"syscall"
	"time"
)

// Used returns the process's CPU time so far, its own and the kernel's for it.
func Used() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It cannot fail for the process itself.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
