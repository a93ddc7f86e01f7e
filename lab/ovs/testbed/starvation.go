package testbed

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/lab/ovs/netns"
)

// Verdict says whether something was in time.
type Verdict uint8

// The verdicts. NotJudged is for what was late while the machine was starved, and is no pass.
const (
	InTime Verdict = iota
	NotJudged
	Late
)

// Judge gives the verdict on something that took a while, of which the machine withheld some. A stall also sets off
// timeouts, so it excuses more than its own length.
func Judge(took, withheld, limit time.Duration) Verdict {
	switch {
	case took <= limit:
		return InTime
	case took-2*withheld <= limit:
		return NotJudged
	}
	return Late
}

// Starvation records how much time the machine withholds from a testbed: a core from this process or a bridge, the
// disk, or the kernel's lock on network devices. It asks nothing of a bridge, so it excuses nothing that an agent does to one.
type Starvation struct {
	stop func()
	mu   sync.Mutex
	// beats is in order, and added wakes those who wait for the next.
	beats []lostBeat
	added *sync.Cond
}

type lostBeat struct {
	from, to time.Time
	lost     time.Duration
}

// WatchStarvation starts a record. It follows the bridges' present processes.
func (t *Testbed) WatchStarvation() *Starvation {
	processes := []int{os.Getpid()}
	for _, b := range t.Bridges {
		processes = append(processes, b.forwarder.Process.Pid)
	}
	s, stop, stopped := new(Starvation), make(chan struct{}), make(chan struct{})
	s.added, s.stop = sync.NewCond(&s.mu), func() { close(stop); <-stopped }
	go func() {
		defer close(stopped)
		waits := threadWaits{}
		waits.longest(processes)
		for from := time.Now(); ; {
			select {
			case <-stop:
				return
			case <-time.After(beat):
			}
			_, _ = syncDisk(), netns.AwaitDeviceLock() // A failure is no stall.
			queued, to := waits.longest(processes), time.Now()
			s.mu.Lock()
			s.beats = append(s.beats, lostBeat{from, to, max(queued, to.Sub(from)-beat)})
			s.mu.Unlock()
			s.added.Broadcast()
			from = to
		}
	}()
	return s
}

// Stop ends the record, after which nothing may be asked of it.
func (s *Starvation) Stop() { s.stop() }

// Withheld returns the time that was lost in a span, in the beats that were mostly lost: limits have room for half speed.
// A wait for a core is counted only once it ends, so this takes in one more beat.
func (s *Starvation) Withheld(from, to time.Time) (lost time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.beats) == 0 || s.beats[len(s.beats)-1].from.Before(to) {
		s.added.Wait()
	}
	for _, b := range s.beats {
		if b.to.After(from) && b.lost > beat/2 {
			lost += b.lost
		}
		if !b.from.Before(to) {
			break
		}
	}
	return lost
}

// threadWaits has how long each thread has been ready to run and had no core, and how long the host has kept each core from a virtual machine.
type threadWaits map[string]time.Duration

// longest returns the most that any one thread or core has waited since the last call.
func (w threadWaits) longest(processes []int) (longest time.Duration) {
	for _, pid := range processes {
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid)) // Only a bad pattern is an error.
		for _, path := range threads {
			var ran, waited time.Duration
			text, _ := os.ReadFile(path) // The thread may have ended.
			if _, err := fmt.Sscan(string(text), &ran, &waited); err == nil {
				longest, w[path] = max(longest, waited-w[path]), waited
			}
		}
	}
	text, _ := os.ReadFile("/proc/stat") // Linux has it.
	for line := range strings.Lines(string(text)) {
		const steal, tick = 8, 10 * time.Millisecond
		if fields := strings.Fields(line); len(fields) > steal && strings.HasPrefix(line, "cpu") && fields[0] != "cpu" {
			ticks, _ := strconv.Atoi(fields[steal])
			stolen := time.Duration(ticks) * tick
			longest, w[fields[0]] = max(longest, stolen-w[fields[0]]), stolen
		}
	}
	return longest
}
