// Package starved is for claims that need real time, which a machine that stalls can break by itself.
// Such a test is skipped as not judged, and the CI plays it again on cores of its own.
package starved

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"
)

const (
	beat = 50 * time.Millisecond
	// stall is how late a beat may be on a machine that works.
	stall = 100 * time.Millisecond
	// aftermath is for how long a stall's timeouts and backlog may be felt.
	aftermath = 5 * time.Second
)

// Machine watches the processors and the disk for as long as a test lasts.
type Machine struct {
	tb     testing.TB
	slowed bool

	mu     sync.Mutex
	stalls []stalled
}

type stalled struct {
	ended  time.Time
	length time.Duration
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
			m.saw(time.Since(due))
		}
	}()
	return m
}

// saw notes a wait for the machine that has just ended.
func (m *Machine) saw(wait time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if wait > stall {
		m.stalls = append(m.stalls, stalled{time.Now(), wait})
	}
}

// longest returns the longest stall that can have been felt in a span.
func (m *Machine) longest(from, to time.Time) (longest time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, s := range m.stalls {
		if !s.ended.Add(aftermath).Before(from) && !s.ended.Add(-s.length-beat).After(to) {
			longest = max(longest, s.length)
		}
	}
	return longest
}

// Errorf fails the test, unless the machine has stalled or the race detector is on. The test then goes on, and ends as skipped if nothing else fails.
func (m *Machine) Errorf(format string, args ...any) {
	m.tb.Helper()
	m.ErrorfDuring(time.Time{}, time.Now(), format, args...)
}

// ErrorfDuring is Errorf for a claim about one span of a long test, which a stall at another time does not excuse.
func (m *Machine) ErrorfDuring(from, to time.Time, format string, args ...any) {
	m.tb.Helper()
	longest := m.longest(from, to)
	switch what := fmt.Sprintf(format, args...); {
	case m.slowed:
		NotJudged(m.tb, "the race detector slows the programs past their timers, and "+what)
	case longest > 0:
		NotJudged(m.tb, fmt.Sprintf("the machine stalled for %v, and %s", longest, what))
	default:
		m.tb.Errorf("%s", what)
	}
}

// JudgeTimed calls ErrorfDuring for each violation that has a span, and returns the others.
func (m *Machine) JudgeTimed(violations []string, span func(string) (from, to time.Time, timed bool)) []string {
	m.tb.Helper()
	return slices.DeleteFunc(slices.Clone(violations), func(v string) bool {
		from, to, timed := span(v)
		if timed {
			m.ErrorfDuring(from, to, "%s", v)
		}
		return timed
	})
}

// NotJudged has the test end as skipped, if nothing fails.
func NotJudged(tb testing.TB, why string) {
	tb.Cleanup(func() {
		if !tb.Failed() && !tb.Skipped() {
			tb.Skip("not judged: " + why)
		}
	})
}
