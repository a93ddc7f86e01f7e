package vswitchd

import (
	"context"
	"encoding/json"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestOnlyTheReleasesWithTheDefectAreSwept(t *testing.T) {
	for release, want := range map[string]bool{
		"3.0.0": true, "3.0.4": true, "3.0.90": true, "3.1.0": true, "3.1.2-8.el9": true, "3.1.90": true, "": true, "a vendor's": true,
		"3.0.5": false, "3.1.3": false, "3.1.10": false, "3.2.0": false, "3.10.1": false, "4.0.0": false,
	} {
		if MissesEntries(release) != want {
			t.Errorf("%q is to be swept: %v", release, want)
		}
	}
}

// pretend runs a daemon that only counts its sweeps.
func pretend(t *testing.T) (Daemon, *atomic.Int32) {
	dir, sweeps := must.Get(os.MkdirTemp("", "cairn-ctl-")), new(atomic.Int32)
	l := must.Get(net.Listen("unix", filepath.Join(dir, "ovs-vswitchd.2.ctl")))
	t.Cleanup(func() { _, _ = l.Close(), os.RemoveAll(dir) })
	must.Pass(t, os.WriteFile(filepath.Join(dir, "ovs-vswitchd.1.ctl"), nil, 0o600)) // A dead daemon's.
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			var request struct{ Method string }
			for in := json.NewDecoder(conn); in.Decode(&request) == nil; _, _ = conn.Write([]byte("{}")) {
				if request.Method == "dpctl/del-flows" {
					sweeps.Add(1)
				}
			}
			_ = conn.Close()
		}
	}()
	return Daemon(dir), sweeps
}

func running(t *testing.T) (*Cache, *atomic.Int32) {
	daemon, sweeps := pretend(t)
	c := daemon.NewCache("3.1.0", true)
	var run sync.WaitGroup
	run.Go(func() { _ = c.Run(t.Context()) })
	t.Cleanup(run.Wait)
	return c, sweeps
}

func TestAChangeIsSweptBeforeItIsToldAndOnceMore(t *testing.T) {
	c, sweeps := running(t)
	told := make(chan int32)
	if c.After(true, func() { told <- sweeps.Load() }); <-told == 0 {
		t.Error("it was told before the sweep")
	}
	must.Await(t, "a second sweep", func() bool { return sweeps.Load() >= 2 })
}

func TestAChangeOfTheOperatorsFlowsIsSwept(t *testing.T) {
	c, sweeps := running(t)
	c.Age()
	must.Await(t, "a sweep", func() bool { return sweeps.Load() > 0 })
}

func TestAFailoverEmptiesTheCacheAtOnceAndThenSweepsIt(t *testing.T) {
	c, sweeps := running(t)
	c.Hasten()
	must.Await(t, "a deletion and a sweep", func() bool { return sweeps.Load() == 2 })
}

// The stall of a sweep may raise an alarm of BFD. If that led to another sweep, they would never end.
func TestAnAlarmDuringASweepLeadsToNoOther(t *testing.T) {
	daemon, sweeps := pretend(t)
	c := daemon.NewCache("3.5.0", true)
	c.emptied = time.Now().Add(time.Hour) // However late the cache runs, it has only just been emptied.
	c.Hasten()
	ctx, stop := context.WithCancel(t.Context())
	var run sync.WaitGroup
	run.Go(func() { must.Pass(t, c.Run(ctx)) })
	must.Await(t, "the alarm is taken", func() bool { return len(c.urgent) == 0 })
	stop()
	if run.Wait(); sweeps.Load() != 0 {
		t.Errorf("the cache was emptied %d times", sweeps.Load())
	}
}

func TestAFailedSweepEndsTheCacheAndTellsNothing(t *testing.T) {
	c := Daemon(t.TempDir()).NewCache("3.1.0", true)
	c.After(true, func() { t.Error("it was told") })
	if err := c.Run(context.Background()); err == nil || !strings.Contains(err.Error(), "emptying the bridge's cache") {
		t.Errorf("got %v", err)
	}
}
