//go:build linux

package main

import (
	"context"
	"errors"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	beat = 50 * time.Millisecond
	// A beat is a stall if it comes this late on a core, or waits this long for the disk.
	lateCore, slowDisk = 250 * time.Millisecond, 500 * time.Millisecond
	// stolen is how much of a core's second the host of a virtual machine must take, in however small pieces, for that to be a stall.
	stolen = 100 * time.Millisecond
	// A thread that only sleeps is served at once even on a crowded core. So once a second it works, for several of the kernel's turns.
	spinEvery, spinFor = 20, 12 * time.Millisecond
	// aftermath is for how long a stall's timeouts and backlog may be felt.
	aftermath = 5 * time.Second
	// disk stands in place of a core's number.
	disk = -1
)

type span struct{ from, to time.Time }

type stall struct {
	span
	core int
}

// stalls is the record of when the machine stood still. It is taken by threads that have nothing to do with any job.
type stalls struct {
	mu   sync.Mutex
	seen []stall
}

// watch keeps a beat on each core, and one on the disk that holds the jobs' files.
func watch(ctx context.Context, cores []int) (*stalls, error) {
	file, err := os.CreateTemp("", "beat")
	if err != nil {
		return nil, err
	}
	s, errs := new(stalls), []error{os.Remove(file.Name())}
	go s.keepBeat(ctx, disk, slowDisk, func(int) {
		_, _ = file.WriteAt([]byte{1}, 0) // Only the time that these take matters.
		_ = file.Sync()
	})
	kernel, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	go s.countStolen(ctx, kernel, cores)
	pinned := make(chan error)
	for _, core := range cores {
		go func() {
			runtime.LockOSThread()
			var set unix.CPUSet
			set.Set(core)
			pinned <- unix.SchedSetaffinity(0, &set)
			s.keepBeat(ctx, core, lateCore, func(beats int) {
				if (beats+core)%spinEvery == 0 {
					spin()
				}
			})
		}()
		errs = append(errs, <-pinned)
	}
	return s, errors.Join(errs...)
}

func (s *stalls) keepBeat(ctx context.Context, core int, limit time.Duration, work func(beats int)) {
	for beats, last := 0, time.Now(); ctx.Err() == nil; beats++ {
		pause := unix.NsecToTimespec(int64(beat))
		_ = unix.Nanosleep(&pause, nil) // The kernel wakes this very thread. A signal only shortens the beat.
		work(beats)
		due := last.Add(beat)
		if last = time.Now(); last.Sub(due) > limit {
			s.add(stall{span{due, last}, core})
		}
	}
}

func (s *stalls) countStolen(ctx context.Context, kernel procfs.FS, cores []int) {
	for last, _ := kernel.Stat(); ctx.Err() == nil; { // A count that cannot be read shows no stall.
		time.Sleep(time.Second)
		next, _ := kernel.Stat()
		s.addStolen(last, next, cores, time.Now())
		last = next
	}
}

func (s *stalls) addStolen(before, after procfs.Stat, cores []int, now time.Time) {
	for _, core := range cores {
		was, counted := before.CPU[int64(core)]
		if lost := time.Duration((after.CPU[int64(core)].Steal - was.Steal) * float64(time.Second)); counted && lost > stolen {
			s.add(stall{span{now.Add(-lost), now}, core})
		}
	}
}

func spin() {
	used := func() time.Duration {
		var t unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // It cannot fail for the thread itself.
		return time.Duration(t.Nano())
	}
	for until := used() + spinFor; used() < until; {
		continue
	}
}

func (s *stalls) add(one stall) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.seen = append(s.seen, one)
}

// longest returns the longest stall of the disk or of these cores that can have been felt during a span.
func (s *stalls) longest(cores []int, during span) (longest time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, one := range s.seen {
		if (one.core == disk || slices.Contains(cores, one.core)) && one.from.Before(during.to) && one.to.Add(aftermath).After(during.from) {
			longest = max(longest, one.to.Sub(one.from))
		}
	}
	return longest
}
