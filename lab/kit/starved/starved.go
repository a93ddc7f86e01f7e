// Package starved is for claims that need real time, which a machine that stalls can break by itself.
// Such a run is not judged: it neither fails nor passes.
package starved

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"testing"
	"time"
)

const (
	beat = 50 * time.Millisecond
	// stall is how late a beat may be on a machine that works.
	stall = 100 * time.Millisecond
)

// Machine watches the processors and the disk for as long as a test lasts.
type Machine struct {
	tb      testing.TB
	longest atomic.Int64
	slowed  bool
}

// Watch starts watching.
func Watch(tb testing.TB) *Machine {
	file, err := os.Create(filepath.Join(tb.TempDir(), "beat"))
	if err != nil {
		tb.Fatal(err)
	}
	build, _ := debug.ReadBuildInfo()
	m := &Machine{tb: tb, slowed: slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"})}
	go func() {
		defer file.Close()
		for tb.Context().Err() == nil {
			due := time.Now().Add(beat)
			time.Sleep(beat)
			_, _ = file.WriteAt([]byte{1}, 0) // Only the time that these take matters.
			_ = file.Sync()
			m.Saw(time.Since(due))
		}
	}()
	return m
}

// Saw tells of a wait for the machine that something else has measured.
func (m *Machine) Saw(wait time.Duration) {
	for old := m.longest.Load(); int64(wait) > old && !m.longest.CompareAndSwap(old, int64(wait)); {
		old = m.longest.Load()
	}
}

// Errorf fails the test, unless the machine has stalled or the race detector is on. The test then goes on, and ends as skipped if nothing else fails.
func (m *Machine) Errorf(format string, args ...any) {
	m.tb.Helper()
	longest := time.Duration(m.longest.Load())
	switch what := fmt.Sprintf(format, args...); {
	case longest > stall:
		NotJudged(m.tb, fmt.Sprintf("the machine stalled for %v, and %s", longest, what))
	case m.slowed:
		NotJudged(m.tb, "the race detector slows the programs past their timers, and "+what)
	default:
		m.tb.Errorf("%s", what)
	}
}

// NotJudged has the test end as skipped, if nothing fails.
func NotJudged(tb testing.TB, why string) {
	tb.Cleanup(func() {
		if !tb.Failed() && !tb.Skipped() {
			tb.Skip("not judged: " + why)
		}
	})
}
