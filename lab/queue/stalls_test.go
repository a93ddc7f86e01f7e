//go:build linux

package main

import (
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

func TestAHostThatTakesMuchOfACoreStallsThatCoreAlone(t *testing.T) {
	steals := func(first, second float64) procfs.Stat {
		return procfs.Stat{CPU: map[int64]procfs.CPUStat{0: {Steal: first}, 1: {Steal: second}}}
	}
	s, now := new(stalls), time.Now()
	s.addStolen(procfs.Stat{}, steals(64, 64), []int{0, 1}, now)
	s.addStolen(steals(64, 64), steals(64.0625, 64.25), []int{0, 1}, now)
	during := span{now.Add(-time.Second), now}
	if first, second := s.longest([]int{0}, during), s.longest([]int{1}, during); first != 0 || second != 250*time.Millisecond {
		t.Errorf("the cores stalled for %v and %v", first, second)
	}
}
