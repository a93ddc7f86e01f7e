//go:build linux

package main

import (
	"cmp"
	"math"
	"slices"
)

const (
	// whole is the load of a core that is fully reserved.
	whole = 1000
	// A job that shares its cores may run on spread times as many as it reserves, and on leastWidth at least.
	// Its bursts then use what its neighbours leave idle.
	spread, leastWidth = 2, 4
)

// machine holds what is reserved of each core.
type machine []struct {
	load      int
	exclusive bool
}

// seat is a job's reservation: the same load on each of some cores, which are indexes of a machine.
type seat struct {
	cores     []int
	load      int
	exclusive bool
}

func (j job) wholeCores() int { return int(math.Ceil(j.cores)) }

// takeExclusive reserves the first n cores that nothing uses, if there are so many.
func (m machine) takeExclusive(n int) (seat, bool) {
	s := seat{load: whole, exclusive: true}
	for i, core := range m {
		if core.load == 0 && len(s.cores) < n {
			s.cores = append(s.cores, i)
		}
	}
	if len(s.cores) < n {
		return seat{}, false
	}
	return m.take(s), true
}

// takeShared reserves so many cores' worth of the least loaded ones, if there is room. It leaves the first few aside.
func (m machine) takeShared(cores float64, aside int) (seat, bool) {
	var pool []int
	room := 0
	for i := aside; i < len(m); i++ {
		if !m[i].exclusive {
			pool, room = append(pool, i), room+whole-m[i].load
		}
	}
	need, width := min(int(math.Ceil(cores*whole)), len(m)*whole), max(leastWidth, int(math.Ceil(spread*cores)))
	if need > room || len(pool) < min(leastWidth, len(m)) {
		return seat{}, false
	}
	slices.SortStableFunc(pool, func(a, b int) int { return cmp.Compare(m[a].load, m[b].load) })
	pool = pool[:min(width, len(pool))]
	slices.Sort(pool)
	return m.take(seat{cores: pool, load: max(1, need/len(pool))}), true
}

func (m machine) take(s seat) seat {
	for _, i := range s.cores {
		m[i].load += s.load
		m[i].exclusive = s.exclusive
	}
	return s
}

func (m machine) release(s seat) {
	for _, i := range s.cores {
		m[i].load -= s.load
		m[i].exclusive = false
	}
}
