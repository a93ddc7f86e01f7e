package runfolder

import (
	"fmt"
	"math"
	"os"
	"syscall"
)

const (
	// spareFiles is what a process needs besides its switches' connections.
	spareFiles = 200
	// switchesPerProcess is a site of the reference network. Processes that share cores cost far more,
	// as they take them from each other in the middle of holding locks.
	switchesPerProcess = 4000
	// switchesPerSharingProcess keeps the processes of a very large network few.
	switchesPerSharingProcess = 40_000
)

// limits is what this machine allows.
type limits struct{ files, ports int }

var unlimited = limits{files: math.MaxInt32, ports: math.MaxInt32}

func readLimits() limits {
	l := unlimited
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) == nil {
		l.files = int(min(files.Cur, math.MaxInt32)) // the runtime has raised it as far as it may go
	}
	var low, high int
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if _, err := fmt.Sscan(string(text), &low, &high); err == nil {
		l.ports = high - low + 1
	}
	return l
}

// mostSwitches is how many switches, with that many homes each, fit in a process.
func (l limits) mostSwitches(homes int) int { return max(1, (l.files-spareFiles)/(homes+1)) }

// checkControllers refuses a network whose connections one machine's controllers cannot hold.
func (l limits) checkControllers(switches, homes, controllers int) error {
	// Homes are spread over the sites, so the controllers of the smallest site have the most.
	each := max(switches*homes/controllers, switches*homes/3/max(controllers/3, 1))
	switch {
	case each+spareFiles > l.files:
		return fmt.Errorf("a controller needs about %d open files for %d switches, and the limit is %d; raise it with ulimit -n, or use --shared-connections",
			each+spareFiles, switches, l.files)
	case each > l.ports:
		return fmt.Errorf("the switches need about %d connections to each controller, and there are %d ephemeral ports; widen net.ipv4.ip_local_port_range, or use --shared-connections",
			each, l.ports)
	}
	return nil
}
