package main

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	// saturated is the share of a wait in which the run's cores must have been busy for it to count as an overload.
	saturated = 0.95
	// thinning is by how much the storm slows down after an overload.
	thinning = 10
)

// thinned says that the storm offered more than the cores could carry, and has been slowed down.
var thinned atomic.Bool

type stuck string

// await ends the run if something that must happen does not.
func await(what string, try func() error) { awaitOn(busyShare, what, try) }

// awaitOn is await, given a meter of the cores. The storm keeps its pace however far behind the cluster is, so on too few
// cores nothing catches up. The first wait that runs out on saturated cores therefore slows the storm, and begins again.
// The run then cannot pass, but all other rules still get their whole record.
func awaitOn(meter func() func() float64, what string, try func() error) {
	for t0, busy := now(), meter(); ; time.Sleep(100 * time.Millisecond) {
		err := try()
		if err == nil {
			if now()-t0 > 8*time.Second {
				logf("   slow: %s took %.1f s", what, (now() - t0).Seconds())
			}
			return
		} else if now()-t0 <= *patience {
			continue
		}
		text := fmt.Sprintf("%s, from %.1f to %.1f s: %v", what, t0.Seconds(), now().Seconds(), err)
		if busy() < saturated || thinned.Swap(true) {
			panic(stuck(text))
		}
		logf("OVERLOADED: %s", text)
		add(&rec.Overloads, text)
		t0 = now()
	}
}

// busyShare starts a meter, which gives the share of the time since then in which this process's cores were not idle.
func busyShare() func() float64 {
	var allowed unix.CPUSet
	get(0, unix.SchedGetaffinity(0, &allowed))
	idle := func() (seconds float64) {
		for core, times := range get(get(procfs.NewDefaultFS()).Stat()).CPU {
			if allowed.IsSet(int(core)) {
				seconds += times.Idle + times.Iowait
			}
		}
		return seconds / float64(allowed.Count())
	}
	began, before := time.Now(), idle()
	return func() float64 { return 1 - (idle()-before)/time.Since(began).Seconds() }
}
