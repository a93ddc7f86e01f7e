//go:build linux

package main

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"slices"
)

// replayCores is the least that a job has to itself when it is played again.
const replayCores = 4

type queue struct {
	cores []int
	// play runs a job on some of those cores.
	play  func(ctx context.Context, j job, cores []int) outcome
	ended func(result)
	gate  gate
}

// run plays every job. Those that had no verdict are played again when all others have ended, on cores of their own.
func (q queue) run(ctx context.Context, jobs []job) {
	var waiting []job
	for _, j := range jobs {
		if j.exclusive && j.wholeCores() > len(q.cores) {
			q.ended(q.gate.unplayed(j, fmt.Sprintf("it needs %d cores, and there are %d", j.wholeCores(), len(q.cores))))
		} else {
			waiting = append(waiting, j)
		}
	}
	for len(waiting) > 0 {
		waiting = q.pass(ctx, waiting)
	}
}

// inOrder puts the exclusive jobs first, while cores are still empty, and the widest first among them. Then length decides.
// Equals are mixed, so that jobs which want the same lock of the kernel do not all run together.
func inOrder(a, b job) int {
	own := func(j job) int {
		if j.exclusive {
			return j.wholeCores()
		}
		return 0
	}
	mixed := func(j job) uint32 { return crc32.ChecksumIEEE([]byte(j.name)) }
	return cmp.Or(cmp.Compare(own(b), own(a)), cmp.Compare(b.length, a.length), cmp.Compare(mixed(a), mixed(b)))
}

// pass plays each job once, and returns those that are to be played again.
func (q queue) pass(ctx context.Context, waiting []job) (again []job) {
	type ending struct {
		result
		seat seat
	}
	slices.SortStableFunc(waiting, inOrder)
	m, endings, running := make(machine, len(q.cores)), make(chan ending), 0
	for {
		for ctx.Err() == nil {
			i, s, ok := next(m, waiting)
			if !ok {
				break
			}
			j := waiting[i]
			waiting, running = slices.Delete(waiting, i, i+1), running+1
			go func() { endings <- ending{q.gate.judge(j, q.play(ctx, j, q.coresOf(s))), s} }()
		}
		if running == 0 {
			return again
		}
		e := <-endings
		m.release(e.seat)
		if running--; ctx.Err() != nil {
			continue
		}
		q.ended(e.result)
		for twin := range e.replays {
			again = append(again, q.replay(e.job, twin))
		}
	}
}

// next seats the first job that may start. A job that shares cores passes no other, so that a wide one cannot starve,
// and keeps off the cores that an exclusive one waits for.
func next(m machine, waiting []job) (index int, s seat, ok bool) {
	aside := 0
	for i, j := range waiting {
		if !j.exclusive {
			s, ok = m.takeShared(j.cores, aside)
			return i, s, ok
		}
		if s, ok = m.takeExclusive(j.wholeCores()); ok {
			return i, s, true
		}
		aside = max(aside, j.wholeCores())
	}
	return 0, seat{}, false
}

func (q queue) replay(j job, twin int) job {
	if !j.exclusive {
		j.cores = min(max(replayCores, spread*j.cores), float64(len(q.cores)))
	}
	j.exclusive, j.twin = true, twin
	j.played++
	return j
}

func (q queue) coresOf(s seat) (cores []int) {
	for _, i := range s.cores {
		cores = append(cores, q.cores[i])
	}
	return cores
}
